# The backlog of a sender outage was dropped as `no_bandwidth`

**Found by.** An independent tester, a model.

**Symptom.** Senders returned with 20,000 old pieces. The term rose, and up to all of them were dropped as
`no_bandwidth`, in an idle cluster.

**Cause.** The leader proposed one command for each frame, which probably caused the election. Its successor measured
the lateness of a piece from the start of its own term, found none late, and took a complete frame without an attempt
for an overload.

**Fix.** One command covers consecutive unassigned frames. A new leader charges such a frame to the senders that it
saw return after half of the frame's time. If it saw none, and the frame had expired before the previous leader
failed, it names the last sender to report. Admission no longer sheds a frame that has already expired.

**Cost.** None.

**Tests.** `DropAttributionTest.ALongBacklogTakesOneCommand` and
`DropAttributionTest.ANewLeaderChargesABacklogToTheSenderThatWasDown`.
