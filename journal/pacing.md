# Pacing by schedule, with grants as the fallback

## Problem

[Announcements and grants](incast.md) cost about 12 TCP segments per 4 KiB piece and 19 cores in `production.toml`.

## Options

Offsets had lost the first comparison because they need the other pieces' sizes. They do not if every sender spreads
its piece over the frame's whole wire time: the rates then add up by themselves. A small piece is one chunk, and
the same rule gives it an offset. Whole 9 MB pieces at exact offsets were rejected on paper: a timing error of 1 ms is
12 MB in the queue at 100 Gb/s, and the sizes would have to pass through the log.

12 s of `production.toml` without faults, one run per row, all on one quiet machine. The variants were one-line
changes to `793d431`, which has both mechanisms. No row lost a frame or a measurable share of packets.

| Variant | p50, p99 in ms | Segments per piece | Senders + receivers, cores |
|---|---|---|---|
| Always grants, without announcements (`remaining_hold_count_` starts high) | 241, 365 | 8.8 | 11.9 + 7.2 |
| Schedule; chunks that are due within 8 ms share a wake-up (kept; the host took CPU from this run) | 216, 249 | 7.7 | 10.6 + 3.5 |
| Within 4 ms | 213, 241 | 7.6 | 9.8 + 2.7 |
| 8 ms, also at the decision stream's wake-ups | 213, 243 | 7.5 | 9.3 + 2.8 |

On another machine:

| Variant | p50, p99 in ms | Segments per piece | Cores |
|---|---|---|---|
| Schedule | 222, 264 | 7.6 | 11.0 + 3.7 |
| `TCP_QUICKACK` off after each piece | 230, 277 | 6.8 | 11.1 + 4.0 |
| The pending acknowledgement is sent first (kept) | 218, 249 | 6.7 | 10.2 + 3.8 |
| `TCP_QUICKACK` off, and no wake-up but the decision stream's (12 ms) | 213, 242 | 6.8 | 9.3 + 3.1 |

The host took CPU from the first three of these, so the last one's gain is not established. It was not kept, because all senders
then write at the same moment. With the faults, three runs without the acknowledgement change took 12.3 to 13.5 cores at
7.8 segments, with maxima of 471 to 521 ms. One with it took 13.6 at 6.3, with a maximum of 568 ms. **Fewer segments cost the receivers
about one core**, presumably because they now send the last acknowledgement themselves.

## Wrong guesses

- **Wake-ups were expected to dominate.** The rows above differ no more than two runs do.
- **A link that is paced full is unstable.** `slow_links.toml` lost 0.46% of its packets and 4 frames in 10 s. In a smaller copy, on a busy
  machine, the kernel sent a tail loss probe for 45% of the pieces. It does so after 4 to 8 ms of queue, and the copy lengthens the queue. It waits
  200 ms if only one packet is in flight, so a link that queues few packets now gets single ones: no loss in those 10 s,
  and the p99 fell from 1,303 to 941 ms.
- The first chunk size, half the queue over the square root of the sender count, just overflowed a 4 MiB queue in a unit test at real sizes.
- The acknowledgement change was at first skipped for pieces below `tcpi_advmss`. That is the return path's value, so it never applied.

## What remains

An open loop cannot protect the first frame on a link that is undeclared, shared or slower than declared. The first 20 s of
`mixed_links.toml` lost 3.7% of their packets, and no frame. Starting every receiver under grants would avoid that, and give
the first 4 s of every correctly declared farm the first row above; it was not tried.
