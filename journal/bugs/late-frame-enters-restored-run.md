# A late node put another run's frame into a restored run with the same id

**Closed in 0.4.0:** a copy is [identified by its content](../stored-identity.md).
Tested by `test_late_frame_enters_no_other_run_after_a_second_recovery`. What follows is the earlier state.

**Found by:** a model, by reading the code.

**How it showed:** Only in tests of the planner. Two histories continued one copy of the log, each started a run with the same id, and
both were lost. The senders restored one run. A late receiver's frame of the other was then saved in it.

**Cause:** The start position of a restored run was only a lower bound, the last position that the log had kept. Both runs are above it.

That bound could also be too high. If the lost history had reached a higher term than the recovery, it was the end of the recovery's
gap. The run's own frames from the terms in that gap were then taken for another run's.

**Fix, in part:** If a journal has the start, the state keeps its lost position. Positions ascend within a history, so a node with a
lower one knows another run. That needs no clock. A restoration reaches the senders as a snapshot, so a start in a journal is never a
repeated one. Otherwise the bound is now the last position before that gap. The stored formats are unchanged.

**Open:** Two cases had an expected failure.

| Case | Why it is not fixed |
|---|---|
| The start is no longer in a journal, which is after 8 to 16 s at 357 Hz | A checkpoint has no start positions, and adding them changes its format. Taking the checkpoint's position for the start would quarantine the run's own earlier frames. |
| The other run has the higher positions | They equal those of a later term of the restored history, whose frames must enter the run. Only a run identity in the journals and the backups' names can tell them apart, which changes their formats too. |

**Test:** In `RestorationPlan`: `ALateFrameFromBeforeTheStartOfARestoredRunDoesNotEnterIt`,
`EveryPositionSinceTheStartOfARestoredRunIsOfThatRun` and `AMovedRunStartIsNoStartPosition`.
