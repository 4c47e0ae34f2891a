# Emulators and checker at 11 kHz

The fast shape has 2.9 million pieces a second, and 200 million in a run. The emulators' budget is 2.5 us per piece, and
the checker should need about a minute. All figures are from a machine with a load average above 100 on 32 cores, so they vary
by a factor of two.

## Readout

The roofline is about 0.4 us per piece: two log-normal draws, three clock reads, two checksums and about ten cache lines.

The first guess was that the random numbers and the wake-ups dominate. The profile says otherwise: `log`, `cos` and `exp` are
under 10%, and over half is in the producer's `DescriptorTable`, on loads that miss the cache. A descriptor and its linked
segments are last used at the publication, hundreds of milliseconds and many context switches before their events.

Cluster runs could not separate the variants, so a single thread drove 48 readouts and their `PieceStore`s in turn, with outcomes after
100 ms and releases at random within 200 to 600 ms. CPU time of the readouts, in us per piece, in three alternating runs:

| Variant, cumulative | Runs |
|---|---|
| Before | 3.01, 2.88, 1.91 |
| Read each result once instead of three times; prefetch the descriptor of one later event | 2.72, 3.00, 2.76 |
| Prefetch a window of descriptors, then their segments, and the next free entries | 1.93, 2.31, 1.37 |
| Poll before publishing, which reuses descriptors that are in the cache | 2.15, 0.80, 1.99 |
| Batches of 4 ms instead of 2 above 5 kHz | 1.23, 1.49, 1.64 |

The second row gained nothing, also in a cluster of 8 x 16 (1.6 to 1.9 us before, 1.6 to 1.8 after): only the first read misses. The
fourth row is within the noise. The last also halves the wake-ups, which this measurement omits, and adds up to 2 ms to a frame's latency.

A table of quantiles would make the draws cheaper, but would change the sizes of every seeded test for at most a tenth.

## Reconstruction

Its system calls are per frame: about 35 us, or 0.14 us per piece with 256 senders. A reduced shape overstates them. Verification now
walks the pieces in order and compares a tail without a copy; that gain was not measured by itself.

## Record

The sizes were never read, and the seed determines them, so a row has 19 bytes instead of 23. The rest is four times and three codes.
Two smaller formats were considered and not built:

- A log of ranges with one time each. At 11 kHz it needs 2 to 5 bytes per piece and 4 for the due time, but 48 at 357 Hz, where no two events share a time.
  Variable-length deltas would avoid that, and need a replay at each restart.
- 16-bit differences. They cover 65 ms at today's resolution, so they need either an escape column or a coarser check.

## Checker

Per piece, it ran `map` over arrays, kept every readout's time columns until the merge, and compressed five bytes with LZMA.
It now reduces one readout at a time with NumPy, keeps the byte columns compressed, skips the rows that already have a violation of P1, and uses
deflate for large summaries. The garbage collector is off during the check.

The input was a run of 2 x 64 with 787,136 frames, of which 251,131 were dropped, with its readout records repeated to 256 senders.
The old checker was not run on it.

| Step | CPU s |
|---|---|
| Readout records, 201 million pieces, in up to 16 processes | 22 |
| Ledger replay, 388 MB | 12 |
| Checks of pieces | 3 |
| All other checks and the reports | 30 |
| Writing the summary, after reading the records again | 3 |

The check took 74 s on four shared cores, with 2.1 GB in the main process and 0.6 GB in a worker. `tfb ledger export` took 9 s. What
remains is Python's cost per frame, in one process.
