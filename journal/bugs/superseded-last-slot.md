# A superseded receiver kept its last copy undelivered

**Symptom.** An independent tester, a model, found it. The frame's holder had restarted on an empty
disk, or a sender was dead. The frame waited without end, and `tfb abandon` destroyed it.

**Cause.** Only a sender's answer made a slot the last copy. Since backups that are not found stay in
the log, nobody asked the senders.

**Fix.** A slot is also the last copy if every other is known to be unavailable. `tfb abandon` refuses a
frame that a superseded process reports.

**Cost.** If a holder or sender returns just then, the frame can be delivered twice, marked.

**Test.** `copy_policy_test.cpp`: `SupersededProcessDeliversAFrameWhoseBackupsAreNotFound`.
