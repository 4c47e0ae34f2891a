# A leader whose own link was slow kept its term

**Found by.** An independent tester, a model.

**Symptom.** With its link to the followers at 40 or 60% of its traffic for 15 s, the leader stayed, and about 1,400 of
1,500 frames were dropped. Cutting that link dropped none.

**Cause.** Contact was judged by the gaps between messages. A queue that grows leaves none.

**Fix.** Each status echoes the peer's latest, which gives every replica its round trip to a majority, without any disk
in it. The leader steps down once its own has exceeded 4 election timeouts, and 4 times that of an electable follower,
for 2 timeouts.

**Rejected.** The age of an uncommitted entry also grows when all disks or all links are slow, where every new leader
would step down in turn.

**Cost.** About 20 bytes in each status. A leader that is merely far from the others loses its term too.

**Tests.** `SlowLinkTest.*`.
