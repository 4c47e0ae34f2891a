# A backup stayed after one failed deletion

**Symptom.** An independent tester, a model, found it. The storage answered EIO during a frame's
release, and the files stayed until the holder's restart.

**Cause.** The error was only logged.

**Fix.** It causes a new listing, which finds the file and deletes it again.

**Cost.** None.

**Test.** `backup_store_test.cpp`: `FileIsOfferedForDeletionAgainAfterAnError`.
