# A late node with a higher position stopped the run that had begun after a restore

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

**Open:** The bug remains in that case, and if the replicas recover once more, as after a reboot, before the node returns. The
latest recovery is only a bound of the fork. A fix needs a run identity that the nodes and their files keep, and was not attempted.
`KnownIssueLateFrameEntersAnotherRunAfterASecondAutomaticRecovery` is expected to fail.

**Cost:** One field in a gap. If the replicas are rolled back together with their restart records, as by snapshots of running
virtual machines, no recovery takes place. The nodes' knowledge of runs since the previous one is then taken for that of other runs.

**Test:** `RestorationPlan.ALateNodeWithAHigherPositionChangesNoRunThatBeganAfterTheRecovery` and
`CopyPolicyTest.FileWithAHigherLostPositionIsNoBackupOfAFrameSavedSinceTheRecovery`.
