# A sender's cost per piece outside the transport

## Problem

256 senders at 11,245 Hz move 2.9 million pieces a second. On 32 cores, a sender may take 3 us per piece with the transfer and the kernel, so
the decisions, the status, the tables and the buffer should take under 1 us. They took 2.4 to 2.8 us. The profile had three tree nodes per piece
(`HistorySummary` twice, `BufferMonitor`), a hash table, a sorted deque, three decoded variants, a journal record, and a stored state for each release.

## Method

A cluster of 4 x 32 at that rate dropped 90% of its frames, because the machine had a load average of 150, so it measured the drop path.
`sender_benchmark` runs 32 senders with their real buffers and producers in turn on one thread, without sockets: 112 frames per batch, in groups
of 16, and a release 15 batches after the publication. Its figures ranged over a factor of two with the machine's load (AMD EPYC, shared).
Variants that ran at the same time on one CPU agreed within 1 to 3%, so each comparison below was made that way, three times.

## Roofline

A batch period evicts a sender's data from the core's caches. A piece has about 620 bytes of state in ten tables, and its publication, assignment,
save and release touch about 25 cache lines. At 10 to 15 ns for each overlapped miss, that is 250 to 400 ns. The buffer format adds ten short checksums of 4 ns.
The decisions need 8 bytes of digest per frame, and the status one size.

## Results

Alone on a CPU, a piece took 2,796 and 2,431 ns before, and 1,090 and 931 ns after. The producer takes 250 to 280 ns, as before.

| Variant, four at once on one CPU | ns per piece | Gain of the missing part |
|---|---|---|
| All changes | 1,488, 1,560, 1,677 | |
| Without `EventRange` | 2,011, 2,071, 2,244 | 530 ns; a frame has 19 bytes in a batch instead of 76 |
| With a stored state and a journal record for each piece | 1,689, 1,770, 1,974 | 240 ns |
| Before | 3,318, 3,387, 3,933 | The remainder, about 1,200 ns: `FrameMap`, `BufferMonitor`'s vector, and `fill_range` without an allocation, which were not timed apart |

| Later variant, on a quieter machine | ns per piece | Kept |
|---|---|---|
| A clock read for each piece in `PieceStore` | 1,172 to 1,201 | No |
| One for each observed `publish_count` | 1,144 to 1,164 | Yes |
| That, and prefetching the store's entries of the piece three publications later | 1,200 to 1,210 | No: a wrong guess, although those misses are a fifth of the profile |
| Both, and blocks of 32 in `FrameMap` | 1,115 to 1,129 | No: sparse ids take a block each, which is already 2 KB per piece with 16 |

The benchmark understates a real process. In one run of 4 x 32 at 11,245 Hz, with all 75 processes on four shared CPUs and no drop, a sender took 6.1 us per piece in
user space and 2.7 us in the kernel, with its transport. Four senders get a batch every 1 ms, not every 10 ms, so each wake-up served a tenth of the pieces.
The largest user symbols were those of `PieceStore`, with 2 us together. Its shared lines come from the producer's core, which the benchmark lacks, so repeat the prefetch there.

## Decisions

- The replica packs the ledger's per-frame events, and a sender visits them as the same events. So ranges need no rule of their own, and any split
  of a group is only a shorter range. The journal stores the packed bytes. Applying a range as a whole would save only the lookups in the outcome ranges, about 2% of the profile.
- A status has ranges with 6 bytes per further piece, which is no smaller than the varints were (6.5 against 6.3 bytes with low ids). The widths are fixed
  so that a follower forwards a byte string, and the leader reads it without a branch. That gain was not timed.
- Releases wait for the end of the batch, and follow one stored state and one journal record per range. A drop is journaled at once, because
  a restarted sender releases a dropped piece without reporting it again.
- The replica's backlog of 256 KiB was 0.3 s at this rate. It now covers a frame deadline.
- The default `max_piece_count` stays at 2.9 s of this rate: another value makes a sender replace its buffer, and `tfb config check` reports a shortage.

## Cache misses

After those changes, senders still took 3.8 to 4.5 us per piece in the full shape, and the benchmark said 1. It released pieces in the order of
publication, 15 batches later. Real workers release five frames at a time, up to 0.7 s later. With that order, two segments and 64 senders, it took 2.5 to 3.5 us.

The machine has no performance counters, so a loop over 1 GiB gave the costs:

| Load of one cache line, ns | 4 KiB pages | Huge pages |
|---|---|---|
| Random, and its address depends on the previous one | 470 | 263 |
| Random, independent | 27 | 14 |
| Sequential | 18 | 13 |

A piece's life touches about 35 lines, so the roofline is 0.7 us if no load waits for another. One dependent miss costs as much as 25 other lines.
So the plan to merge the four tables was aimed at the wrong quantity: it would have saved about five lines.

Each row lacks one change. All variants ran at once on one CPU, and three CPUs gave three results, in ns per piece:

| Variant | Sender | Gain of the missing part |
|---|---|---|
| All changes | 963, 991, 1,034 | |
| `FrameMap` as a tree of blocks, instead of pages of recycled blocks | 1,268, 1,328, 1,329 | 310 |
| The journal's summary updated for each batch, instead of each 48 KiB | 1,178, 1,220, 1,247 | 220 |
| No prefetch of a batch's pieces | 1,092, 1,126, 1,161 | 130 |
| Field checksums through the dispatcher | 983, 1,019, 1,051 | 20 |
| `BufferMonitor` with a binary search | 978, 1,002, 1,048 | 15; its vector is small enough to stay in the cache here |
| All changes, and a buffer on huge pages | 951, 1,008, 1,025 | None; not kept |
| All changes, and `glibc.malloc.hugetlb=1` | 980, 1,018, 1,034 | None; not kept |

| A second series | Sender | Producer |
|---|---|---|
| All changes | 867, 940, 964 | 324, 345, 345 |
| Descriptors from a stack, instead of `IndexAllocator` | 1,206, 1,332, 1,390 | 478, 513, 519 |
| Only `IndexAllocator` | 1,698, 1,897, 1,984 | 325, 344, 339 |
| Neither | 2,398, 2,664, 2,795 | 467, 501, 504 |

The stack reused a descriptor that was in the producer's cache, but shuffled the tables for the sender. Ascending indexes touch up to twice as many entries.
My first comparison of the two showed no difference, because both programs loaded the same `libtfb.so`.

On a quiet 32-core machine, the first 8 s of `fast.toml`, alternately, without the inlined checksums and the next section:

| Version | Saved | Senders' cores | Readouts' cores |
|---|---|---|---|
| Before | 50, 36, 28% | 13.0, 11.8, 10.9 | 4.9, 5.5, 5.5 |
| After | 47, 50, 58% | 9.2, 9.6, 9.7 | 4.0, 3.9, 3.9 |

Then 13 cores were idle, and the leader was the limit.

## Statuses with jitter

A range had consecutive ids. A jitter of 1 ms reorders eleven frames, so nearly every piece began a range, with its own allocation in the sender and in
up to two replicas. The benchmark publishes in order, and hid that. A successor now has a signed step of the id and of the age, in the same 6 bytes.
Sorting the ids would need no step, but the run's position needs the order of publication.

The first 14.5 s of `fast.toml`, with its leader kill, on the quiet machine. Each run offers 163,054 frames:

| Version | Saved | The virtual CPUs' wait for their host, s | Cores of senders | Readouts | Workers |
|---|---|---|---|---|---|
| With these statuses and the inlined checksums | 103,224; 147,924; 132,009 | 56; 14; 17 | 9.8; 10.7; 10.6 | 4.0; 3.9; 4.0 | 1.1; 1.4; 1.2 |
| Also the replicas' [view filter](view-filter.md), block cache and longer rounds | 147,327; all; 142,854 | 47; 1; 29 | 11.0; 10.4; 11.0 | 4.1; 3.6; 4.1 | 1.6; 1.5; 1.3 |

The complete run had a maximum latency of 186 ms. There a sender took 3.6 us per piece, of which 0.9 in the kernel, and the emulators 1.8.

## What did not help in the full shape

A sender's user time was 2.4 to 2.9 us per piece there, against 1.0 in the benchmark and about 0.4 for the transport. I guessed that TLB misses on a scattered
heap made the difference. Five variants took turns on the quiet machine, for 6.5 s each:

| Variant | Senders' cores | Readouts' cores |
|---|---|---|
| No change | 10.1, 9.5, 11.3; one collapse | 3.9, 3.6, 4.0 |
| `glibc.malloc.hugetlb=1` | 10.0, 9.3, 9.9 | 3.7, 3.5, 3.7 |
| Huge pages for buffers from 16 MiB, which added 1 to 2 s to the launch | 10.4, 9.8, 9.8 | 3.7, 3.6, 3.6 |
| The replicas' block cache in the senders, and one clock read for all of an emulator's releases | 9.9, 9.9; one collapse | 3.7, 3.5 |
| All of them | 9.9, 9.4, 11.3 | 3.7, 3.4, 4.2 |

No gain exceeds the noise, so none is kept, and the difference is unexplained. Cold instruction caches and branch predictors at each wake-up, and lines that
come from the producer's core, remain as suspects. The targets of 2 us in a sender and 1 us in the emulators are missed.

The two collapses saved 26 and 60%. Their virtual CPUs waited 20 and 61 s for the host, and neither run recovered within 4 s, although 8 to 12 cores were idle. The
receivers were busy and the workers nearly idle, so pieces were probably sent for attempts that did not complete. I did not trace that.

## Clients

`hold_rate.py` ran a readout of each interface at 11,245 Hz, three times for 10 s, on a busy machine, and every frame was saved. A piece took 3.0 to 3.5 us in C++ and C,
with the wake-up each millisecond, and 16.5 to 18.3 us in Python. That is a fifth of a core, so Python gets no batch calls, and `LoanAllocator` keeps its trees.
At 30,000 Hz all three readouts kept their pace, but the cluster saved only 57%.

## Not done

- `PieceTable::expire_pieces` visits every undecided piece each 20 ms once one has expired. With 256 starved senders on one machine that was a fifth of their time. It begins only after 1.85 s without an outcome.
- The emulators spend about 0.2 us per piece on log-normal sizes, and 0.1 us on the clock. Reading it once for many events would let a kill lose recorded outcomes.
