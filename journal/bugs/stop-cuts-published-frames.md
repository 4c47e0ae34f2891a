# A stop during a stall cut off published frames

Found by an independent tester, a model. `run stop` during a pause of the senders of 0.8 s left out 49 frames,
and the report was clean.

**Cause.** The end came from the reports that the leader happened to have.

**Fix.** The stop waits until half of the senders have sent a status in the request's round or later, with no
backlog left. Senders that are paused or cut off hold it up for half of its timeout. For senders that have
exited, or with `--drop-incomplete`, it waits only the drop age: by then no piece from before the request can be
saved, and such a run must remain stoppable.

**Cost.** A stop can take one more round trip of the client, about 50 ms. If most senders stay down, the end is
[provisional](stop-waits-for-exited-senders.md).

**Tests.** `CommandEvidenceTest.StopWaitsForStalledSenders`.
