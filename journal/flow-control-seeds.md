# Flow control against the simulator's seeds

The new admission and revocation rules failed about 1 seed in 2,500 of the default profile, 25 of the first
200 of `real-size`, and 18 of the first 40 of `overloaded`. This entry lists what the seeds showed. The counts
of single steps are from the seeds that guided them, and the send window changed in between, so they show a
direction only.

## Kept

| Symptom | Cause | Change |
|---|---|---|
| `missing_piece` although every sender had reported | A late forwarding receipt of the old leader made a newly elected replica serve the senders before it could record their reports | Receipts count only from the current leader |
| A sender declared at half its rate never caught up | A token bucket at the declared rate | Deleted; the send window is the only limit |
| Without a fault, mixed undeclared links closed the window to 3 to 14 attempts | The fast links finish first and set the base duration, so the slow ones looked like a queue | Each receiver reports its peak rate, which gives each attempt its own wire time |
| A receiver got a frame behind three others on 25 Gb/s | The deadline test ignored its transfers | The prediction includes its pending bytes |
| A stall was reported after 1.2 s | Milestones doubled without a bound, and a stall showed only at the second one | Local checks every 20 ms; milestones at most an eighth of the duration apart |
| A stalled attempt was never revoked | The revocation of an older attempt on its receiver counted as progress | Progress is bytes that arrive |
| Frames were shed at an age of 0.5 s after a sender's restart | The reserve for a retry applied to a backlog that was shrinking | Shedding is a state, entered when the farm carries less than is offered and half of the reserve is used. A new leader inherits it. |
| A frame went through up to seven attempts of 85 ms | Any retry that was predicted to end sooner replaced an advancing attempt | The retry must be clearly quicker, queue included |
| Revocations just after a sender's return | Its dials and retransmissions back off, and a resent piece showed no progress up to its earlier offset | A stalled attempt waits for the lesser of the silence and its wire time; a resent piece counts from zero and is granted whole |
| A drop named healthy senders | See below | Senders are ranked by the milestones that lack them |
| The window was a third too small after a restart of the run | The offered rate included the pause | A sample ignores one long gap |

The measured rates, the milestones and the first shedding and revocation changes together took `real-size`
from 34 to 21 failures in 300 seeds. The pending bytes and the milestones alone gave 32.

## Tried and removed

- **The senders' own queue delay as evidence.** Healthy senders reported 150 to 250 ms behind slow undeclared
  receivers, and a bottleneck 3 to 15 ms, because its queue was in its sockets. The first is fixed: the wait now
  counts from the end of the last write. The second is not.
- **Raising the base duration whenever no sender reports a queue.** For that reason it doubled the duration
  under overload, from 0.54 to 1.14 s. The test that the duration does not follow the open attempts stays, in both
  directions.
- **Peak rates over 20 ms.** They were up to 15% above the link's rate, which at 25 Gb/s is the threshold for a
  queue. Over 80 ms they are within 2%.
- **Probing with a smaller window whenever the duration is steady.** With 400 ms of round trip to one sender,
  it shrank a sufficient window from 144 to 52, and one run in eight dropped frames. It now needs a window that is
  too small for the offered rate.
- **Holding a frame while its only receiver is busy.** With scarce credit, the backlog aged until it expired.
- **Capping the pacing interval,** for links that are declared too slow, was not built: it would overrun the
  queue of a link that is declared correctly.
- **Dropping open attempts by their rank while shedding.** Flows share a link instead of queueing, so it dropped
  attempts that would have finished: 72 of 256 `overloaded` seeds failed instead of 26.
- **Sending a piece last if the send window's rate says that it is late:** 23 failures in 224 seeds instead of 21.
- **Ignoring measured rates while a sender queues:** no gain in a simulated overload from the start.

## A path that is cut for longer than the deadline

With one sender cut off from the receivers for 3 s, three of six local runs dropped about 60 frames after the path
healed. The first guess was shedding, and counting the stall as an outage left 37 drops. Expired attempts all have
the same assumed duration, which also passed the test for a long path. That fix alone left 115 to 141 drops, and
both together none in four runs.

## What still fails

Seeds that guided no change, at `f8bd97d`, which precedes the fix above:

| Run | Failed |
|---|---|
| Default, 1,000,001 to 1,100,000 | 8 |
| `slow-hosts` and `--high-rate`, 200 each | 0 |
| `real-size`, 100,001 to 110,000 | 493 |
| `real-farm`, 103 to 110 | 2 |
| `overloaded`, 10,001 to 10,500 | 44, of which 18 name the wrong nodes |
| Capacity sweep | 30 of 336, of which 23 limit a packet rate |

- Four default seeds limit a receiver's link. An attempt that trickles but is forecast to end in time counts as
  healthy, so its receiver gets more frames. The leader cannot yet tell that from an undeclared slow link. Forecasts from
  the recent rate alone fixed one of the four. Two seeds concern backups, one a duplicate receiver, and
  one a missing outcome (1,036,133), which is not analysed.
- Of the 493, 459 have 25 Gb/s or shared links, where a frame has time for two attempts, and 219 declare half of the
  real rate, which paces a frame over up to 1.5 s. Samples of the others show: a sender's outage, after which all
  open attempts share its link and end together; one cut path, which shows only when the other pieces are complete; and
  several frames on one rack's uplink.
- Under overload, the attempts that are open during a sender's outage use the bottleneck and then expire. Healthy
  senders are named when their own send window has collapsed.
