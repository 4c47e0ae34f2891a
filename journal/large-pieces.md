# Moving 9 MB pieces

## Problem

A sender must hold 4.8 GB/s, and a receiver should build 2.16 GB in 173 ms. One thread that
checksums and sends reached 3.0 to 3.3 GB/s.

## How bytes enter the socket

`transfer_roofline`: 1 GiB from one tmpfs file to another over one loopback connection, with a
checksum on both sides. CPU ms per GB, range of three runs on a busy machine.

| Method | Sender | Receiver | With huge pages: sender | Receiver |
|---|---|---|---|---|
| `send` | 204-277 | 127-129 | 181-237 | 93-132 |
| `send`; the receiver checksums after the last byte | 266-286 | 130-183 | 207-301 | 140-161 |
| `sendfile` | 328-366 | 165-194 | 148-206 | 173-239 |
| `MSG_ZEROCOPY` | 321-477 | 152-188 | 299-339 | 164-338 |
| io_uring `send` | 174-286 | 91-136 | 204-226 | 100-145 |

- **`sendfile` was the first implementation** (840f5e3, removed in fe534ed), and the expected winner.
  It looks up and references every 4 KiB page, while the copy reads bytes that the checksum has just
  brought into cache. In `transfer_benchmark` at 4.8 GB/s, a piece cost the sender 3.3-3.7 ms with it
  and 3.0-3.1 ms without. It also needed a timer that held an ended piece until its last byte was
  acknowledged. It wins only for the sender and only with huge pages, which tmpfs does not use by
  default.
- **`MSG_ZEROCOPY`** pins pages and then copies anyway on loopback. A network card may change this
  result and that of `sendfile`; none was available.
- **io_uring** saves system calls, and there is only one per 256 KiB to 1 MiB. No gain.
- **Huge pages** (`mount -t tmpfs -o huge=always`) saved about a tenth, within the noise. They are a
  mount option and need no code.
- **Checksumming in cache** runs at 65 GB/s against 23 GB/s from memory, which saves the receiver
  about 28 ms per GB. The checksum travels in the last chunk's header, so the sender does not have to
  read the whole piece before its first byte leaves.

## Threads

Considered: one event loop per thread with a share of the connections. It needs locks around slots,
grants and cancellation. Chosen instead: all state stays on the event loop, and a worker borrows one
connection's reader or writer for up to 4 MiB (receiver) or 16 MiB (sender). Cancelling waits for
that one job. Threads start on demand, so no size has to be configured.

| Change | Before | After |
|---|---|---|
| Sender threads: none to 8 | 3.0-3.3 GB/s | 19.9 GB/s held |
| Turn of 16 MiB instead of 4 MiB, 4 threads, busy machine, 10 GB/s offered | 5.8, 9.2 GB/s | 7.0, 10.0 GB/s |
| Then 8 threads instead of 4 | 7.0, 10.0 GB/s | 8.1, 10.0 GB/s |
| Receiver threads: 4 to 8, p50 of a 2.16 GB frame | 106-111 ms | 83-85 ms |
| Receiver threads: 8 to 16 | 83-85 ms | 95-99 ms |
| `SO_RCVLOWAT` of up to 1 MiB, receiver CPU per piece | 2.17-2.32 ms | 1.71-1.88 ms |

`real_size_sender.toml` first failed with half of its frames dropped, at 4 threads and 4 MiB turns:
other processes occupied every core, so each hand-over to a worker waited for a time slice.

## Congestion control

Sender CPU per 9 MB piece: Reno 2.81-2.97 ms, CUBIC 2.95-3.12 ms, BBR 3.60-3.75 ms. With 4 KiB
pieces the three were equal within the noise (43-53 us). Reno is also the only one that every user
may select.

## A farm on one machine: `sendfile` after all

One connection hides what matters with 16 x 40: memory bandwidth. The copy also fills pages that this kernel zeroes first.
CPU of the whole machine per 9 MB piece, in runs of 5 s. Each row's runs are from one machine, and rows do not compare.

| Change | Without, ms | With, ms | Kept |
|---|---|---|---|
| `sendfile`, on 4 KiB pages, 100 Hz | 14.9 | 8.3, 7.8 | Yes |
| The checksum prefetches 3 KiB ahead instead of 512 B, 120 Hz | 13.7, 13.3, 14.1 | 12.1, 11.5, 11.1 | Yes |
| Chunks of 4 MiB | The same | 13.0, 13.9, 13.8 | No |
| Chunks of 256 KiB | The same | 13.7, 13.8, 13.6 | No |
| A receiver's worker waits 1 ms for more input instead of returning to the loop | The same | 12.7, 14.1, 14.0 | No |
| No receiver threads | The same | 14.3, 14.6, 14.9, with drops | No |
| No threads at all | The same | 14.8, 14.8, 14.7 | No |
| Reads of 64 KiB instead of 256 KiB | The same | 11.8, 12.1, 10.8 | No: see the next row |
| That again, with the prefetch, on a host that took CPU | 7.8, 6.8 | 10.0, 7.9 | No |
| Also prefetching the slot | The same | 7.7, 10.4 | No |
| Instead, small socket buffers and chunks, to stay in cache | The same | 10.6, 8.8 | No |

Buffers now get huge pages from 64 MiB, which includes this benchmark's senders; that was not measured alone.
Hand-overs between threads, the first suspect, are about a tenth of a profile, and removing them gained nothing.

All together, 13.8, 13.7 and 15.8 ms became 6.7, 7.0 and 7.2, which is 0.62 of ZeroMQ's median. The rate is 1.6 times ZeroMQ's, and the target
was 2. Of the four passes over each byte, the sender's checksum and the worker's check do not exist in that baseline.
Only a checksum from the readout's hardware would remove one.

No timer holds an ended piece this time. A transfer ends only with its attempt, whose bytes no longer count.
