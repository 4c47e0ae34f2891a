# A late node with a higher position stopped the run that had begun after a restore

**Found by:** an independent tester, a model.

**How it showed:** All replicas were restored from copies, and recovered by themselves. The next run took a lost run's id. A node
that returned then stopped it at the lost run's end, or put the lost frames into it. A late holder's file also became the
backup of a new frame, and a worker got its bytes.

**Cause:** A position of the lost history was compared with those of the new one. Only a forced recovery makes the new ones
higher; an automatic one can stay below a lost history that had further elections.

**Fix:** Only a recovery loses decisions, so every lost one precedes the latest recovery. A gap that the log skips after that
recovery records its position, and the comparisons use that for the gap's positions.

**Cost:** One field in a gap. If the replicas are rolled back together with their restart records, as by snapshots of running
virtual machines, no recovery takes place. The nodes' knowledge of runs since the previous one is then taken for that of other runs.

**Test:** `RestorationPlan.ALateNodeWithAHigherPositionChangesNoRunThatBeganAfterTheRecovery` and
`CopyPolicyTest.FileWithAHigherLostPositionIsNoBackupOfAFrameSavedSinceTheRecovery`.
