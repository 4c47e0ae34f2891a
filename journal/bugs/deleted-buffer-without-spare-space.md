# Open: a sender with a deleted buffer still loses its pieces on a nearly full file system

**Found by.** An independent tester, a model, in [the fix of the general case](deleted-buffer-needs-double-space.md).

**Symptom.** After `pieces.buffer` is deleted, the sender exits with "pwrite: No space left on device", and all held pieces are gone.

| Case | Runs |
|---|---|
| The pieces exceed the free space, and the readout keeps the deleted file open: it is paused for 4 s, or calls only `poll_events` and `get_run` | 5 of 5 |
| The readout closes it at once, but the ring is nearly full and the tmpfs has 1 MB free | 3 of 3. It passes with 4.4 MB free, or with a ring at 18%. |

The receivers' buffers were lost as well, so the second case lost 69 saved frames.

**Cause.** The sender frees the deleted file's region only if no readout has it open, and those two calls do not report the deletion. The
likely cause of the second case is that the 8 MB of tables need their space twice, because only the region is freed.

**Fix.** None yet. Try to keep serving from the deleted file until the copy fits, and to report the deletion in every call of the producer.

**Tests.** None.
