# A refused second start of a sender lost the pieces of a deleted buffer

**Found by.** An independent tester, a model. Release 0.4.0 has it too.

**Symptom.** A running sender's data directory was deleted, and the same sender was started again before the restoration. The second process exited,
and all 60 saved frames were lost (2 of 2 runs).

**Cause.** The directory's lock was deleted with it. The second process created an empty buffer before its port was refused, and the first took that for its own.

**Fix.** A sender without a buffer tests its port before it creates one. The first process has no port during the restoration itself, but then replaces the file.

**Test.** `test_refused_second_sender_replaces_no_deleted_buffer`.
