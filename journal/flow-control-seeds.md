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
