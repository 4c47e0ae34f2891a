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

**A holder that has restarted.** The token of its files was fixed at its first registration, so it was lost with that. The
log now has one token from its first term on, and every receiver gets that. Storing the token on the receiver was rejected: a
reboot loses it, and a new cluster on the same directories would serve or delete the files. A recovered log without any term
of this release cannot be told from a new cluster's, and got a new token until
[a later fix](recovery-changes-backup-token.md).

**Test.** `restoration_plan_test.cpp`: `TheBackupOfAnUnknownHolderIsTakenBackAndPreventsTheResultLost` and
`TheFrameOfAnUnknownOwnerWaitsForASlot`; `restored_frame_test.cpp`;
`test_backup_of_a_restarted_holder_whose_name_is_lost_counts`.
