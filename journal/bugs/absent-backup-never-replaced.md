# A small farm never replaced backups that were gone

**Symptom.** An independent tester, a model, found it. With two or three receivers, every possible
holder lost its backup directory. No file was written again, and the owner's loss then lost the frame.
Release 0.2.0 wrote them again.

**Cause.** The log had one record per holder. Since the fix for late mounts, a holder replaced a file
that it could not find only while an older backup was readable.

**Failed attempt.** If no backup was readable, the newest record was replaced too. With three receivers
the frame then had one backup, not two. With a single possible holder, a late mount hid the new file, and
the holder deleted the old one, which the log had forgotten.

**Fix.** A holder can have several records of one frame. It writes a further file once it has found none of
them for 3 s, and serves whichever is readable. They count as one backup. Beyond four, the second oldest
is discarded, and only while another copy is available.

Writing the file again under its old name was rejected: the senders need an attempt in the ledger, and the
record would have to stay saved during that attempt.

**Cost.** A view lists up to four files per frame. The stored format is unchanged.

**Test.** `copy_policy_test.cpp`: `OnlyPossibleHolderKeepsTheRecordOfEitherDirectory` and the tests around
it; `test_single_holder.py`.
