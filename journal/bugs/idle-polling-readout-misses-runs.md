# A readout that only polled saw no run after its buffer was replaced

**Found by:** An independent tester, a model.

**How it showed:** Between two runs, a sender restarted with another `buffer_bytes`, or its buffer was deleted. The readout called only `poll_event` and
`get_run`. It got no error and never saw the next run, which saved 0 of 100 frames, in 4 of 4 runs.

**Cause:** Only publishing and waiting report a replacement, and `get_run` returned the old file's last announcement.

**Fix:** Once the file is deleted, `get_run` reads the announcement of the file that now has its path. The readout then publishes, and gets its error.
An error from `poll_event` was rejected, because programs that follow the manual do not expect one.

**Cost:** Each such call opens and maps that file, so that the producer keeps no second one.

**Test:** `test_polling_readout_sees_the_run_that_follows_a_replacement`.
