# A signal handler's exception ends a Python recording reader

**Found by:** an independent tester, a model.

**How it showed:** A program caught a `KeyboardInterrupt` and continued its loop over the same `tfb.read_recording`
iterator. It got about 2,000 of 20,000 intact frames and no error, against CL17. Release 0.2.0 does the same.

**Cause:** `read_recording` is a generator, as [the iterator of a consumer](python-iterator-ends-at-signal.md) was.

**Fix:** The iterator is a class that keeps the frame of an interrupted call for the next one. As before, it opens the file at
the first frame, and ends after a `TfbError`. The package has no other generator function.

**Cost and limits:** The iterator no longer has the undocumented methods of a generator. A handler that raises
[after the builtin `next` has returned](signal-after-next-abandons-frame.md) still discards that frame; a `for` loop has no such gap.

**Tests:** `test_interrupted_recording_reader_continues`, `test_reader_yields_each_frame_once_after_an_interruption_at_any_call`.
