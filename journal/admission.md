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

## The rules in release 0.4.0

### Flow control

An attempt's *base duration* is its wire time on the receiver's link plus the round trip through the log. The link's
rate is the measured one; before that, the mean of the receivers that declare the same rate, or else the declared one. Its *slack* is the drop age less that, and the *allowance* a quarter of the slack.
A measured rate predicts frames of up to four times the measured size. A far larger frame replaces it, and so do two
attempts in a row that are revoked while they advance. Copies of saved frames do not count.
`src/protocol/tuning.h` derives the constants. The policy keeps six invariants.

1. **One path for every size and rate.** The leader counts attempts and measures durations. None of its rules has a
   threshold in bytes or bits per second, so it makes the same decisions in a scale model as in the real farm.
2. **No wasted transfer.** Open attempts over their mean duration is the rate that the farm carries. One
   *window* admits a frame while the open attempts drain at that rate within the base duration plus the
   allowance. One *deadline test* starts an attempt, first or retry, only on a link where it ends before the
   drop age. The exception is one attempt at a time that tests a link: if its declared rate would exclude every frame,
   or if its prediction has denied an idle receiver its turns for `frame_deadline`.
3. **Load never grows with delay.** A receiver reports an attempt at milestones, at most about
   ten whatever its duration, and when it stalls or resumes. Retries come from a budget that saves refill. Only a frame
   whose attempt lags by the allowance, while later ones meet no queue, may exceed it. Silence never opens the window,
   and while over a quarter of the senders' statuses are overdue, as on overloaded CPUs, it stays near its recent mean.
   An attempt that expires shrinks the window, unless it has waited for a *cut* sender: one that has stalled an attempt, and
   has then delivered nothing to any receiver for a quarter of the drop age, in a farm that was not overloaded.
   If a sender is cut, no frame has been saved for the drop age and no attempt has stalled for the allowance, frames that have the allowance left go first.
4. **A backlog drains at the spare capacity,** oldest first. The open attempt that had the least time limits the
   window, and frames without time for a small window are passed over, except the youngest if no attempt is open. That window is sized by the mean duration from before the
   backlog, and by the current mean whenever the backlog loses a frame that has waited for it. If even two attempts are an overload, so are all but the
   youngest that lack the mean duration plus the allowance. A backlog that shrinks delays no frame by more
   than the outage that caused it. One that does not is shed from its head as `no_bandwidth`, until the admitted
   frames have the allowance left for a retry, and time for the senders' recent stalls. While the offered rate would need an
   attempt on every receiver link, the window holds two per link, if those drain within half of the drop age. That ends when a
   sender or a CPU has a stated queue, or when attempts stall and no receiver has one.
5. **A failover changes nothing.** Followers get the leader's estimates with every batch round, and keep
   every receiver's latest report. Transfers continue during the election.
6. **Every time limit is measured or declared.** The base duration is the least mean duration seen. It rises
   when the duration stays the same although the window has changed, which no queue would do.

One rule revokes an attempt: **it lags its contemporaries.** Each report says when the next is due. An attempt lags
if one that was due later has been saved, and it is later than that one was by more than a timeout. For a silent
receiver, a later report is evidence too, and for a stalled one, a later report that is on schedule. The timeout
starts at 60 ms, and is 40 ms shorter for a silent or stalled attempt if a sender states that the receiver's host does not acknowledge its bytes.
It follows the queue, and the lags of attempts that were saved, or that advanced although they were revoked. A revocation doubles it for that receiver, up to
240 ms, until a timely save; if the receiver then falls silent again within a minute, it stays doubled for a minute. Time does not count while the
leader did not run, or while the senders that it lacks are silent or have not confirmed its assignment, or one of them reports a queue.
Nor does up to the allowance while over a quarter of all senders are silent. When no
attempts start, one retry at doubling intervals supplies the comparison. A closed connection needs no comparison.
In every case, the attempt stays unless a retry passes the deadline test.

A report also forecasts the attempt's end. It postpones the due time only if that end leaves the allowance for a
retry, and is within the allowance of the attempt's wire time or of the mean duration. The deadline test puts a new
attempt behind the forecasts of its receiver. An attempt that advances yields only to a retry that would be clearly
quicker at the speed of the later attempts and of its frame's earlier ones. It counts as stalled once a single piece has been overdue for twice
`stall_timeout`, so a cut path shows before the other pieces are complete; the report then lists those that have begun and are on time. Once two attempts of an unusually large frame have forecast far more
than was predicted, the lesser forecast replaces the prediction.

One backoff follows a revocation, or an expiry while the farm saves nothing. The receiver is *suspect* until it has reported again and a delay has passed,
which grows with its failures in a row. Until it saves a frame, it gets one attempt at a time and no retries; after two failures, each
needs a spare retry beyond a quarter of the budget, and the one that failed longest ago goes first. Retries also avoid receivers whose latest attempt or probe was late. A
receiver is also suspect if it cannot reach a live sender, or does not answer the probe that precedes its turn. A
suspect gets a frame only instead of a refusal.

### Deadlines

| Age of the frame | Event |
|---|---|
| `credit_wait` after the window admits it | Without any credit, the leader refuses it: `no_credit`, or `frame_too_large` if it fits no slot |
| `frame_deadline - drop_margin` (1.7 s), the *drop age* | The leader drops it, with the reason that took most of its time |
| `frame_deadline - expiry_margin` (1.85 s) | A sender that never began to send its piece drops it as `scheduler_unavailable`, or as `outside_run` if it knows that the run has not started. It stores the id first, never accepts it again, and reports it until the log has dropped the frame too |

A skip, an overflow or a piece that its sender no longer has drops the frame at once.

An id for which no sender has a piece is dropped 1.7 s after the readouts' position has passed
it, as part of one range.

The leader tracks at most 16,384 frames, or those of 4 s if that is more, that one sender has begun far from that position, and as many expired
ones. A sender repeats its overdue pieces every 0.3 s, so a larger backlog gets its outcomes in parts. The log
records up to 8,192 separate stray ids that are far ahead; the sender of further ones expires them by itself.
