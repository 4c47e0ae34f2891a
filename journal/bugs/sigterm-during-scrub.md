# A holder ignored signals while it verified its files

**Symptom.** An independent tester, a model, found it. It exited with status 1 after 36 s.

**Cause.** The exit waited for a job that read every file, and could not be cancelled.

**Fix.** The jobs own what they use, and the exit waits for none of them, except at most 2 s for
deletions. The listing at the start is a job too, so a blocked disk delays neither.

**Cost.** None.

**Test.** `backup_store_test.cpp`: `DestructorDoesNotWaitForAScrub`; `test_backup_storage.py`:
`test_backup_on_a_blocked_disk_is_replaced_and_its_holder_exits_on_a_signal`.
