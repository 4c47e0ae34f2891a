# Work on the whole state is done in slices

**Problem.** A snapshot, a state checksum, a new leader's copy and the plan of a restoration each visited every unreleased frame in one
step. A leader announces such a step, but for at most 1 s, and its successor then begins the same step.

| Option | Result |
|---|---|
| A longer announcement, or a heartbeat thread | Not built. The frames of every run would wait, and a stuck leader would keep its term. |
| A second state on another thread | Not built. It applies every entry twice, and its checksum says nothing about the state that serves. |
| A copy-on-write map | Not built. The transitions and policies hold references across changes. One into a shared node would be stale only while a snapshot is open, so the replicas could diverge. |
| The map saves an entry's old value for its readers | Chosen: `VersionedMap`. References stay valid, and without a reader an access costs one comparison. |

The map gives mutable access only by key, so a change that bypasses the readers does not compile.

- `StateEncoder` gives the bytes of `encode(state)`, 256 KiB in each heartbeat period. Slices without a pause would make the leader
  measure a full load, and shed frames.
- `StateCopier` has no pause, because no frame is assigned before it ends.
- A restoration is planned on another thread, from such a copy. Its passes depend on each other's commands, so slices would have needed a
  coroutine through the merger and the run logic. The simulator runs the job at once.
- A former leader's copy is freed on that thread.

**What remains in one step.** The first slice copies the receivers' lists of frames, at 16 bytes a frame. A follower decodes a received
snapshot at once, as does a starting replica, and the first term after an upgrade carries the whole state in one entry.

## Measurements

One replica without I/O restored 1,000,000 unreleased frames between as many drops, and then served a sender's snapshot. The figures are
CPU times of one run each, on a machine with a load average above 100.

| Work | Total | Longest step |
|---|---|---|
| The plan, on the other thread | 4.0 to 5.5 s | |
| The restoration and the term's start, first version | 7.3 s | 1,031 ms, and 63 steps above 30 ms |
| The same, with two entries in flight and no whole scan in the leader's constructor | 5.7 s | 143 ms, and 4 steps above 30 ms |
| A sender's snapshot: 246 parts of at most 148 kB | 0.7 to 0.9 s | 14 to 17 ms |

Those four steps were not profiled. They are within the time that a restoring or starting leader announces.
