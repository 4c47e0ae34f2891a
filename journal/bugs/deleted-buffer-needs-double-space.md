# A deleted piece buffer was restored only if its file system held it twice

**Found by.** An independent tester, a model.

**Symptom.** `pieces.buffer` filled 60% of its tmpfs, and was deleted under a running sender that held 1.2 KB of pieces. The sender
exited with "No space left on device". Its pieces of the saved frames and all pending events were lost.

**Cause.** `restore_piece_buffer` reserves a whole second buffer while the deleted one is still open.

**Fix.** Without space for a second buffer, the sender writes a sparse file with the tables and the held pieces, and reserves the rest
after it has closed the deleted one. If no readout has the deleted file open after up to 3 s, its region is freed during the copy, so the
pieces need their space only once. The transport is therefore destroyed first: a thread that read a freed range would send zeros.

**Cost.** Such a file has no huge pages. While a readout keeps the deleted file open, the pieces need space twice, and the sender exits
if it cannot reserve the rest; the pieces are then in the new file. If they do not fit twice, [they were lost](deleted-buffer-without-spare-space.md).

**Tests.** `test_deleted_buffer_is_restored_if_only_one_buffer_fits`, also with pieces that do not fit twice.
