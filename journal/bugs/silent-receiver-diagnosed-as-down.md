# `diagnose` called a receiver down at the end of its partition

**Found by:** `test_partition_is_diagnosed`, which failed once in CI.

**How it showed:** The partition lasted 3 s. Its first finding was `receiver_down`, not `receiver_silent`.

**Cause:** The receiver's connection to the leader timed out just as the path healed, with a new attempt open. That
revocation counted as an exit.

**Fix:** A revocation for a closed connection belongs to a silence that is open, or was seen in the last 4 s. An exit
still shows by its own condition.

**Cost:** None.

**Tests:** `DiagnosisTest.AConnectionThatTimesOutAtTheEndOfASilenceIsNoExit`
