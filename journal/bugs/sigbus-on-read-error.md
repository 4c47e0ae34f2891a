# An unreadable sector killed a node at every start

**Symptom.** An independent tester, a model, found it. One block of a backup file answered EIO, and its
holder died with SIGBUS at 5 of 5 starts.

**Cause.** Backups were read through a mapping, as is a frame buffer on a disk.

**Fix.** Backups are read with `pread`, and an error makes them
[unreadable](backup-on-failed-disk.md). A frame buffer on a disk is read once before it is mapped.
If that fails in part, it is kept as `frames.buffer.damaged` and replaced by its readable bytes, whose
checksums show which frames to fetch again.

**Cost.** A start reads a frame buffer that is on a disk once. A sector that fails under a running
receiver still ends that process, and its restart repairs the file.

**Test.** `backup_store_test.cpp`: `UnreadableSectorIsFoundAtTheStart`; `slot_verification_test.cpp`:
`FrameBufferWithAnUnreadableSectorKeepsItsOtherFrames`.

**The other files.** `consensus.log`, a scheduler's only mapped file, failed in the same way. It is now
read with `read_file_content`: the log ends before the first unreadable sector, as at a corrupt record,
and the file is renamed to `consensus.log.damaged`. If no byte is readable, the replica exits with the
file and the cause, and changes nothing. `decisions.journal` and `sender.state` are treated like the
frame buffer. `LogFaultTest` shows it.
