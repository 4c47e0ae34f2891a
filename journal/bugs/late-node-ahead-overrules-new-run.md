# A late node with a higher position stopped the run that had begun after a restore

**Closed in 0.4.0:** [epochs](../history-summaries.md) replace the order by positions and clocks.
Tested by `FrameOfTheActiveRunIsRestoredWhicheverLogHasTheHigherPositions`. What follows is the earlier state.

**Found by:** an independent tester, a model.

**How it showed:** All replicas were restored from copies, and recovered by themselves. The next run took a lost run's id. A node
that returned then stopped it at the lost run's end, or put the lost frames into it. A late holder's file also became the
backup of a new frame, and a worker got its bytes.

**Cause:** A position of the lost history was compared with those of the new one. Only a forced recovery makes the new ones
higher; an automatic one can stay below a lost history that had further elections.

**Fix:** Only a recovery loses decisions, so every lost one precedes the latest recovery. A gap that the log skips after that
recovery records its position, and the comparisons use that for the gap's positions.

**Failed attempt:** At first the recovery's term always gave its position. After an earlier restoration the positions are ahead of
the terms, and an independent tester, a model, saw the active run's own frames go to the quarantine. The position now counts only if
no restoration has skipped it (`AFrameOfTheActiveRunIsRestoredWhileThePositionsAreAheadOfTheTerms`).

**Second fix:** The bug remained in that case, and if the replicas recovered once more before the node returned: the latest
recovery is only a bound of the fork. The low 35 bits of a position are its term's wall-clock offset plus a count. Each gap now
records its offset, and a lost position is ordered before the first gap whose offset is not lower. A leader never takes an offset
below the log's latest, so a clock that is behind cannot put a position before its own history. The earlier of both bounds counts.

While the positions were ahead of the terms, a new term skipped none, so a second restore repeated the lost positions. Such a
term, and a restoration, now start at the clock's offset too.

| Other option | Verdict |
|---|---|
| An id of each run or recovery in the nodes' journals | Needs no clock, but a backup without a journal has only the position in its name. Not built. |
| A recovery term from the clock | The terms have 27 bits, and each forced recovery takes 2^20 of them. |
| Default run ids that never repeat | Readouts and scripts expect consecutive ids, and `--run-id` could still repeat one. |

**Open:** Only the first bound applies if the new leader's clock is behind the lost position, the lost log made over 1,953 decisions a
second, or its term was over 102 days old. [A restored run](late-frame-enters-restored-run.md) is not always told from another lost
run with its id. Both bounds can also be too low, so that a frame of the active run is taken for another run's: it is not restored,
and its receiver quarantines it once the run has used its id.

| Case | Why it is not fixed |
|---|---|
| The lost leader's clock was over 102 days ahead | The offset has 35 bits, so 150 days ahead is the position of a term 54 days ago, whose frames must not enter the run. More bits change the stored positions. |
| The replicas are rolled back with their restart records, as by snapshots of running virtual machines. No recovery takes place, so the first bound is the previous one. | Ignoring that bound for a position with a later offset would fix it. But a restore with a clock that is behind gives the same log, lost term and offset (`ALateFrameEntersNoOtherRunIfTheNewLeadersClockIsBehind`), and workers would get the wrong bytes there. |

Both were shown with the planner alone, not on virtual machines. A run identity in the nodes' files would fix both, and changes their formats.

**Cost:** Two fields in a gap.

**Test:** `RestorationPlan.ALateNodeWithAHigherPositionChangesNoRunThatBeganAfterTheRecovery` and
`CopyPolicyTest.FileWithAHigherLostPositionIsNoBackupOfAFrameSavedSinceTheRecovery`. Of the second fix:
`test_late_frame_enters_no_other_run_after_a_second_recovery`, `ALateFrameEntersOnlyItsOwnRunAfterASecondAutomaticRecovery` and
`AFrameOfTheActiveRunIsRestoredIfTheLostLeadersClockWasBehind`.
