# `tfb retire` discarded a last copy

**Symptom.** An independent tester, a model, found it. After a sender's reboot, or with `release_on =
"saved"`, it accepted a running receiver that had the only copy of a frame.

**Cause.** "All senders are up" counted as a copy.

**Fix.** Each status has the latest log position at which the sender lacked a piece of a saved frame.
The pieces count only for frames saved after it. Comparing the senders' incarnations with the save would
need no new field, but it misses corrupt pieces and refuses after every plain restart.

**Cost.** One integer in each status.

**Test.** `copy_policy_test.cpp`: `PiecesAreACopyOnlyIfTheSendersReportThem`; `missing_piece_test.cpp`.
