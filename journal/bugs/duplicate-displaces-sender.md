# A restarted duplicate displaced the working sender

Found by an independent tester, a model. A second process with a sender's name was restarted within 20 ms of
each exit, and then took the name.

**Cause.** The close of the duplicate's connection was recorded for the registered process, and a closed
connection admits a successor at once.

**Fix.** Subscriptions carry the process token, and a close counts only for that process. Receivers had the
same flaw if the registered one had no direct link to the replica.

**Cost.** Eight bytes in each subscription.

**Tests.** `ReplicaEvidenceTest.OnlyTheRegisteredSendersExitAdmitsASuccessor`.
