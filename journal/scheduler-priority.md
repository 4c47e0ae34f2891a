# The scheduler's CPU priority

## Problem

A leader that does not run for 30 to 60 ms loses its term, and every frame waits for the replicas.

## Options

Three alternating 6 s runs each. Other jobs shared the machine.

| Load | Figure | Normal | nice -15 | `SCHED_RR` |
|---|---|---|---|---|
| 4 x 12 on two cores, beside 24 busy loops | Elections after the first | 5, 3, 2 | 0, 0, 0 | 0, 0, 0 |
| | Maximum latency, ms | 148, 156, 119 | 40, 41, 45 | 25, 28, 13 |
| 24 x 140 on 32 cores | Median latency, ms | 4.7, 5.7, 4.7 | 17.3, 4.7, 4.7 | 4.4, 4.4, 4.4 |
| 24 x 140 on two cores, which overloads them | Frames saved of 2,143 | not run | 1,915, 854, 2,143 | 308, 146, 212 |

## Choice

nice -15. `SCHED_RR` has the better tail while there is CPU to spare. Under overload it takes half of
the machine from the senders and receivers, and almost nothing is saved. `SCHED_FIFO` differs only
among the replicas themselves, and was not run. The variant was `sched_setscheduler` with priority 1
in `raise_priority`.

A nice value counts only within a scheduling group. With `kernel.sched_autogroup_enabled` or a CPU
cgroup for each service, other groups are unaffected by it.

## The other nodes

Senders and receivers switch to `SCHED_BATCH`, unless they were started with another policy than the
default.
