# A stop waits for senders whose exit no leader saw (open)

Found by an independent tester, a model, in the first fixes of run control. After a power failure only the
schedulers returned, and `run stop` timed out.

**Cause.** Such senders look like ones that are cut off and still take pieces. Going on after a delay was
tried, and left frames out of a clean report.

**Fix.** None. The error names the senders, and `--drop-incomplete` or `--last-frame-id` ends the run.

**Test.** `test_run_stops_without_an_option_if_only_the_schedulers_return` is expected to fail.
