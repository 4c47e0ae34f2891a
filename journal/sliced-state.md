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
