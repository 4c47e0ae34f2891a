# Frames ended as lost beside the backups of holders that a recovery had forgotten

**Symptom.** An independent tester, a model, found it. The holders had first registered after the end of the recovered log.
Four frames ended as `lost`, while both holders ran with intact files. In a variant, a restored frame that filled its slot
waited for a larger one.

**Cause.** `RestoreBackup` refused a receiver that registered after the recovery, a rule from before the files had a token of
their cluster. The restored size included the largest possible padding.

**Fix.** That rule is removed. A restoration that meets a backup of an unknown holder counts as incomplete, so a frame that is
given up before its holder returns ends as `unknown`, and the holder delivers it. A restored frame has the size of its
assignment if a journal has that, and its own payload size.

**Cost.** None.

**Test.** `restoration_plan_test.cpp`: `TheBackupOfAnUnknownHolderIsTakenBackAndPreventsTheResultLost` and
`TheFrameOfAnUnknownOwnerWaitsForASlot`.
