# A failover during a reordering made a sender exit

**Found by.** An independent tester, a model.

**Symptom.** A scheduler that still had the old cluster file was elected, and a healthy sender exited with status 4.

**Cause.** That leader restored the old list. The sender then found another sender's higher incarnation at its id, and
took it for its successor.

**Fix.** A snapshot names the sender at the id, and only a process with the same name supersedes or refuses one. The
sender waits until the lists agree again, which the restart of the last scheduler brings about.

**Cost.** None.

**Tests.** `SenderTest.AnotherNameAtItsIdDoesNotSupersedeIt`.
