# One admission controller

**Problem.** At `e75bf93`, three admission rules overrode each other, and frames over 32 MiB bypassed the
window. All were tuned on loopback, where a frame takes 3 ms. With 691 ms on the wire, one leader kill cost
28% of a run, and a sender link at 60% of its need saved 10% of the frames.

## Designs that were rejected on paper

- *A target for the absolute duration.* It needs no estimate of the base, but undeclared 25 Gb/s links need
  a target near 1 s, and a queue that long in a CPU's run queue breaks every timeout.
- *A base duration per receiver, learned from its first frame.* A farm that is overloaded from the start would
  learn the queue as its base, and keep it.
- *A shedding mode that starts when the backlog stops shrinking.* It needs a trend, so two outages in a row start
  it. A limit on the time since a frame became complete needs no state: a backlog that shrinks never delays a
  frame by more than the outage that caused it.

## The two candidates

**The window** (`d53cb87`) is the measured rate, open attempts over their duration, times the base duration plus
a share of the slack. The same quotient predicts when the next attempt will end, so admission and the deadline
test are one calculation.

**Sender credits** (`32178eb`, removed in `4ba2ed3`): each status says how many more attempts the sender can write
within 425 ms at its measured rate. That build still used the window's estimate for the deadline test.

`./dev sweep`, worst of two seeds, at those commits. Each cell is the goodput in percent, and the frames dropped.

| Bottleneck | Capacity | Window | Credits | Window, with a pause | Credits, with a pause |
|---|---|---|---|---|---|
| Sender link | 0.5 | 100.2, 415 | 99.5, 446 | 92.3, 470 | 94.4, 491 |
| | 0.7 | 101.1, 207 | 100.2, 219 | 96.2, 266 | 96.8, 278 |
| | 0.85 | 99.9, 52 | 100.1, 53 | 99.9, 101 | 99.6, 100 |
| Rack uplink | 0.5 | 100.5, 420 | 99.2, 450 | 80.0, 525 | 85.6, 523 |
| | 0.7 | 99.8, 214 | 100.0, 229 | 102.3, 238 | 97.0, 274 |
| Packet rate | 0.5 | 81.5, 500 | 81.8, 537 | 21.1, 778 | 72.5, 588 |
| | 0.7 | 86.6, 292 | 86.4, 304 | 77.5, 370 | 78.7, 373 |

With all nodes on two cores, one run each on two machines, the window saved 245 and 136 frames a second, and the
credits 267 and 152. We had expected the credits to be blind there, but the senders' queues show that overload too.

Neither is better throughout. The window stayed, because the deadline test needs its estimate anyway, and the one
thing that the credits knew better went into the status: each sender's queue delay. It keeps
attempts in that queue from being revoked. [flow-control-seeds.md](flow-control-seeds.md)
has what the simulator then changed.

## What real links showed

The first version passed the unit tests and nearly all old seeds, and failed every overload scenario.

| Observation | Cause | Change |
|---|---|---|
| Every frame assigned at the age of 240 ms, none saved | A starved sender looked down, so early assignment bypassed the window | It needs room in the window, and no sender that is merely slow |
| `slow_sender.toml`: 1,111 drops | Attempts in the sender's queue were revoked, and its [send window](send-window.md) leaked | 403 drops after both fixes |
| Frames admitted at 1.27 s, and 95% expired | Each lost status restarted the shedding clock, and an expiry was a sample of only the time that it had had | An outage extends the wait by its own duration; an expiry counts as longer than the mean |
| A path that became 400 ms long kept a window of 15 | The base rose only if a smaller window left the duration unchanged, and just below the target the window never shrank | A steady window below the offered rate lowers its target, so that it changes |

A queue of 105 ms instead of 420 ms gave 48 frames a second of a possible 48 on a sender link at half its need,
against 39 to 43, one run each.

The measured rate is only a lower bound while there is no queue, so the window first returned to the offered rate whenever
the queue had drained, and then overflowed the bottleneck again. `has_met_limit` now keeps the measured rate until the
declared links or the rate itself show that the limit is gone.

## CPU overload at 4,534 Hz

The full shape on a machine that also compiled, 8 s, one run each. Of 36,282 frames:

| State | Cores | Saved | Behaviour |
|---|---|---|---|
| Senders repeat all 7,700 waiting pieces to each new leader | 32 | 12,550 | One election led to six a second |
| A status repeats at most 128 | 32 | 16,033 | The leader compared all 1,400 receivers for each old frame |
| That search is bounded above 1 kHz | 32 | 14,633 and 36,282 | One election each |
| The same | 20 | 4,695 and 10,283 | Starved senders send few statuses, so their repeats took 1.7 s |
| Without the bound on repeats | 20 | 3,102 | Elections again |
| Repeats scale with the new pieces; one record sheds consecutive frames | 20 | 6,096 | Outcomes up to 2.4 s |

The other load varied too much to rank the last three. On 20 cores the goodput is far below the capacity. The likely cause,
not tested: a queue of 425 ms in the CPUs' run queues also delays the statuses and the heartbeats, which a queue on a link
does not. `e75bf93`, which limited such attempts to 120 ms, saved 30,700 in one run on 32 cores.

## Receivers that share a link

With ten receivers per capped host, half of them had their turn within one wire time of another on the same host, in every
round ([scale.md](scale.md)). Taking the first turn's phase from the receiver's name was rejected: it changes the replay of
stored logs, and unequal strides drift into each other anyway. The leader now passes over a receiver whose host is busy.
