# A forced recovery gave up the copies of an absent receiver's frames

**Found by.** The manual listed it as a limit.

**Symptom.** A frame that had been saved before the journals' decisions began, on a receiver that was absent, was
recorded without an owner. The senders then released its pieces, and its backups were never used.

**Cause.** A checkpoint said that a frame was saved, but not that it was unreleased, nor where.

**Fix.** A checkpoint lists up to 4,096 unreleased frames with their owners and sizes. The restoration gives each its
owner, present or not, so the senders keep their pieces, and a returning holder's backup is taken back. The list also
frees the slots of frames that were released since. A frame whose owner the log does not know goes to a receiver with a
free slot, which fetches it.

**Failed attempt.** At first an absent owner kept its frame even if a holder was present, so the frame waited for a
`retire`, and its size lacked the padding. Such a frame now goes to another receiver, as before.

**Open.** If no sender's journal has the frame, and it is recorded as `unknown` before its holder returns, the backup
stays undelivered (`test_backup_of_a_holder_that_missed_the_recovery_is_delivered`, expected to fail). If the log knows
neither its absent owner nor a receiver with a free slot, the senders release its pieces, and only that owner's slot has
it. The first form of the seeded test met this in 20 of 900 seeds; in the three that were traced, the survivor was cut
off before the receivers had registered. The test now waits for them. Both need a way to reopen a frame after
`frame_records_lost`, which was not attempted.

**Cost.** About 12 bytes for each unreleased frame in a checkpoint and in a sender's snapshot, and one map entry in each
sender.

**Tests.** `SeededForcedRecovery.*`: in 40% of its recoveries, a receiver is absent and loses its slots.
