# Incast: grants against offsets

## Problem

240 senders answer one assignment at the same moment. Behind a 48 Mbit/s link with a queue of
192 KiB, a third of a 1 MB frame's packets were dropped.

## Options

- **None.** Every piece is written at once.
- **Offsets.** The receiver declares its link rate in the greeting. Each sender delays its piece by
  `rank / sender_count * frame_bytes / rate`, and queues a second frame behind the first. It cannot
  know the other pieces' sizes, so it assumes equal ones.
- **Grants.** A frame above the burst limit is announced, and the receiver keeps one window of
  granted bytes in flight. Without a declared link, the limits come from loss reports.

Commit 3df689d has all three (`transfer_benchmark --pacing`), and 3177077 removes offsets.

## Comparison

`run_on_link.sh 48 192 transfer_benchmark`, at commit df31daa: 240 pieces of 4 KiB, 8 frames from
cold connections, three alternating runs. A frame's wire time is 172 ms. Each cell has the share of
packets dropped, then the range of the runs' maximum latency in ms. The machine also ran compilers
and clusters; runs marked * coincided with a load average above 150.

| Case | None | Offsets | Grants |
|---|---|---|---|
| Even pieces | 33-34%; 222-256 | 0; 178-190 | 0; 180-185 |
| Uneven (sigma 2) | 17-18%; 283-284 | 0-0.05%; 322-323 | 0; 287 |
| Two frames at one receiver | 37-38%; 365-423 | 2.4-2.5%; 465-499 | 0; 357-359 |
| Backlog: four frames, half of the senders paused for 60 ms | 41-42%; 754-819 | 8-9%; 1,377-1,459 | 0-0.03%; 737, 738, 4,980* |
| Eight senders paused for 60 ms | 29-34%; 257, 273, 481* | 0-0.1%; 177, 178, 398* | 0; 182, 1,210*, 1,248* |
| Link at half the declared rate | 33-34%; 465-551 | 19-20%; 461-566 | 0; 455, 455, 1,514* |
| No rate declared | 29-33%; 241, 250, 378* | 29-34%; 239-271 | 7-9%, from the first frame; 204, 205, 896* |

CPU per piece on an unlimited link (240 x 50 on loopback, sender + receiver, us):

| None | Grants, by default | Offsets, 25 Gb/s declared | Grants, forced by a declared queue of 512 KiB |
|---|---|---|---|
| 48-53 | 50-54 | 72-75 | 101-121 |

## Choice

Grants, with a burst limit below which nothing is paced. They are the only option that lost no
packets with two frames, a slow link or a backlog, and the only one that works with no rate.

They have two costs. A granted piece takes a second wake-up of its sender, which doubles its CPU
time; the burst limit avoids that where no queue needs it. And a closed loop needs CPU in time: on a
starved machine the link idles, as the starred runs show, while offsets and no pacing suffer less.

## Each setting by itself

| Setting | Tried | Result |
|---|---|---|
| Window, as time at the link rate | 2, 4, 8, 16 ms | Slowest of six frames: 178, 179, 181-184, 224 ms. At 16 ms the first frame is slow, probably from tail loss probes of connections that know only an empty queue's round trip. 8 ms tolerates the slowest wake-ups. |
| Burst limit without a declared link | 2 MiB, 8 MiB | 240 pieces of 16 KiB: p50 8.1 ms and 148 us per piece with grants, 2.9 ms and 88 us without. Initial windows bound the burst at 3.5 MB anyway. |
| Learning from loss | rate only; rate and burst limit | At 1 Gb/s the rate alone allows 2 MB bursts into a 256 KiB queue. With both, 22 frames of 3.8 MB lost 1.6-2.3% of packets instead of 16%. |

## Wrong guesses

- Unpaced TCP was expected to be several times slower than the wire. With a 20 ms retransmission
  timeout and probes, its median equals the wire time: it wastes a third of the packets, which hurts
  other traffic in a real switch, and its tail is 1.3 to 1.5 times the wire time.
- The first test link had its queue in the senders' own namespace. TCP then learns of each drop at
  once and suppresses spurious retransmissions, so a 16 ms window looked harmless and the loss
  reports missed some runs. The queue now sits in a router namespace.
- Inferring a slow link from slow frames alone was rejected on paper: an overloaded machine would
  switch to grants, which cost more CPU. Only retransmissions that the senders confirm count.

**Size sweep.** The first sweep ran on four contended cores at the lowest priority, where one of two 9 MB
runs fell behind and dropped 14 of 80 frames. With the whole machine it has no such step.

Grants later became the [fallback of a schedule](pacing.md), and announcements were removed.
