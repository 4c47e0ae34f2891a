# A crash during a quarantine leaves an empty recording

**Found by.** An independent tester, a model.

**Symptom.** If a receiver is killed just before it renames the file of a failed frame, `run-R-frame-F.tfb`
stays empty, and the next process writes the frame to `run-R-frame-F-2.tfb`. `tfb replay quarantine/*.tfb`
then exits with 1 and replays nothing. No frame is lost.

**Cause.** `FrameStore::quarantine_slot` reserves the name with an empty file, which the next attempt takes
for another frame.
Release 0.2.0 leaves one valid file after the same fault.

**Fix.** A hard link to the complete, synced file reserves the name. Unlike `RENAME_NOREPLACE`, NFS supports that.

**Cost.** None. Where the link fails, as on a file system without hard links, an empty file still reserves the name.

**Test.** `test_crash_during_a_quarantine_leaves_only_valid_recordings`.
