# Credit in bytes

## Problem

Frame sizes follow the luminosity, and slots were fixed. In `variable_frames.toml`, whose sizes vary tenfold, a receiver has the memory of
12 mean frames. One run each on a real cluster, of 7,000 frames:

| Receiver | `no_credit` | `frame_too_large` |
|---|---|---|
| 4 slots of 3 mean frames | 762 | 33 |
| 5 slots of 2.4 | 718 | 74 |
| 6 slots of 2 | 681 | 146 |
| `buffer_bytes`, three runs | 0 | 0 |

The three runs were balanced within 0.7% on all 40 receivers, with a maximum latency of 142 to 188 ms. A slot mask of 64 bits also limited
a receiver to 64 frames, and workers and the receiver scanned every slot.

## Who places a frame

| Option | Why not, or why |
|---|---|
| The log counts bytes, and the receiver places | A byte count promises no contiguous range, so an assignment could fail after its commit. Not built. |
| The log alone places | A recovered log can lack a copy that a worker holds, and a restarted receiver can have an old buffer or another size. The model's `RECEIVER_TRUSTS_LISTED_EXTENT` and the planted `trust_the_listed_extent` deliver wrong bytes. |
| **The leader proposes an offset, the log checks it, and the receiver checks it again** | Chosen. The placement rule is no stored format. One mechanism, the unlisted extent, covers claims, held frames and resized buffers. |

We expected unlisted extents only after a forced recovery. With the receiver's check removed, about one seed in 75 of the ordinary fault
profiles overwrote a frame too. `FrameStore` has a third, independent table, and aborts on an overlap.

The offsets are in the piece tables, relative to the region. The slot header had no space left, and the table's checksum now covers the extent.

## Which extent

`extent_benchmark` at `cd23c798` has all placements; the next commit that touches it removes the losers. 40 receivers at 80% utilisation,
20 seeds of 20,000 frames, and no waiting. Each cell has the frames that found no space, and the bytes in use when a stall first refuses a
frame of at most the mean size (the median).

| Mean frames, workers, size and processing sigma | 12, 4, 0.55, 0.2 | 12, 4, 0.8, 1 | 6, 1, 0.55, 0.2 | 32, 16, 1, 1 |
|---|---|---|---|---|
| Byte count (a bound: it would move frames) | 0%, 98.4% | 0.029%, 98.8% | 0.023%, 96.4% | 0.011%, 99.8% |
| **Best fit** | 0%, 96.8% | 0.030%, 97.0% | 0.023%, 96.1% | 0.016%, 98.3% |
| First fit | 0%, 96.5% | 0.032%, 97.0% | 0.023%, 96.1% | 0.014%, 98.0% |
| Ring | 0%, 93.2% | 0.040%, 74.3% | 0.023%, 95.6% | 24%, 31.5% |
| Size classes of powers of two | 0.19%, 68.8% | 0.16%, 69.2% | 0.27%, 68.8% | 0.069%, 69.3% |
| The fixed slots with the fewest refusals | 1.1%, 32.3% | 3.8%, 29.3% | 0.27%, 16.1% | 12%, 32.6% |

A ring is as good only while releases are in order. First fit and best fit are equal within the noise, and both are within two points of
the bound. We had expected fragmentation to cost about 10%; small frames fill the gaps, because a frame may go to any receiver.

On a real cluster of that farm with 6 senders, one run each: a stall had 97.6% of the bytes in use at the first such refusal. With a size sigma of 0.8 at 81%
utilisation, all 15 frames between half a buffer and a whole one were saved, the slowest after 242 ms. The only drops were two frames above the buffer's size.

## Large frames

A frame without an extent reserves up to four, and waits. Reserving a whole receiver would cost it its turns. Reserving where the oldest
frames are would prefer a receiver with a hung worker, so the order is by the releases that are needed. A frame that would be refused takes a
reservation, so in a lasting overload large frames still lose more often.

The simulator found these errors, mostly in code that still counted slots:

- A failed attempt was revoked only once another receiver had a free extent, which a large frame never got without a reservation. Restricting
  that test to attempts that still advance was no fix: a slow link then held the frame until its deadline.
- A receiver that was drained for failing workers stayed drained, because the others had free slots but no bytes.
- Receivers with exhausted frames waited 30 s for each other's space, also where some lacked slots and another lacked bytes.
- In an overload, a retried frame returned to the failing receiver while larger new frames had the reservations. Retries now come first.
- After a restart with a smaller buffer, a receiver requested a refetch before it had an extent, and discarded the pieces.

Its P5 and P6 count a receiver with `buffer_bytes` as free only while it is empty, because the ledger has no extents. The cluster's checker has the exact rule.

## 4,096 slots

`slot_cycle`, CPU time per frame in µs, one run on a busy machine:

| Slots | Queued | Held | Worker | Receiver |
|---|---|---|---|---|
| 6 fixed (version 2) | 2 | 1 | 10.5 | 4.2 |
| 4,096 fixed | 2 | 1 | 9.4 | 3.8 |
| 4,096 with `buffer_bytes` | 2 | 1 | 10.2 | 4.2 |
| 4,096 fixed | 4,000 | 1 | 10.8 | 4.9 |
| 4,096 with `buffer_bytes` | 4,000 | 1 | 10.3 | 12.5 |
| 4,096 with `buffer_bytes` | 2 | 64 | 12.7 | 5.7 |
| 4,096 with `buffer_bytes` | 2 | 512 | 31.8 | 12.5 |

The slot count costs nothing, but frames in flight do. The kernel keeps a file's locks in a list, the overlap assertion reads every extent,
and a view lists every frame of its receiver. Buffers of up to 64 fixed slots stay at version 2, because the clients of 0.3.0 must keep working.

## The rules in release 0.4.0

### Credit

A receiver incarnation reports `credit_limit = highest assignment number seen + free slots`. An
assignment applies only if its number is the next one and within that limit, and if the receiver has
fewer frames than slots in the log. A lost, late or repeated report can only understate credit. A
revoked attempt keeps its slot until the receiver has discarded it. While that credit is on its way, a
refusal waits for up to a second `credit_wait`. It also waits, until `credit_wait` before the drop age, for a receiver
that has not reported to this replica yet and is not known to be down.

### Extents

On a receiver with `buffer_bytes`, an assignment or a move also names an *extent*: a range of the region, at a multiple of 64 bytes.

| Who | Rule |
|---|---|
| The log | It refuses an extent that overlaps another of that receiver. A frame keeps its extent until it leaves the receiver, also through a restart or a refetch. |
| The leader | It takes the start of the smallest free extent that fits. A receiver without one keeps its turn. |
| The receiver | It builds in the listed extent, once it has cancelled the attempts that the same view has ended. If a copy that the log lacks is there, or the frame has no extent, it takes one that no listed frame has, or waits. It reports such *unlisted* extents, which are no credit, and aborts before any overlap. |

A frame has no extent in the log if a claim has attached it after a recovery, or if its receiver has restarted with another `buffer_bytes`.

A frame that fits no free extent reserves one on each of up to four receivers, where the fewest releases will free it. It waits until
it needs its time for an attempt and a retry. Other frames avoid the reservations, but take one instead of being refused. At most 16
frames wait like this, and retries and larger frames displace others. Only the leader knows the reservations.
