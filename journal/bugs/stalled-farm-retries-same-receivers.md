# After a stall, two faulty receivers got every attempt

**Found by.** An independent tester, a model.

**Symptom.** After all data paths had lost their large packets for 5 s, 10 of 12 were repaired. All later attempts
went to the other two, and all 200 frames were dropped. In a related run, repaired receivers got no frame while many
others kept failing.

**Cause.** In a stalled farm, attempts expire before a timeout revokes them. Only a revocation began a backoff, and an
expired attempt gives its turn back, so its receiver headed the queue again. Among receivers that keep failing, the
earliest turn was also always one of the same few.

**Fix.** An attempt that expires in a stalled farm begins a backoff. An old frame searches past the lookahead for a
receiver without repeated failures, as a retry does. Of those with repeated failures, the one that failed longest ago
is tried.

**Failed attempts.** Passing over the earliest of the failing receivers left its turn a stride overdue. Measured from that
turn, no healthy receiver's turn was near, and retries went to failing ones. Nearness now counts from the virtual time.

**Cost.** Each attempt on a receiver with repeated failures visits all receivers. After a shared outage, some
receivers are suspects for up to 2 s, or until they save a frame.

**Tests.** `RetryTest.AfterAStallTheLastReceiversThatFailedDoNotGetEveryAttempt` and
`RetryTest.OfTheFailingReceiversTheOneThatFailedLongestAgoIsTried`.
