# More threads in a replica

## Heartbeats during a long step

**Problem.** Heartbeats left only between two inputs. At 100,000 unreleased frames, one input took up to 1 s, the followers elected another
leader, and that one repeated the step ([unreleased-frames](unreleased-frames.md)). [consensus-elections](consensus-elections.md) had rejected
a heartbeat thread, because it would hide a stuck leader.

**Decision.** The second thread, `StepMonitor`, reads the CPU clock of the replica's thread. From 9 ms after a heartbeat it checks every 3 ms,
and sends a *busy notice* if that thread has run for half of the interval. For its receiver, a notice repeats the header of the source's last
message, so it has no content that could be stale, and a leader that has said that it receives nothing stays replaceable. Followers send notices
too: they apply the same long entries, and the leader would otherwise lose its quorum.

An endless loop cannot be told from a long step, so the notices end after 150 ms, or after 10 µs for each receiver and unreleased frame. The longest
recorded step had 5.2 µs for each. The replica's thread postpones the monitor's `timerfd` at each heartbeat, so the monitor does not wake
between long steps.

| Option | Why not |
|---|---|
| An unconditional heartbeat thread | It hides a blocked leader |
| The thread's state in `/proc` instead of its CPU time | A leader that waits for a CPU is runnable, and would keep its term beside idle followers |
| Announcing each long step beforehand | It needs an estimate for every kind of step, and a pause in that time is noticed late |
| Raft on its own thread | Two more wake-ups for each message, and the policy submits entries and reads the term synchronously |
| Connections of their own for the notices | More handshakes, and a second place for the rules about duplicate names. A mutex on the output is enough |

None of these was built. The table has the time to the next `leader_changed` in the log, in ms, for five faults each in a cluster of 2 x 4 at
100 Hz. The last three faults were injected with `ptrace`, into the replica's thread alone.

| Fault | Before | With busy notices |
|---|---|---|
| `SIGSTOP` | 27 to 31 | 25 to 30 |
| The thread is blocked | 27 to 30 | 27 to 31 |
| It computes for 120 ms | 28 to 30 | No election |
| It computes for 400 ms | 28 to 32 | 172 to 175 |

`./dev unreleased-frames 100000 --rate-hz 3000 --receiver-count 60`, alternately on four CPUs of a busy machine. Some runs had only the retirement, the
workers' stall and the release. The figures are of the stall, after which the workers release thousands of frames at once.

| Version | Elections without a fault | Longest step, ms | Drops of the concurrent run |
|---|---|---|---|
| Before, three runs | The leader changed; in two runs no leader remained, in terms 73 and 69 | 915; unknown twice | 23; unknown twice |
| Busy notices alone, three runs | 0 | 1,216; 1,806; 1,297 | **244; 191**; 0 |
| Also with one update of a receiver for each report, and the `FrameMap`s; two runs | 0 | 372; 287 | 0 |
| The same with 250,000 frames on 80 receivers, one run | 0 | 887 | 0 |

So the notices end the cycle, but a step of over a second still drops frames. They may even drop more than a single election did.
A profile showed that a command cost time in proportion to its receiver's frames, in `list_free_extents` and `remove_frame`. After a forced recovery,
the first also sorted all extents for a few unlisted ones. Merging those cut that phase's longest step from 1,562 to 656 ms, in one run each. Both
functions are still linear, and 1,000,000 frames were not run again.

## A thread for the nodes' sockets

**Problem.** The leader sheds frames while other cores are idle, and earlier profiles had a third of its thread in the kernel.

**Limit.** That third was a wrong guess for the saturated leader. Most nodes talk to the followers, and the ledger already writes on its own thread.
These are samples of 2 s of the leader's thread, on 32 cores that compilers shared, before the work on the cost of a frame:

| Scenario | Cores | Kernel | Decoding | Encoding, with the ledger's | Speed-up without all three |
|---|---|---|---|---|---|
| `leader_links` | 0.79 | 8% | 5% | 1% | 1.16 |
| `fast_links` | 0.60 | 17% | 5% | Below 1% | 1.3 |
| `fast` | 0.66 | 10% | 6% | 1% | 1.2 |
| `election_storm` | 0.78 | 18% | 6% | 1% | 1.3 |
| `production` | 0.28 | 43% | 5% | 1% | 2.0, but its leader is no limit |

**Built.** `NodeIoThread` owned the connections of the senders and receivers, and exchanged flat buffers of messages with the replica's thread: one
for each poll, and one for each step. It stopped reading at 1 MiB of waiting input, and reported congested connections in the same stream. Raft's
connections stayed, so that a commit gained no wake-up. Decoding stayed too: its 5% include log entries and forwarded reports, and decoded
messages would be freed on another core. The code is the commit "Move the nodes' sockets to a thread of their own". It has no unit tests, and does not report its queue to the [load limit](load-limiter.md), which was changed later.

Three alternating runs of 5 s on a quiet machine of 32 AMD EPYC cores, without faults. Both sides have the `FrameMap`s and the busy notices. The
saved frames include the backlog that drains after the last frame.

| Scenario | Figure | One thread | With the I/O thread |
|---|---|---|---|
| `leader_links` at 67 kHz | Saved of 337,337 | 183,315; 206,776; 202,169 | 231,825; 236,257; 231,878 |
| `election_storm` at 40 kHz | Saved of 200,000 | 125,326; 100,483; 141,320 | 115,788; 126,921; 113,401 |
| `fast_links`, no drop | Leader's thread, cores | 0.61 to 0.64 | 0.54 to 0.55 |
| | All replicas, cores | 1.49 to 1.56 | 1.91 to 2.08 |
| | Their wake-ups a second | 4,600 to 4,900 | 9,500 to 10,400 |
| | Maximum latency, ms | 330; 339; 331 | 323; 352; 463 |
| `production`, no drop | Leader's thread, cores | 0.44 to 0.52 | 0.28 to 0.30 |
| | All replicas, cores | 1.25 to 1.45 | 1.43 to 1.48 |
| | Their wake-ups a second | 4,000 to 4,700 | 6,700 to 7,100 |
| | Maximum latency, ms | 305; 282; 282 | 280; 283; 284 |

**The other candidate** was to merge the senders' statuses ([status-merging](status-merging.md)). Its figures are single runs on a busy machine, without the `FrameMap`s:

| | I/O thread | Statuses |
|---|---|---|
| Limit of the gain in `fast_links` | 1.3 | 1.1 |
| Gain there, in the time of the leader's thread | 1.13 | 1.05 |
| Gain in the saved frames of `leader_links` | 1.15 | 1.14, together with changes to the load limit and to forwarding |
| Cost | 1.5 to 2 times the replicas' wake-ups, and up to a third more CPU time | No thread and no wake-up |

**Decision.** The thread is removed. It gains 15% in one shape, and costs wake-ups in all. Each message would wait for one more virtual CPU to wake,
which is the slowest step on separate machines. It also adds a failure that the simulator does not model: if only that thread stalls, the
replica takes healthy nodes for silent. Blocking the replica's thread instead would let the stalls of two threads cause elections.

**What stands in the way.** In `leader_links`, 85% of the leader's thread was the policy, the two copies of the state and their allocations, which must stay in one
deterministic order. No thread for I/O reaches twice 45 kHz. I had expected the lower costs alone to carry 45 kHz, but two later runs on the AMD
machine saved 82 and 96% of `leader_links`, so the thread's 15% may decide that target. It would have to run only while the leader is saturated, and
needs a rule for its own stalls. It may also help with about 1,000 senders, where the rounds alone fill the replicas (`many_senders`). Neither was measured.

Without that thread, and with both the statuses' and the frames' lower costs, one whole run of `fast_links` on a busy machine saved all 787,136 frames.
Its only election was that of the kill, and its maximum latency 423 ms.
