# The checker

## Problem

The checker must run on bare machines (Python's standard library), read 6 to 40 million piece
records in seconds, evaluate every sliding window, and merge up to 1,000 hosts whose clocks differ
and whose output may total 64 MiB.

## Piece records

A Python loop over the pieces was not built: at a few microseconds per record it would need minutes.
The readouts write columns instead, and every per-piece step is one `map`, `translate`, big-integer
AND or regular expression over a column. Python loops touch only the exceptions. A host's readouts are
split over up to 16 processes, whose results merge like columns of one host.

Synthetic records at 240 x 1,400, on the 32-core machine at a load average of about 30:

| Run | Pieces | Check | Summaries |
|---|---|---|---|
| 75 s, one host | 6.4 million | 3.0 s, 0.12 GB | |
| 480 s, one host | 41 million | 13.1 s, 0.59 GB | |
| 120 s, 1,000 hosts | 10.3 million | 26 s, 0.17 GB | 12.6 MiB |

The summaries therefore reach 64 MiB after about ten minutes, with one sender on each of 240 hosts.
Most of that is one latency per frame and host. A histogram per host would be smaller, but could not
give a frame's latency or name the slowest frames.

## Balance

Options: sample windows every second (misses a violation that lasts less); keep a histogram of counts
per capacity class (exact, but linear in the number of classes, which can be 1,400); or the sweep in
`balance.py`. The sweep uses the fact that a receiver's count is constant between its own frames, so
only the extreme loads since then matter, and two monotonic stacks give them. A test compares it with
the evaluation of every window on random histories.

## Latency without a common clock

The minimum over the hosts of "outcome minus own due time" looks like the single-host definition, but
it picks the host whose clock is furthest behind, and hides the wait for that host. The maximum is
the time from the first piece. Its cost is that an isolated host would define the latency, so hosts
under a fault are left out.

## Excuses

Each excuse is as narrow as the promise's text.

- A lost majority postpones an outcome only if the frame has an assignment and was published before
  the outage. Excusing every frame that overlaps the outage would hide a sender that never expires.
- A drop is forced by an outage only if the outage began before the outcome arrived.
- A sender fault forces a drop only if it lasts until 1.2 s after the first piece, with no allowance
  for reconnecting: the remaining time is the system's own margin.
- "Full" is taken from the clients' times, with no allowance for credit in transit.

## Runs shorter than a window

At first a short run was held to 10% of its own share. That is more than P5 promises, and gave false
violations: in 3 s at 100 Hz on 12 receivers, a CPU stall of 150 ms cost one receiver 5 of its 25
turns, which is 1% of a 60 s window. A short run now fails only if its deviation in frames would break
a whole window at the same rate. `worst_deviation` is still reported against the run's own share.

## What real runs showed

- After a lost majority, the new leader dropped frames as `missing_piece` and named senders that had
  only not reconnected yet. The checker had accepted any reason for a forced drop; it no longer does.
- "A sender released its copy before reconstruction was done" appeared once at a load average of 200.
  The readout emulator read the clock before it polled, and was preempted in between. The emulator was
  fixed; the check stayed.

## Early releases that were not reproduced

At `ff881b9`, one of three rounds on a benchmark machine took 45 s longer than the others. In it, `silent_faults.toml` had
1,572 `scheduler_unavailable` drops near its end and 7 durability violations. `crashes.toml`, which ran next, had no drop and 8
durability violations, the first an early release. Two overload scenarios after it missed the balance. The records were not kept.

A pause of the whole machine, followed by corrections of its wall clock, would explain this. The check compares the ledger's wall
clock with the readouts' monotonic one, so a step over 0.25 s flags every later frame that has a backup. The first flagged frame
was on a healthy receiver and due at 44 s, and a passing run has 7 such backups from then on. **The cause is not confirmed.** The
check is unchanged, but its message now gives the times that it compared.

## The rules in release 0.4.0

### What counts as a violation

A frame counts at most once per promise, and a receiver at most once for balance.

| Key | Violation |
|---|---|
| `outcome` | A frame has no outcome or two. A readout gets none, another one than the ledger's, or gets it over 2 s after it published. A drop has a wrong name. |
| `exactly_once` | A delivered frame is incomplete, corrupt, dropped, never offered, or on another receiver than its owner. A frame is saved twice, by a superseded attempt, or without a published piece. A redelivery lacks its mark, or no fault ended the holder before its release could commit. A receiver returns a frame without an earlier fault, though no worker of it held one for 5 s. |
| `retention` | A piece is released before its outcome. An avoidable drop follows the failure of the frame's receiver. |
| `credit` | An assignment exceeds the advertised limit, skips a number or goes to an old incarnation. A receiver has more frames than slots, by the ledger's order or by the clients' times. With `buffer_bytes`, two unreleased frames overlap at the addresses that the workers saw. |
| `balance` | In some 60 s window, a healthy receiver's count is further from its share than 10% and 1.1 frames. Every window is evaluated, not a sample. A shorter run is one window, with the bound in frames that 60 s at its rate would have, so it is weak evidence: under 6 s, even a receiver without frames passes. |
| `refusal` | A frame is refused though one healthy receiver had a free slot, and with `buffer_bytes` one extent for it, from the frame's first piece to its outcome. |
| `durability` | Reconstruction never completes a saved frame, unless its owner's copy was destroyed and either every backup, or the senders' copy within 10 s of the owner's. Senders release a complete copy before reconstruction is done, and before the ledger has a backup on another receiver (on a single host only: by the order of the log, and by the wall clock less its measured steps). A frame has no backup 10 s after its owner was killed, paused or isolated. |
| `failover` | An avoidable drop overlaps a scheduler fault, or has the reason `scheduler_unavailable`. |
| `goodput` | An overload costs too many frames, or one of its drops has a wrong name. A `no_bandwidth` drop occurs over 2 s after any overload. |

A backup's 10 s count again from the end of a time without a majority, a sender or a healthy receiver, of a drop that names a `link`,
and of a network fault that is not limited to some receivers. An election or a CPU shortage extends nothing.

A readout's deadline moves only while it or its sender is stopped, or, for a piece that the sender may
have begun to send, while it reaches no majority. The outcome is then due 2 s after the fault's end.

A receiver is *healthy* unless it is full, draining, or the target or named peer of a fault or within
5 s of its end. A worker that, by its own record, holds a frame beyond the worker timeout
counts as a fault until it is done; the time of a `set_speed` to 0 on all receivers is left out. A fault that hits all receivers alike, or resets connections, excludes nobody. A slot
counts as in use from its frame's first piece until reconstruction is done, and so does an extent. A receiver that lacks
space for a mean frame for 1 s is full.

### Forced drops

Every other drop is avoidable.

| Cause | Condition |
|---|---|
| `piece_unavailable` | A readout omitted the piece or was down. Its sender's buffer was destroyed. A fault kept it from being published until 1.2 s after the frame's first piece. Or its sender had a blocking outage. |
| `receivers_full` | No healthy receiver had a free slot, or an extent for the frame. |
| `frame_too_large` | The frame exceeds the `buffer_bytes` of every receiver. |
| `no_majority` | No replica reached a majority, in a blocking outage. |
| `overload` | The drop is within the budget of an overload. |
| `stray_piece` | A stray piece had the frame's id. |

An outage is *blocking* if it begins within 0.3 s of the frame's last piece, plus a mean frame's time on
the slowest receiver link, and lasts until 1.2 s after its first piece. A sender's outage and a majority
loss that overlap are one outage.

These allowances interpret the timeline (`limits.py`):

| Allowance | Value |
|---|---|
| A restarted replica counts as lost for | 0.2 s for drops, and 1 s for deadlines. After a wipe, a rollback or a power loss, also until it reaches a majority of others or all of them. |
| A fault can take effect after its recorded start by | 0.25 s |
| A free slot reaches the leader within | 0.1 s |
| Loss or delay counts as a partition from | 50%, or 400 ms one way |
| On several hosts, each fault is widened by | 0.25 s |

### Names in drops

A node is faulty if it is in the bottleneck of an overload, or if a fault has hit it in the frame's life or
the 2 s before the drop. For the attributions `link` and `cpu`, a fault's peers do not count.

| Verdict | Drop |
|---|---|
| `undetermined` | It has that attribution, and names no node. |
| `wrong` | It names no node although its reason needs one. A `no_bandwidth` or `transfer_timeout` drop names a healthy node; for a `path`, one at each end. A drop that a sender's outage forces, other than `no_bandwidth`, omits that sender. A `missing_piece` drop of an overload names no faulty node. |
| `correct` | Any other. |

### Several hosts

Each host reduces its records to `summary.zip`, and the checker merges those. No check of safety
compares two hosts' clocks; scenario time relates frames to faults and windows only. Each host
measures a frame's latency on its own clock, rounded up to 0.25 ms, and the highest value among the
hosts without a fault counts. The host whose clock is furthest ahead publishes first, so this is the
time from the first piece, clock offsets included.

A destroyed host takes its records with it. A missing delivery is then accepted only for a frame that the
ledger shows released before the receiver registered again; its other frames must be delivered on the
replacement.

### Exclusions

Each frame must have the pieces of its sender set, and `tfb run report` the live fractions that follow from the sets.

| Violation | The sender |
|---|---|
| P2 | Is excluded without a fault that has lasted for `auto_exclude_after_s` |
| P1 | Is stopped or cut off, and still in the run 1 s after that time; or omits twice its `auto_exclude_loss_fraction`, and is still there after 3 s |
| P1 | Returns by itself before it has been healthy for `auto_include_after_s`, or not within 4 s of its backoff after all faults |
