# Open: a deleted piece buffer is restored only if its file system holds it twice

**Found by.** An independent tester, a model.

**Symptom.** `pieces.buffer` filled 60% of its tmpfs, and was deleted under a running sender that held 1.2 KB of pieces. The sender
exited with "No space left on device". Its pieces of the saved frames and all pending events were lost.

**Cause.** `restore_piece_buffer` reserves a whole second buffer while the deleted one is still open.

**Fix.** None yet. Try what a resize does: save the tables and the held pieces in a sparse `.previous` file, and free the deleted
file's blocks before the reservation.

**Tests.** `test_deleted_buffer_is_restored_if_only_one_buffer_fits`, an expected failure. It passes on a tmpfs that holds two buffers.
