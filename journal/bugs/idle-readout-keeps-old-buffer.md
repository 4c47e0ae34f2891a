# Open: an idle polling readout keeps its sender from starting

**Found by:** An independent tester, a model, in 4 of 4 runs. Release 0.4.0 has it too. It is the rest of [an earlier bug](idle-polling-readout-misses-runs.md).

**How it shows:** Between runs, a sender's buffer is resized or deleted on a file system without space for two. The sender exits at every start, and `run start --wait` times out. No data is lost.

**Cause:** `poll_event` and `get_run` give no error, so the readout keeps the old file's pages. It would notice at its next publication, but no run is announced.

**Fix:** None. A readout that also calls `wait_for_events(0)` gets the error.

**Test:** `test_idle_polling_readout_lets_its_sender_resize_the_buffer` is a strict expected failure.
