# Limits that stand in place of fixes (open)

**Found by:** a model that compared the limits of `docs/guarantees.md` with the promises.

The limits have not been reviewed one by one. Fixes of other bugs have narrowed these:

| Limit | Change |
|---|---|
| A stalling receiver loses its share | [Stalls within the bound](bug-stalling-receiver-share.md) no longer cost it |
| A frame is lost with its slot and one sender's piece | A sender [keeps its sent pieces](bug-lost-after-restore.md) through a move or a restore |
| A forced recovery loses the copies of an absent receiver's frames | [In part](bug-recovery-with-absent-receiver.md) |
| Kills and batches can fail a healthy frame | [Batches](bug-healthy-frame-fails-in-batch.md), in part |

For the others, no fix was attempted, and none was shown to be impossible beyond the reasons that the page gives.
