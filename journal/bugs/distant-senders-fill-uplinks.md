# Open: distant senders and oversubscribed uplinks drop frames on busy CPUs

**Found by:** `./dev network-sweep`, in [seed 5,009](../path-round-trips.md#random-networks).

**How it shows:** Ten of eleven senders are 25 ms away, and each uplink of nine receivers has about 1.5 times its load. With four clusters on four busy cores,
2 of 20 runs dropped 37 and 96 of about 345 frames. None of 100 other random networks did.

**Cause:** Each revocation adds bytes to the queue that has made its attempt late. [Learning from spurious revocations](../revocation.md#storms) removed most such storms.
The remaining runs were not traced.

**Fix:** None.

**Test:** `KnownIssueDistantSendersAndOversubscribedUplinksDropFrames` is an expected failure. It simulates that shape with uplinks of 1.15 times their load and short
stalls of the senders, where the sixth seed was the first with an avoidable drop. It replaces a cluster test that passed or failed by chance.
