# A signal handler's exception ends a Python recording reader (open)

**Found by:** an independent tester, a model.

**How it showed:** A program caught a `KeyboardInterrupt` and continued its loop over the same `tfb.read_recording`
iterator. It got about 2,000 of 20,000 intact frames and no error, against CL17. Release 0.2.0 does the same.

**Cause:** `read_recording` is a generator, as [the iterator of a consumer](bug-python-iterator-ends-at-signal.md) was.

**Fix:** Not attempted. It could be a class that keeps the frame of an interrupted call.

**Test:** `test_interrupted_recording_reader_continues` (expected failure).
