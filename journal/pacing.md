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

## The rules in release 0.4.0

### Pacing

Declare each receiver's link with `link_mbit_s` and `link_queue_kib` (configuration.md).
The receiver tells every sender when it connects.

**By schedule.** Each sender spreads its piece evenly over the time that the whole frame needs on that link.
The senders' rates then add up to the link's, whatever the sizes of their pieces, and the receiver sends no
message. Chunks are small enough that their coincidences fit in the queue. Each sender starts at another
phase, which rotates with the frame id. A receiver's frames follow each other in the order of assignment.

**In groups.** Small frames of consecutive attempts that a receiver gets together are paced and granted as one frame, up to 64
frames and a mean of 14 KiB per sender. A sender writes its pieces of a group with one call. It splits the write around a piece that is
absent, or larger than a chunk, so that piece delays no other frame. Packed pieces are overdue only after the group's wire time.

**By grants.** If more than an eighth of a frame's pieces lose packets, the receiver takes over: senders wait
for its grants, which keep 8 ms of the measured rate in flight, or half of the queue if that is less, plus the path's round trip. It returns
to the schedule after 4 frames that would have fitted in the queue, and after four times as many with each relapse.
Delay and reordering never start grants: after a gap, the receiver asks the sender, and counts only a retransmission that was no duplicate.

| The receiver's link | Result |
|---|---|
| Is as declared | A frame takes its wire time. |
| Is undeclared | Pieces are sent at once. If the queue cannot hold them, the first frame loses packets, and grants follow. |
| Is slower than declared, or shared | The first frame that overflows the queue loses packets, and grants follow. |
| Is faster than declared | A frame takes the wire time of the declared rate. If that exceeds 0.5 s, the first frame is sent under grants to measure the link, and grants stay on if it is faster. |

**At the sender,** bytes that are due leave oldest frame first. About 40 ms of the acknowledged rate may be
unacknowledged, plus twice each path's round trip. The rest waits in the sender's buffer. While the host's own link is busy, the 8 oldest pieces share that window. A dead receiver
does not count against that window, nor does a connection that TCP holds back for its receiver or a remote link
while there is no long queue. Without grants, one connection has at most 28 ms of its receiver's declared rate
unacknowledged, plus its round trip.

**A path's round trip** is that of its fastest handshake, and every timeout below is longer by it. A sender raises it when a later write
to another receiver is acknowledged first, and a receiver when two grants in a row are answered late. A loss undoes both.

### Copies and threads

Segments of 256 KiB or more go from the sender's buffer file to the socket with `sendfile`, without a copy. The kernel
copies smaller ones, and everything from the socket into the slot. Packed pieces pass through a temporary buffer at each end. Both sides compute XXH3-64, with AVX-512 or
AVX2 if the CPU has it, unless the sender has the readout's checksum. A socket may refer to a piece's pages after its attempt has ended; the receiver discards those bytes.

Pieces below 256 KiB are moved on the event loop, and while many are on their way, the receiver polls instead of
waking for each. Larger ones go to worker threads, which start on demand, up to `io_thread_count`.
A receiver with only one sender uses none. A sender's event loop writes paced chunks below 256 KiB itself while it is idle for an eighth
of the time, and otherwise gives them to the threads in batches. A receiver reads 4 ms of a large piece's schedule at a time.
