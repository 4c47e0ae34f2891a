# The new shapes and the one-hour run on separate machines

## Questions that one machine cannot answer

1. Does an hour at 240 x 1,400 pass, with flat memory, when hosts have their own clocks, queues and page caches, and a replica's host
   loses its unsynced writes? One machine passed that hour; three runs on separate machines failed. 33 machines are the fewest that keep
   the host of the largest senders below the rate of its tunnel.
2. Does 256 x 256 at 11,245 Hz hold with limited links? On 32 cores, link emulation and the nodes together leave no reserve, so a
   failure there does not tell the protocol from the CPU shortage. 51 machines had cores to spare before.
3. Why did 600 x 3,000 save 25%? Its 1.8 million connections do not fit one machine.

## Runs

Smaller versions on one machine came first. `crashes.toml`, which has the soak's load, and `fast.toml` had passed on this source. Three further tries of the
soak's first minutes, one of them at a fifth of its size, failed while compilers saturated that machine.

None of the three questions got a clean answer, because the machines' hosts were overcommitted. *Steal* is the time for which a virtual CPU waited for its host.
After the fourth run, we kept the 35 of 84 machines that had shown the least steal. It moved, and they had it too.

| # | Scenario | Machines | Source | Saved | Elections | Notes |
|---|---|---|---|---|---|---|
| 1 | Soak, 75 s | 33 | Before the last fixes | All; maximum 1,441 ms | 1 | 100 balance violations; one receiver host's paths stalled for 15 s |
| 2 | Soak, stopped after 415 s | 33 | The same | 1,946 drops in 394 s | | Runs 3 and 4 ran beside it. In its worst seconds, a sender host got 15% of the CPU time that it asked for |
| 3 | Fast, 40 s | 51 | The same | 27% | 21 | Two replica hosts had 55% steal |
| 4 | Wide, 25 s | 51 | The same | 8% | 8 | The replica hosts had 68 to 78% steal |
| 5 | Fast, 40 s | 35 | The same | 61% | 7 | 95% of the drops were `scheduler_unavailable` |
| 6 | Fast, 40 s | 35 | Part of the election fix; no load limit | 43% | 12 | Its start was late, too |
| 7 | Fast, 28 s, no fault | 35 | The same with the limit | 71% | 0 | The leader's process took 0.96 core |
| 8 | Wide, 15 s | 35 | The same | 24% | 2 | Four hosts reached their task limit at the start |
| 9 | Soak, one hour | 35 | As in run 1 | 98.9% | 66 | 12,714 backups; 504 marked redeliveries; nothing lost |
| 10 | Fast, 300 s | 35 | 0.4.0 | 47% | 15 | 74% in its last minute |
| 11 | Wide, 70 s | 35 | 0.4.0 | 10% | 9 | Every host started |

[scale.md](../docs/reference/scale.md) has run 10. Run 9 saved 1,272,093 of 1,285,715 frames, with a median of 153 ms and a maximum of 2,897,
and had 1,416 violations of the outcome and 1,390 of the balance. Its largest replica grew from 35.7 to 48.3 MB, and its largest sender from 3.7 to 4.7.

## What they found

- **Wrong guess: the load limit sheds frames that the leader could carry.** Without it, run 6 saved less. The leader's steps were CPU time, not waits.
- **The tracker.** In run 7, `record_pieces` had 37% of the leader's samples, and 70% of those were two loads that miss the cache. It now uses
  [a pool](leader-load.md#the-trackers-memory). Run 10 does not show a gain: the steal differed too much between runs, and the leader still shed frames in every half minute.
- **Lookup threads** [exhausted the task limit](name-resolution.md) in run 8.
- **The wide shape has no frame groups.** A group is at most 4% of a receiver's share of a minute, and that share is 20 frames. Each piece therefore is a packet and
  an acknowledgement, and took 85 to 105 us of the machines' time, against 15 to 18 in the fast shape. That is at least 51 cores at the full rate, through
  single-threaded tunnels. Each replica also sent 45 to 200 Mbit/s. The leader was not the limit in run 11: the busiest replica took 0.49 core, and no drop named it.
  We did not separate the cost of the packets from the steal.
- **The soak's drops** all came in intervals in which a sender host had 71 to 91% steal. That proves little, because the median interval had 76%.
- **Memory.** The receivers' no longer grows. The replicas' rose by 13 MB and the senders' by 1 MB. These are maxima over processes that met ever new overloads,
  so they may be peaks that the allocator keeps; we did not check.
- **The checker** was killed at 12 GB on run 10, and needed a larger machine.
