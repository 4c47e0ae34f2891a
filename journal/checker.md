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
