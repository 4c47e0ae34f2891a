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

A frame's removal searched two trees. It now follows the index and a stored iterator.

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
