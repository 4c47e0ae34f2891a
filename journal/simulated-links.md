# Finite links in the simulator

**Problem.** 100,000 seeds passed while the real system collapsed on links at 18% load. The simulator had 8 KB
pieces and no bandwidth, so a frame never spent more than milliseconds on the wire. Production moves 85,714 pieces
of 9 MB a second, which is 530 million packets: no packet-level model can run thousands of seeds of that.

## Options for the link

| Option | Verdict |
|---|---|
| Reserve each link first-in first-out for a whole piece | Not built. It is the cheapest, but a reservation cannot be cancelled, so revoked attempts would occupy an overloaded link for ever. A control message would also wait behind the whole backlog instead of one queue. |
| Drop a chunk that does not fit the queue, and resend it after a timeout | Not built. A 4 MiB queue at 100 Gb/s lasts 0.3 ms and a timeout 20 ms, so the link would idle where TCP keeps it full, and no policy could meet P9. |
| Max-min fair rates over whole paths | Not built. Every start or end of a flow can change every rate in the farm. |
| Processor sharing on each link by itself; a flow ends when all its links have served it | Chosen. It costs about one event per link and write, conserves work, and can suspend a flow. Its error: a fast link serves a flow earlier than the slow one on its path would allow. |

## Baseline: the attempt window, backlog pacer and return pacer

At `7c5e1b1`, one seed per case: 8 senders, 200 receivers, 100 Hz, frames of 2.16 GB. Pieces were not yet paced: all open
ones shared a link equally, which is harsher under overload than sending the oldest first. Links had no header bytes.
The packet-rate cases had ten packets per piece. Each cell is goodput / dropped frames / recovery time in seconds.

| Bottleneck | Fault | 0.5 | 0.7 | 0.85 | 0.95 | 1.25 | 1.5 | 2 |
|---|---|---|---|---|---|---|---|---|
| sender-link | none | 0% / 813 / 0.1 | 12% / 692 / 0.1 | 62% / 289 / 0.0 | 95% / 0 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 |
| sender-link | sender-pause | 0% / 813 / 0.1 | 10% / 709 / 0.0 | 36% / 479 / 0.0 | 85% / 77 / 0.0 | 100% / 0 / 1.3 | 100% / 0 / 0.5 | 100% / 0 / 0.1 |
| sender-link | sender-restart | 0% / 813 / 0.1 | 10% / 709 / 0.0 | 24% / 543 / 0.0 | 70% / 180 / 0.0 | 100% / 0 / 2.0 | 100% / 0 / 0.9 | 100% / 0 / 0.3 |
| sender-link | leader-kill | 0% / 813 / 0.1 | 12% / 692 / 0.1 | 63% / 285 / 0.0 | 95% / 0 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 |
| sender-uplink | none | 0% / 796 / 0.0 | 9% / 693 / 0.0 | 40% / 422 / 0.0 | 94% / 0 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 |
| sender-uplink | sender-pause | 0% / 796 / 0.0 | 9% / 694 / 0.0 | 56% / 350 / 0.0 | 92% / 12 / 0.0 | 100% / 0 / 0.8 | 100% / 0 / 0.3 | 100% / 0 / 0.0 |
| sender-uplink | sender-restart | 0% / 796 / 0.0 | 9% / 695 / 0.0 | 18% / 581 / 0.0 | 87% / 44 / 0.0 | 100% / 0 / 1.2 | 100% / 0 / 0.4 | 100% / 0 / 0.1 |
| sender-uplink | leader-kill | 0% / 796 / 0.0 | 9% / 694 / 0.0 | 40% / 419 / 0.0 | 94% / 0 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 |
| receiver-uplink | none | 104% / 3 / 0.0 | 101% / 8 / 0.0 | 99% / 11 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 |
| receiver-uplink | sender-pause | 112% / 3 / 0.0 | 107% / 14 / 0.0 | 105% / 18 / 0.0 | 105% / 6 / 0.0 | 104% / 0 / 0.5 | 103% / 0 / 0.2 | 100% / 0 / 0.0 |
| receiver-uplink | sender-restart | 112% / 3 / 0.0 | 107% / 16 / 0.0 | 104% / 25 / 0.0 | 103% / 22 / 0.0 | 104% / 0 / 0.7 | 103% / 0 / 0.2 | 100% / 0 / 0.0 |
| receiver-uplink | leader-kill | 105% / 3 / 0.0 | 100% / 17 / 0.0 | 99% / 10 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 |
| packet-rate | none | 0% / 832 / 0.0 | 0% / 832 / 0.0 | 37% / 511 / 0.1 | 43% / 506 / 0.0 | 84% / 14 / 0.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 |
| packet-rate | sender-pause | 0% / 832 / 0.0 | 0% / 832 / 0.0 | 40% / 526 / 0.3 | 49% / 485 / 0.0 | 61% / 199 / 5.5 | 100% / 0 / 2.0 | 100% / 0 / 0.3 |
| packet-rate | sender-restart | 0% / 1542 / 7.2 | 0% / 1229 / 4.0 | 5% / 974 / 2.5 | 7% / 846 / 1.6 | 62% / 201 / 5.7 | 96% / 36 / 4.2 | 100% / 1 / 1.2 |
| packet-rate | leader-kill | 0% / 1492 / 7.0 | 0% / 831 / 0.0 | 5% / 730 / 0.0 | 43% / 501 / 0.0 | 83% / 21 / 6.0 | 100% / 0 / 0.0 | 100% / 0 / 0.0 |

The model reproduces the collapse of real processes. With a sender link at 85% of its load it saves 53% of the frames,
against about 66% measured; at 70% it saves 8%, against about 10% measured at 60%. That policy failed 8 of 100 seeds of
`real-size`, and 11 of 12 of `overloaded`. Goodput exceeds 100% for a rack of receivers because other racks take its frames.

## Wrong guesses

- **A few large senders are not simply many small ones added up.** To keep the real wire time in a cheap seed, one sender
  carries up to 60 real pieces. With the production limit of 16 concurrent writes, such a sender could not fill its link:
  seeds 64, 75, 85 and 98 revoked 43 to 316 attempts each and dropped frames, with no fault to explain it. The limit now grows
  with the number of senders that one stands for, and all four passed.
- **Ten packets per piece at 100 Hz left too little for data.** A batch and a status every 10 ms are a fifth of that load, so
  at half the required packet rate at most 60% could be goodput. The sweep now uses 36 packets per piece, which is the packet
  rate of ten at the real 357 Hz.
- **The real queue size cannot be declared.** The production schedule would cut a 9 MB piece into about 70 writes for a 4 MiB
  queue. The simulator declares a queue that gives about one write per real piece.

## Cost

CPU time on a 32-core AMD EPYC virtual machine with a load average above 100, so these are upper bounds.

| Run | CPU time |
|---|---|
| One seed of `real-size`, mean of 200 | 0.5 s |
| One seed of `real-farm`, mean of 2 | 113 s |
| The real farm, 9 s of load | 53 s |
| The same at 536 Hz, 11 s of load | 75 s |
| 500 senders at 32 Tb/s, 12 s of load | 234 s, 1.4 GB |

The event queue takes 14 to 22% of the time, and no other function more than 5%. A timing wheel could win part of that; it was not tried.

## The model in release 0.4.0

```sh
build/bin/tfb-simulate --profile real-size --seed-count 10000 --jobs 32
build/bin/tfb-simulate --profile real-farm --seed-count 20 --jobs 20 --measure
build/bin/tfb-simulate farm --rate-hz 536 --faults rack-loss leader-kill       # 1.5 times the real rate.
build/bin/tfb-simulate farm --senders 500 --piece-bytes 22.4e6 --sender-gbit-s 200 \
  --receiver-gbit-s 200 --faults rack-loss leader-kill                         # 32 Tb/s.
build/bin/tfb-simulate farm --sender-load 0.93 --faults leader-kill
```

The profiles draw receiver links of 100, 50 or 25 Gb/s or a mix, with up to four receivers of one host or of several on one; sender
links at 27%, 55% or 80% load; and rack uplinks. The links are declared correctly, not at all, at half or at
four times their rate. `--trace faults` prints what a seed drew. `farm` runs any shape, by default the real
one; `farm --help` lists its options. `farm` and `--measure` print these figures for each seed:

| Figure | Meaning |
|---|---|
| `frames`, `dropped`, `attempts` | Counts of the whole run |
| `p50_ms`, `p99_ms`, `p999_ms`, `max_ms` | From a frame's first piece to its first outcome at a readout |
| `replica_messages_per_frame` | Sent and received by the busiest replica |
| `saved_fraction`, `goodput` | The saved rate over the offered one, and over what the bottleneck can carry, from 2 s after its start to its end |
| `recovery_s` | From the end of the last fault or overload to the last frame that is dropped, or has 1.5 times the highest earlier latency |

| Part | Model |
|---|---|
| Link | Each direction of a port or rack uplink has a byte rate, with 90 bytes of headers per 1,448. A host can have a packet rate for both directions together. Acknowledgements cost nothing. |
| Piece | Each write of the send scheduler is a fluid flow. Flows share a link equally, and the slowest link of the path sets their progress. They stop while either process is paused or the path is cut. |
| Queue | Each flow but one keeps up to 128 KiB in it. If that exceeds its size, flows lose packets, which starts grants and can cost a retransmission timeout of 20 ms. |
| Control message | It takes its time from the flows and waits for the queue. At a full queue, 2% cost a retransmission timeout. |
| Few senders | Each stands for several real ones, with the sum of their pieces and links, so a frame keeps its real wire time. |
| Not modelled | Congestion control, probes, and writes below about 1/240 of a frame. Scenarios cover incast at the level of packets. |
