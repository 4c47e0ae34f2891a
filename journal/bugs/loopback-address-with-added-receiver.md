# A cluster that grew from one machine served copies on loopback

**Found by:** An independent tester, a model.

**How it showed:** A receiver was added on a second machine with its own cluster file. No frame could move to it from
the first machine, whose receiver listened on 127.0.0.1, and healthy frames failed.

**Cause:** If every peer of its file resolved to a loopback address, a receiver took the cluster to be on one machine
for good.

**Fix:** With a cluster key and a replica that has a host name, it listens on all addresses and advertises that name, as
the scheduler does.

**Cost:** None.

**Tests:** The third case of `test_receiver_beside_a_scheduler_advertises_no_loopback_address`.
