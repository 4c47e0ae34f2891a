# One revocation rule

**Problem.** Eleven rules decided a revocation, with timeouts capped at values that a real frame exceeds. Each
building receiver reported every 20 ms, so a frame on a 25 Gb/s link cost 35 reports at each replica, and any delay
cost more.

**The rule** follows TCP's RACK: an attempt is lost if a later one has arrived, and it is later than that one was by
more than the reordering seen recently. The receiver says when its next news is due, so the leader needs no model of
undeclared links. Milestones double the elapsed time, which is two or three reports for a declared link of any rate.

Decisions, with what failed:

- **The forecast end as the due time** revoked attempts that were slow but moving, again and again, since each retry
  met the same bottleneck. The due time is now the promised milestone, and a slow attempt is revoked only if a retry
  would end sooner.
- **Learning the lag only from saved attempts** cannot learn a lag at which attempts are revoked. After a 0.5 s pause
  of a sender at 80% load, 148 attempts that waited in its queue were revoked, and the maximum latency was 780 ms. With
  the sender's queue delay in its status there were none, and the maximum was 542 ms (the first 23 s of that scenario).
- **Under CPU overload** receivers look silent. Adding the mean duration to the timeout cut the revocations in 10 s
  from 322-573 to at most 1, and raised the goodput from 72-205 to 237-301 frames a second (four machines, one run each).
- **A first backoff of 80 ms** gave a receiver with a broken path a second frame sooner than the old 150 ms did. It
  starts at 160 ms and grows by half.

Control traffic that grew with a fault is gone: the report of every receiver when a replica's connection closed, the
probes of a new leader to all building receivers, and the senders' repeats of every waiting piece. A follower now numbers
what it forwards, and senders repeat only after a gap.

A second attempt on suspicion was not built. It would save the 60 ms of the timeout in a total of two wire times, but
needs two open attempts per frame in the replicated state.

## The senders' evidence, and batches between rounds

A silent fault cost a frame 105 ms: 43 ms until its receiver reported the stall, and 60 ms of timeout. That timeout is long
because processes are scheduled late. A host's TCP is not, so each status now lists the receivers that have not acknowledged a write in 20 ms,
and such a statement takes 40 ms off the timeout. The plan had a majority of the senders revoke. That cannot work on a paced link: only the senders
whose turn comes after the failure have written anything.

Real TCP on 4 busy cores, 24 senders and 200 receivers. One sender is cut from 20 receivers, twice; one run each.

| Version | From assignment to revocation, ms | Slowest frame, ms |
|---|---|---|
| Before | 102 to 112, once 164 | 436, in five attempts |
| A later write must have been acknowledged | 62 to 70 in 15 of 40, mostly 102 to 107 otherwise | 267, in four |
| Or its attempt must have ended (chosen) | 62 to 69 in 33 of 42 | 253 |

In the second row, a save usually ended the later write before the sender had polled it. The 164 ms were a second attempt over the cut path, with the doubled timeout:
the backoff counted 300 ms from the revocation, and the broken path from the receiver's later report, which left a gap. It is closed.

A retry meets a cut path as often as any attempt, so 30 cut receivers of 1,400 give about every second run one frame with two failures. Two options against that were not built.
A receiver that has just saved a frame has working paths, but a turn that is a whole stride early breaks the bound of a share of 15 frames. A path test makes 1,400 receivers
report at the moment of the retry.

A revocation and the save of its frame each waited up to 22 ms for a round that the wire time had stretched. They are now logged and sent at once, at most four times per `batch_period`, and cause no status.
Choosing them by their age instead of their key was rejected on paper: with uneven frames, it would double the batches of a healthy farm.

## Storms

Behind distant senders and oversubscribed uplinks, each revocation added bytes to the queue that had made its attempt late. The timeout learned only from saves, which never show
a lag beyond it. It now also learns from a revoked attempt that was advancing, or that reports progress within the allowance, as TCP learns from a spurious retransmission.

The random networks 5,009, 5,010 and 5,063, three at once on 4 busy cores, three runs of each version in turn:

| Version | Runs with a drop, of 9 | Median latency of 5,009, ms |
|---|---|---|
| Saves only | 6 | 518 to 1,022 |
| Also spurious revocations (chosen) | 0 | 232 to 287 |
| Also every stalled attempt | 0 | 260 to 340 |
| The second, with a retry budget of a quarter of the receivers | 1 | 138 to 274 |

The third would lengthen the timeouts behind a real cut, for no gain here.

The shorter timeout exposed a race behind a firewall that forgets its connections, where every attempt stalls for 310 ms. One of them reported progress just before its save, so it counted as timely,
and all twelve others were revoked. On busy cores, that test failed in 1 of 6 runs before and in 6 of 7 after. A fall of the saves' lateness now counts as a lag, and a missing
acknowledgement is no evidence while they are late. It then passed 9 of 9.

## Results

Of the unused random networks 7,001 to 7,100, none dropped a frame; those seeds were not run before the change. The simulator shows no gain: of 500 unused `overloaded` seeds, 15 failed against 11 before,
and 10 of 1,000 `real-size` seeds failed.

The full shapes ran once each on a 32-core machine of their own, with the times of their events scaled down. Its CPUs waited for the host's for 36 and 67 s of the two `production` runs, and 3 to 13 s of the others.

| Scenario, and its length | 0.3.0 | Now |
|---|---|---|
| `silent_faults`, 36 s: maximum | Not run | 173 ms, for a frame with two failures; 322 ms before these changes, with 55 s of such waiting |
| `production`, 30 s: median and maximum | 242, 723 ms | 268, 1,134 ms |
| `all_receivers_restart`, 14 s: maximum, balance violations | 933 ms, 56 | 1,600 ms, 47 |
| `slow_links`, 15 s: maximum, the receivers' cores | 1,527 ms, 3.0 | 1,537 ms, 3.7 |

None dropped a frame. `production` nearly filled those CPUs, so it does not show what a retry gains. Whether it has regressed is open: at 120 x 140, the receivers' CPU time was the same in both releases.
Pacing the backlog of a restart misses the balance at the full shape, and uses the frames' slack. On 16 cores, that scenario dropped 1,780 frames; 0.3.0 has no result there. At 60 x 350 on 4 busy cores it dropped 69, and 0.3.0 none.

## Full-length runs against 0.3.0

`7b73894` and `1f03b7de` ran alternately on a 32-core virtual machine. No run had a drop or a violation.

| Scenario | Maximum latency of 0.3.0, ms | Of `1f03b7de` | Seconds that its virtual CPUs waited for the host |
|---|---|---|---|
| `silent_faults` | 204, 246, 249 | 119, 114, 121 | 2, 19, 3 |
| `production` | 488, 492, 459 | 530, 656, 504 | 24, 62, 2 |

`production` is slower in every pair, and misses its 480 ms. Its slowest frames each had a single attempt, to a receiver that had just
restarted; 0.3.0 needed 450 to 459 ms for such frames. [returning-receivers.md](returning-receivers.md#two-frames-on-one-link) has the cause. The CPU time of senders and receivers is about equal.
