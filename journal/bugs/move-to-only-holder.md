# A move put every copy of a frame on one host

**Found by.** An independent tester, a model.

**Symptom.** A queued frame had its backups on host B, and the senders had freed it. It moved from host A to B, and was lost with B before a
new backup was on A.

**Cause.** `FinishMove` gave up the former owner's slot whatever the hosts of the remaining copies.

**Fix.** Such a move tells the owner to keep its slot, which it then claims like any unlisted copy. The state refuses to finish a move that
has come to need that since it began; it is cancelled and repeated. Waiting for a backup on another host was rejected: with two hosts and a
full disk, the frame would never leave its hung worker.

**Cost.** The spare copy occupies a slot of the former owner until the frame's release.

**Tests.** `SpareSlotTest`, `ReceiverClaimsTest.FormerOwnerKeepsItsSlotOnlyIfTheMoveLeavesASpare`.
