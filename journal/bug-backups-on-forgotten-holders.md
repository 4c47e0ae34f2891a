# Frames ended as lost beside the backups of holders that a recovery had forgotten

**Symptom.** An independent tester, a model, found it. The holders had first registered after the end of the recovered log.
Four frames ended as `lost`, while both holders ran with intact files. In a variant, a restored frame that filled its slot
waited for a larger one.

**Cause.** `RestoreBackup` refused a receiver that registered after the recovery, a rule from before the files had a token of
their cluster. The restored size included the largest possible padding.

**Fix.** That rule is removed. A restoration that meets a backup of an unknown holder counts as incomplete, so a frame that is
given up before its holder returns ends as `unknown`, and the holder delivers it. A restored frame has the size of its
assignment if a journal has that, and its own payload size. Otherwise the bound is capped by the largest slot when the frame
is assigned.

**Cost.** None.

**Open.** If such a holder also restarts before it has registered again, nobody knows the token of its files. They stay in
its directory, and can be replayed. Storing the token on the receiver was rejected: a new cluster on the same directories would
then serve or delete them. `test_backup_of_a_restarted_holder_whose_name_is_lost_counts` is an expected failure.

**Test.** `restoration_plan_test.cpp`: `TheBackupOfAnUnknownHolderIsTakenBackAndPreventsTheResultLost` and
`TheFrameOfAnUnknownOwnerWaitsForASlot`; `restored_frame_test.cpp`.
