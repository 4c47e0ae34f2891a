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

**An unknown owner.** If the log knew neither the absent owner nor a receiver with a free slot, the senders released the
pieces. The first form of the seeded test met this in 20 of 900 seeds: the survivor was cut off before the receivers had
registered. `RestoreFrame` now saves such a frame without an owner, like that of a retired receiver, and it waits for a slot.

**An absent holder.** If no sender's journal had the frame, it was recorded as `unknown`, and its backup stayed in the
directory. The state now remembers which frames ended so. A replica tells a holder that reports such a file, which then loads
it into a free slot, delivers it as a possible redelivery, and deletes it after the release. The run of such a file counts
as used, so no later frame gets its ids. Reopening the frame in the ledger was rejected: it changes a final report, and the
log may know neither the run nor its senders.

**Two recoveries, and a reused run id.** A file from before an earlier recovery was never used, because a restored run had no
start position to show whose file it is. It now has a lower bound, and a frame's record says whether its save was restored. So
only that comparison remains. A file of another run with the same id is delivered too, unless that run has its frame id. Then
no delivery can be right: a worker knows a frame only by these ids, and would replace the other frame's output. The file stays,
and can be replayed.

The file of a frame that was reconstructed while its holder was absent stays too, until an operator deletes it. The state has no
result of a released frame, and a deletion without that evidence could remove the last copy. No fix was attempted.

If the frame is larger than the holder's slots, the holder tries again every 5 minutes.

**Cost.** About 12 bytes for each unreleased frame in a checkpoint and in a sender's snapshot, and one map entry in each
sender. Both holders deliver an orphaned backup, and the ledger keeps `unknown` for it. The state has up to 4,096 more ranges.

**Tests.** `SeededForcedRecovery.*`: in 40% of its recoveries, a receiver is absent and loses its slots.
`TheFrameOfAnUnknownOwnerWaitsForASlot`, `orphaned_backups_test.cpp`, `copies_test.cpp` and `test_absent_holders.py`.
