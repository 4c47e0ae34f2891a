# The leader's cost for the statuses

## The problem

Every piece appears in a status, and the leader pays for it whether or not its frame is saved. The plan was to merge the statuses where they
arrive, so that the leader works per frame. This is the profile of its thread with 128 x 128 at 11,245 Hz on links of 32 Mbit/s, where it took 0.64 core and
waited 0.16 for a CPU. All figures here are from a 32-core Xeon virtual machine whose idle CPUs ran compilers, unless they say otherwise.

| Work | Share |
|---|---|
| Adding pieces to their frames | 9% |
| The rest of a status: decoding, health, queues | 1% |
| The receivers' progress reports | 15% |
| Trees, other work on attempts, and allocation | 28% |
| Kernel | 15% |
| Transitions, views, the log and the rest | 32% |

So my first guess was wrong: **no merging can gain more than 1.1 times here**, and about 1.2 with 256 senders. The limit is the addition of 6 bytes for each of 1.44 million
pieces a second, or 0.005 core. The leader spent 38 ns on a piece, or 0.055 core.

`perf report --tid` merges the threads of one symbol before it filters them, and gave me wrong shares at first. These are from `perf script`.

## Options

A benchmark has 256 senders, statuses of 225 pieces with a jitter of 1 ms, and evicts 4 MiB of the cache after each 16 statuses.

| Option | ns per piece | Result |
|---|---|---|
| Before | 40 to 41 | |
| Slices of 64 pieces: first all lookups, then the additions | 34 | Kept |
| That, and a visitor instead of an iterator over the ranges | 19.5 to 19.9 | Kept |
| Columns of 16 frames, with SSE2 and statuses that the senders have sorted | 2.8 to 3.3 | A prototype of the inner loop only, with sums of 32 bits |
| Followers merge their senders' statuses per frame | | Not built |

I had blamed cache misses, as had [leader-load.md](leader-load.md#the-trackers-memory). But the benchmark took 37 ns without any eviction. Half of that was in the iterator,
which kept its piece in memory. The rest is probably loads that wait for the address of an earlier store: moving the lookups away from the stores
gained 6 ns with more instructions.

In the real runs, the pieces fell from 9.3 to 4.5% of the leader's samples, so **this change gains 1.05 times by itself**. Columns would gain another 1.04. They need another
wire format, an order of the ids that the run's position does not have, a proxy for each reader of a frame, and about 1 KB for each stray id.

Followers could take two thirds of the remaining 4.5%, and half of it while a replica is down, which is when the leader is busiest. A merged sum
cannot be split when one of its senders turns out to be a repeat, superseded or excluded. So the followers would still forward the
pieces, and the leader would have two paths.

A frame's removal searched two trees. It now follows the index and a stored iterator. With that, and on a quieter machine, a piece took 11 to 15 ns
instead of 30 to 34, and a removal 200 to 275 ns instead of 305 to 375.

## Repeats after a failover

Senders repeat about 3,000 undecided pieces each, which costs a new leader under 10 ms at 20 ns. The frames of a leader kill were assigned after
106 to 126 ms, of which the election is most. Omitting the pieces with an open attempt would save that work, but their ages are how a new leader learns the
frames' deadlines. So statuses are still not acknowledged.

## What did limit the leader

[Its limiter](load-limiter.md) oscillated, and [its followers](bugs/late-leader-gets-reports-three-times.md) added to its load once it was behind.
A frame also appears in 17 slot reports: 9 while it is built, 3 until a view shows its save, and 5 until one shows its release.

## The latency on limited links

| Phase, ms | Median | Slowest frame | With short retry groups |
|---|---|---|---|
| First piece to the assignment | 25 | 15 | 24 |
| Until the attempt of a receiver that paused at its end is replaced | | 349 | 337 |
| Assignment to the save | 249 | 228 | 95 |
| Save to the readout | 15 | 5 | 12 |
| Total | 290 | 598 | 468 |

The median is the wire time of a group of 32 frames. Half of that would double the senders' writes and the leader's reports, so it stays. The slowest frame
paid it twice. A group of retries now has a quarter of the wire time, so the frames of a failed group go to four receivers. Saves refill the budget of retries
at a quarter of their rate, which bounds the cost at twice the groups. While attempts queue, retries keep whole groups.

## Runs

*Before* is 180ce726. *Alone* has this work and the limiter, and *all* also the other changes to the leader and the transport of that hour. These are single runs,
and the other load varied so much that only large differences count. Runs under 70 s have the same faults, earlier.

| Shape, duration | Version | Saved | p50 / maximum, ms | Leader: cores, waits |
|---|---|---|---|---|
| 128 x 128 on links, 16 s | Before | All | 290 / 598 | 0.64, 0.16 |
| | The first limiter | 85% | 475 / 1,262 | 0.75, 0.12 |
| | The final limiter and the tracker, without the fix of the forwarding | 94% | 554 / 1,412 | 0.80, 0.20 |
| | Alone | All | 305 / 468 | 0.69, 0.16 |
| The same, 70 s | All | All | 253 / 395 | 0.47, 0.11 |
| | Before | 74% | 706 / 2,029 | 0.56, 0.33 |
| | All; the checker was stopped for time | All | The latest save at 413 | 0.44, 0.16 |
| The same on 12 CPUs, 9 s, one leader kill | Before; all | All; all | 291 / 512; 259 / 325 | |
| 256 x 256, 16 s | All | 54% | 1,293 / 3,759 | 0.50, 0.50 |
| | Before; all | All; all | 48 / 171; 45 / 138 | 0.46, 0.23; 0.40, 0.06 |
| 24 x 600 at 45 kHz, 12 s | Before; alone | 46%; 52% | Alone: 293 / 1,057 | 0.78, 0.12; 0.83, 0.13 |

No run of 70 s had an election without a fault.

## What stands in the way

- **A starved machine.** In the failed run of 256 x 256, all three replicas waited for a CPU half of their time. Outcomes came after 2 s, and half of the drops had
  a wrong attribution. No earlier version was run under that load. A leader with under 0.6 core holds no frames, since its statuses would cost the same.
- **The reports.** Progress reports take three times what the pieces still take. One entry for a whole group would remove most of that.
