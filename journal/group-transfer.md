# Transferring a frame group

**Problem.** 256 x 256 at 11,245 Hz is 2.9 million pieces a second, with 3 µs of sender CPU and 1.7 µs of receiver CPU for
each. Turns of several frames ([multi-frame-turns.md](multi-frame-turns.md)) shared packets, but every piece still had its own
`sendmsg`, `recvmsg`, 40-byte header, window entry and schedule. On a declared link each frame had its own wire interval, so no two
pieces were due together, and each had its own packet and wake-up: 25 µs at the receiver.

## Roofline

One thread, 4,096 loopback connections in turn, groups of 32 pieces of 130 bytes. Three runs on a virtual machine with 32 AMD EPYC cores,
which compilers kept busy. That holds for every figure here, so compare only alternating runs.

| Per sender and group | µs | Per piece |
|---|---|---|
| `send`, with the delivery to the peer's socket | 5.7 to 7.3 | 0.20 |
| `SIOCOUTQ`, for the send window | 0.9 | 0.03 |
| Two `recv`: the header, then the pieces | 2.2 to 2.6 | 0.07 |
| `TCP_INFO`, and the acknowledgement | 5.6 to 6.9 | 0.19 |
| Copy and XXH3 from the cache, at each end | 0.6 | 0.02 |

That is 0.25 µs at the sender and 0.28 at the receiver, without wake-ups, cache misses on the payload, or a router. Groups of 16 double it.

## Design

`FrameGroup` is the unit of `SendScheduler`, `SendWindow` and `GrantScheduler`. Frames keep their `FrameAssembly`, so progress,
cancellation and checksums stay per frame.

| Choice | Rejected, without building it | Why |
|---|---|---|
| Both ends infer a group from consecutive attempts at one moment | A group id in decisions and views | A sender with an absent piece, or a receiver without a free slot, sees another group than the declared one anyway. So a chunk names its attempts, and only the schedule depends on the grouping. |
| A chunk has whole pieces | The group as one long piece, cut anywhere | That needs a resume offset and a buffer that outlives a chunk. The cost: a piece above the link's chunk size is not packed. |
| The sender copies into one buffer | An `iovec` per header and segment | A blocked write would pin the pieces, and the end of one attempt would close the connection. |
| The header has its own read | One read into a large buffer | About 0.02 µs per piece. An early chunk stays in the socket, and a large piece is never copied twice. |
| A grant releases a sender's whole part | Grants by offset in the group | The two ends may group differently, so an offset has no common meaning. A group is therefore at most one initial window per sender. |
| Packed pieces are overdue after the group's interval | At the sender's phase | The same reason. A cut path is noticed up to one wire time later. |

## What each change gained

`transfer_benchmark`, three alternating runs each, in µs per piece. Its senders are mostly idle, so their figures include timers that a sender at
11 kHz shares among a hundred times more pieces.

| Load | Before | Packing | Blocks, prefetches and wire bytes |
|---|---|---|---|
| 128 x 1, groups of 32: sender | 3.5 to 4.1 | 2.3 to 2.5 | |
| The same: receiver | 1.1 to 1.8 | 0.41 to 0.55 | |
| 12 x 256 at 11,245 Hz, groups of 32: sender | | 1.14 to 1.30 | 1.09 to 1.15 |
| 256 x 4, groups of 32: receiver | | 0.35 to 0.43 | 0.38 to 0.43 |
| 128 x 1 behind 32 Mbit/s and 192 KiB, groups of 16: receiver | 25 to 26 | 2.1 to 2.8 | 1.9 to 2.2 |
| The same: sender | 61 to 73 | 18 to 24 | 17 to 19 |
| The same: maximum latency, ms | 156 to 160 | 135 to 136 | 123 to 125 |
| The same: p50, ms | 85 to 88 | 132 to 133 | 119 to 120 |

- No packet was lost on the declared link. The p50 rose, because all frames of a group now end with the last.
- With that link undeclared, the first group overflows the queue, and grants follow: 2.4% of the packets of a 4 s run were lost, against 0.6% of
  several times as many before. The maximum fell from 178 to 116 ms.
- `frame_bytes` includes the padding, so pacing on it left the link idle for a tenth of the interval. The payload's size gained the 12 ms.
- A wrong guess: the hash lookups and serial cache misses were a tenth of the profile, but blocks of attempts and prefetches gained about 5% at the
  sender, which is near the noise, and nothing measurable at a receiver without a declared link. The two were not measured separately.

Single frames are unchanged, in three alternating runs: 4 x 4 with 9 MB pieces took 1.3 to 1.5 ms per piece at each end before and after, and
240 x 1 with 4 KiB pieces behind 45 Mbit/s had a p50 of 194 to 195 ms before, and 194 to 196 after.

## With the scheduler

Every cluster run at 5.6 kHz or more dropped most frames, also without links and before this change: the readouts were 70 to 160 ms late for lack
of CPU. So these figures are from `tfb-simulate farm --slots 64 --piece-bytes 200 --utilisation 0.79 --queue-kib 192`, one seed each, with 88 frames a second
per receiver, and links at about 65% load.

| Senders x receivers, receiver's link | Result |
|---|---|
| 128 x 64, 32 Mbit/s | Groups of 30, no drop, maximum 320 ms |
| 128 x 24, 32 Mbit/s, with a leader kill, a rack loss or a sender pause | No drop; maximum 295, 287 and 1,008 ms |
| 32 x 32, 8 Mbit/s | No drop, but 5% of the attempts were revoked; maximum 1,155 ms |
| 8 x 32, 2 Mbit/s | Most frames dropped. None with 32 Mbit/s |

The slow links probably fail on control traffic, which does not shrink with the number of senders: a receiver got 70 views a second from each replica.
A group that is cut into several chunks ends in several steps, each with a report and a view, and its interval leaves no room for them.

The first guess was the simulator, which charged a packet's headers for every packed piece. That was an error, but its fix did not save these runs.

## What remains

Half of the time is in the kernel, mostly wake-ups and the write itself, so the size of a group matters more than anything per piece.
With declared links and groups of 16, a sender of 8 x 128 took 5.8 µs per piece, a sixth of it in the benchmark's own list.
