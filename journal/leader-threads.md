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
