# A stop waited for senders that waited for the stop

Found by `test_change_during_a_run_waits_for_its_stop`, after the first fixes of run control. The cluster file
was given another order of the senders during a run, and `run stop` timed out.

**Cause.** The stop waits while most senders are silent. A sender with a new id cannot register before the run
has stopped, so it stayed silent.

**Fix.** The stop does not wait for a sender that the leader's cluster file has moved or removed. An independent tester, a
model, then saw such a stop leave out about 1,300 published frames. So these senders count as down, and the end is
[provisional](stop-waits-for-exited-senders.md). It outlasts a reordering, and a restarted sender reports the pieces
that it had expired.

**Cost.** If the new file removes a sender of the run, the end is final at once, because the ledger could not name it later.

**Test.** `test_report_counts_frames_published_while_the_senders_were_moved`.
