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

## A receiver's link that becomes slow

Four of the default seeds 1,000,001 to 1,100,000 limited a receiver's link. The first guess was that a trickling
attempt counts as healthy. That explained one. In three, the attempt was late, but its senders reported a queue, which
excuses a lag. The queue was their wait for that same receiver.

Failures in those four seeds, in 600 of `real-size` and in 160 of `overloaded`. Each row includes those above it.

| Change | Four seeds | `real-size` | `overloaded` |
|---|---|---|---|
| None | 4 | 38 | 20 |
| A sender's queue is no excuse once a newer frame has passed | 1 | 38 | 20 |
| A forecast beyond the expected duration plus the allowance is late | Alone: 1 | 39 | 19 |
| The deadline test uses the receiver's forecasts | 0; alone: 2 | 39 | 19 |
| An unmeasured link is not assumed to beat an advancing attempt | | 37 | 19 |
| A sample has the mean open count of its attempt, if that exceeds the first | 0 | 30 | 16 |

The last row concerns the start of a run. The first attempts began with 1, 2 or 3 open and shared the farm with 60, so
Little's law gave a tenth of the rate, and the first delay closed the window to 5.

Tried and removed:

| Variant | `real-size` | `overloaded` |
|---|---|---|
| After the fourth row, senders omit flows that wait for their own acknowledgements from their queue | 40 | 19 |
| The open count at the end instead of the mean | 32 | 19 |
| That count, weighted by the wire time's share of the duration | 33 | 17 |
| No sample from an expired attempt that spans a sender's outage | 30 | 15 |
| Save intervals limited to the time in queues | 31 | 22 |

On seeds that guided nothing, the gain is small: 131 to 121 failures in 2,500 of `real-size`, and 53 to 48 in 500 of
`overloaded`. With consecutive frames shed in one record and the repeats scaled with the rate, the latter is 53 again.

## Failures outside flow control

| Seed | Cause | Change |
|---|---|---|
| 1,036,133 | The checker ignored a timely `outside_run` of an excluded sender, and demanded an outcome once a later continuation included it from a lower id | That report counts |
| 1,097,896 | A receiver waited the documented 3 s for the name of a killed duplicate. The checker granted 1.5 s of the promised 5 s | 4.5 s in that case |
| 89,874 | A change of the senders 24 ms into a run fixed its open start above a reordered frame 0 | An early start stays at the announced id if that is near |

## What still failed

At `65f8e69`. [long-wire-times.md](long-wire-times.md) and [run-start.md](run-start.md) continue from here.

- An early stop and seed 3,013,013 failed until the changes of [run-start.md](run-start.md).
- Of 493 failures in 10,000 `real-size` seeds at `f8bd97d`, 459 have 25 Gb/s or shared links, where a frame has time for two attempts, and 219 declare half of the
  real rate, which paces a frame over up to 1.5 s. Samples of the others show: a sender's outage, after which all
  open attempts share its link and end together; one cut path, which shows only when the other pieces are complete; and
  several frames on one rack's uplink.
- Under overload, the attempts that are open during a sender's outage use the bottleneck and then expire. Healthy
  senders are named when their own send window has collapsed.
- At `f8bd97d`, 2 of 8 `real-farm` seeds failed, and 30 of the capacity sweep's 336 runs, of which 23 limit a packet rate.
- Three trickling receivers can fill a sender's window and delay its other pieces, until the leader revokes their attempts.
