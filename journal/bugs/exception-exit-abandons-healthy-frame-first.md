# An exit by an exception can abandon a healthy frame first

**Found by:** An independent tester, a model.

**How it showed:** A worker with an `ExitStack` over several consumers exited on corrupt frames. A healthy frame ended
`failed` in 1 of 2 runs with one receiver, and in 0 of 3 with two.

**Cause:** The [first abandoned frame](exception-exit-fails-healthy-frames.md) counted as the cause. So did a frame
that the process acquired between an abandonment and its exit.

**Fix:** The receiver [counts the loss of a last delivery](../loss-attribution.md) only once the process's other frames
are released, and the worker has continued if the process may be exiting.

**Cost:** A corrupt frame keeps its slot until the other frames of its process end. A process that has abandoned a frame
makes one more `pwrite` for each later one. The slot header has four new fields in its padding.

**Tests:** `ExactlyTheCorruptFramesFail` in `tests/unit/receiver/loss_attribution_test.cpp`, and
`tests/unit/client/worker_process_test.cpp`.
