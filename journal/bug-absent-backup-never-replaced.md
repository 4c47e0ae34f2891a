# A small farm never replaced backups that were gone

**Symptom.** An independent tester, a model, found it. With two or three receivers, every possible
holder lost its backup directory. No file was written again, and the owner's loss then lost the frame.
Release 0.2.0 wrote them again.

**Cause.** The log has one record per holder. Since the fix for late mounts, a holder replaced a file
that it could not find only while an older backup was readable.

**Fix.** If no backup is readable, the newest record is replaced too. The older one stays, so a backup
exists whether the directories are empty or mounted later. Replacing the oldest was rejected: after a
mount has hidden the new file, that would give up the last real one. A second record per holder would
cover every case, but changes the state's format, and was not built.

**Cost.** With three receivers such a frame has one backup, not two. With a single possible holder, a
late mount hides the new file and the holder deletes the old one, as in 0.2.0; the frame is lost if the
owner's slot is lost before the next backup is written.

**Test.** `copy_policy_test.cpp`: `OnlyPossibleHolderWritesItsAbsentBackupAgain` and the tests before
and after it; `test_single_holder.py`, with the late mount as an expected failure.
