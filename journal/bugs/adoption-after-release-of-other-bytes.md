# Two contents were delivered under one run and frame id

**Found by.** An independent tester, a model, in 4 of 4 runs that reached this order.

**Symptom.** A forced recovery lost saves that only an absent receiver knew. The readouts published those ids again with other bytes, which were
reconstructed. The receiver then returned, and its copies were delivered as possible redeliveries, whose output replaces that of the confirmed frames.

**Cause.** A release with another digest did not prevent the adoption. Before that release, the same copy became a file.

**Fix.** After any release of those ids that is not the copy's own, the copy stays as a file, as the table of verdicts says.

**Cost.** The operator has to replay that file.

**Test.** `ClaimArbiterTest.CopyBecomesAFileIfOtherReleasedBytesHaveItsKey` replaces the test that required the adoption.
