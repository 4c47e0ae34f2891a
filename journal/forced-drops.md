# One rule for forced drops, and the check of goodput

## Problem

The checker and the audit disagreed on 24 drops after a majority loss. And the checker excused every
drop while a sender's link was slower than its data, so it passed a run that saved 10% of the frames
on a link that carried 60%.

## Outages

Neither rule was stricter everywhere, so `checker/outages.py` takes the stricter part of each.

| Question | Checker | Audit | Now |
|---|---|---|---|
| When must the outage begin? | Before the outcome | Within 0.3 s of the last piece | The audit's, plus the frame's wire time |
| How long must a majority loss last? | Any overlap | To the age of 1.2 s | The audit's |
| Allowance after a replica's restart | 1 s | 0.2 s | 0.2 s |
| Allowance after a sender's fault, or a replica's pause or partition | None | 0.2 s | None |
| Does a replica with an intact disk wait for all others? | Yes | Yes | No |

Two additions excuse more than the audit did. It never ran with limited links; at 691 ms on the wire, a
frame is still in transfer after 0.3 s. And a sender outage that overlaps a majority loss counts as one
outage, since the piece can be sent during neither.

## Goodput

| Option | Verdict |
|---|---|
| Count the saved frames that were due during the overload | Drops just before and after it would be free: up to 4 s of frames. Rejected. |
| One budget for all drops from its start to 2 s after its end | Chosen. For `slow_sender.toml` it is 620. |
| Capacity from the payload alone | With MTU 1,500, headers take 4.4% of a link, nearly all of the margin of 5%. Rejected: headers count as load. |
| Derive the capacity of a packet rate or a CPU | It depends on acknowledgements, control traffic and the machine. The scenario states it instead. |

The checker uses mean piece sizes, because a host's summary has no sizes. The audit's load has bursts
whose mean varies by more than 5% over an overload, so it adds up the real sizes.

## One launcher

The audit's driver asked `tfb status` for the leader on each host, fixed time 0 before the launch, and
left nodes running after an error. Each of these voided a run; see [audit.md](audit.md). Its faults are
now scenario events. A crash loop or a stutter is a series of events, and four faults that the checker
cannot judge became actions that a scenario file cannot have. Lost in the move: the `tfb run restart`
between even runs, which the operator tests cover, and the samples of CPU waits.

The first version looked a fault's processes up again at its end. After a duplicate had taken a name,
the launcher resumed the duplicate and left the original paused, and the audit reported three lost
frames. A fault now keeps the processes that it began with.
