# A sender with a deleted buffer lost its pieces on a nearly full file system

**Found by.** An independent tester, a model, in [the fix of the general case](deleted-buffer-needs-double-space.md).

**Symptom.** After `pieces.buffer` was deleted, the sender exited with "pwrite: No space left on device", and all held pieces were gone.

| Case | Runs |
|---|---|
| The pieces exceed the free space, and the readout keeps the deleted file open: it is paused for 4 s, or calls only `poll_events` and `get_run` | 5 of 5 |
| The readout closes it at once, but the ring is nearly full and the tmpfs has 1 MB free | 3 of 3. It passes with 4.4 MB free, or with a ring at 18%. |

The receivers' buffers were lost as well, so the second case lost 69 saved frames.

**Cause.** The sender began a copy that could not fit. In the second case, the tables and the current 1 MB of the move needed their space twice.

**Fix.** While the pieces fit only in the deleted file's space and a readout has that open, the sender tells the readout and goes on serving from
the deleted file. The move passes each part, the tables too, through memory: it frees the part before it writes it, so it needs no free space.
A sender that must stop moves the pieces although the readout has the file open. That readout can publish nothing there any more.

| Rejected | Why |
|---|---|
| Wait for the readout without serving | No run can start without the sender, so a readout that polls `get_run` would never publish and notice. |
| Let `poll_events` and `get_run` raise | Programs that follow the manual do not expect that. |

**Cost.** Until the readout closes the file, a kill of the sender loses the pieces.

**A regression of this fix.** An independent tester, a model, found that the move also freed the deleted file's header. A readout that only polled
then saw no active run, never published, and so never got its error: every later frame was dropped. The move now keeps the header's page and the
producer's, and neither `poll_event` nor the producer's destructor reads the freed tables.

With less than those 128 KiB free, the move keeps nothing, because the next sender could not reserve its buffer until the readout closes the file.
The readout then got SIGBUS at its next poll. Once the producer's thread has found the deletion, the library therefore reads the header with `pread`,
which allocates no page, and publishing fails before it writes. That takes 0.1 s, and the sender waits 3 s before it moves the pieces.

**Still open.** A readout that writes to its region can get SIGBUS, and so can one that was paused for those 3 s. The pieces need the very pages that
it has mapped, and it can write to them without a call. So a sender that must stop can only lose the pieces, or take the pages. A SIGBUS handler in
the library was rejected: it would replace the program's own.

**Tests.** `test_deleted_buffer_with_a_full_ring_is_restored_on_a_full_file_system` and
the two `test_polling_readout_*` beside it. `test_writing_readout_survives_the_move_of_its_buffer_on_a_full_file_system` is expected to fail.
