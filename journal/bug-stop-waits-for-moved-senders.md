# A stop waited for senders that waited for the stop

Found by `test_change_during_a_run_waits_for_its_stop`, after the first fixes of run control. The cluster file
was given another order of the senders during a run, and `run stop` timed out.

**Cause.** The stop waits while most senders are silent. A sender with a new id cannot register before the run
has stopped, so it stayed silent.

**Fix.** The stop does not wait for a sender that the leader's cluster file has moved or removed.

**Cost.** If such a sender still runs with the old file and is cut off, the stop does not wait for its pieces.
