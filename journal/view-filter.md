# Views from one replica

**Problem.** Every replica sent every view. A group of three frames has a view for its probe, its assignment, its save and each report of
releases. At 20 kHz that is about 30,000 writes a second on each replica. On loopback a write also runs the peer's TCP input and wakes it, about 8 µs, so
the views alone took a quarter of the leader's thread, and each receiver woke three times for one change. (Arithmetic, not measured.)

| Option | Result |
|---|---|
| Only the leader sends | Not built. It relieves the two replicas that have time to spare |
| A receiver subscribes to one replica, as a sender does | Not built. It needs a heartbeat to each receiver, or a paused replica hides an assignment until it is revoked |
| The others always send after a delay | Not built. Nothing answers the view of a save, so they would send half of the views anyway |
| The echoes in the reports select the replica, and the others wait for evidence that a view is missing | Chosen. It needs no new message |

An assignment has a milestone after 20 ms and a probe is answered at once, so 30 ms without a report is such evidence, and leaves 50 ms until a revocation.
For a save, the receiver's repeat after 80 ms is. A silent follower costs each of its receivers one such delay, after which the echoes select the next.

A revocation was first treated like a save. But a receiver that is still building repeats its report only after 1 s, so the death of its follower
kept the slot that long: one run on overloaded CPUs refused 80 frames while two receivers were idle. The receiver reports the returned credit at once,
so a revocation now expects an answer, as an assignment does.

A release needs no view: its slot is credit already. The price is that reports repeat the released slots until the next view, and that a report that
a follower has failed to forward is repeated after 1 s instead of 80 ms. The leader also gets few echoes, except from receivers that answer late.

Below 1 kHz nothing changes, so the failover of the full shape is the same.

## Measurements

One run each on an idle 32-core machine, 9 s with a leader kill at 7 s, together with the larger `malloc` thresholds of [leader-load.md](leader-load.md).
The same machine has no run without the change: on a busy one, `election_storm` had saved 26 to 35%.

| Scenario | Saved | Elections | p50, maximum | Leader's thread | Followers' |
|---|---|---|---|---|---|
| `election_storm`, 16 x 1,400 at 20 kHz | All 180,000 | 1 | 212, 445 ms | 0.89 core | 0.60 |
| `leader_saturation`, 16 x 5,000 at 11 kHz | All 99,000 | 1 | 32, 198 ms | 0.69 | 0.48 |

The kernel then has 28% of the leader's samples, `std::map` and `std::set` 13%, and allocation 13%.
