# Paced 9 MB pieces

**Problem.** No scenario paced real pieces. Paced for a real farm, a piece has 132 chunks of 68 KB, and a sender took four times
its unpaced CPU. At 100 Gb/s, its p50 was 2.5 to 3.4 wire times. A receiver stopped near 190 Gb/s.

**Method.** One build with the variants behind environment variables, on a 32-core virtual machine that ran nothing else. Whole clusters
with every check on, three alternating runs of 3 s. All passed without a drop. In two of the three rounds at 100 and 200 Gb/s, the
host withheld 28 and 49 CPU-seconds of 410 to 440.

## The sender at 357 Hz

The roofline is the unpaced sender: 0.60 core, or 12.7 µs for the hash and `sendfile` of 68 KB. The required 1.7 times that leave 9 µs
for what a chunk costs by itself. The p50 was 212 to 214 ms and the p99 222 to 224 in all paced runs but one.

| Variant | Sender, cores | 128 receivers, cores | Kept |
|---|---|---|---|
| Unpaced | 0.60, 0.59, 0.61 | 1.07, 1.07, 1.11 | |
| Before: each chunk wakes a worker, which wakes the loop | 2.37, 2.23, 2.46 | 2.29, 2.17, 2.37 | |
| A: `SO_RCVLOWAT` covers 4 ms of the schedule | 2.01, 1.82, 2.10 | 1.58, 1.46, 1.67 | Yes |
| A, and the loop writes every chunk below 256 KiB | 1.23, 1.09, 1.23 | 1.51, 1.35, 1.59 | No |
| B: A, and the loop writes them while it is idle for an eighth of the time; workers take the rest in batches | 1.51, 1.44, 1.50 | 1.51, 1.50, 1.54 | Yes |
| B with the readout's checksum | 1.25, 0.99, 1.27 | 1.64, 1.49, 1.72 | Yes |
| C: B, and one copying `sendmsg` instead of a header and `sendfile` | 1.73, 1.62, 1.67 | 1.57, 1.48, 1.54 | No |
| C with chunks of 64 KB, which are one packet on loopback | 1.61, 1.52, 1.63 | 1.58, 1.51, 1.61 | Not built |
| C with the 89 µs of slack that a real link has, instead of 1.4 ms | 1.72, 1.65, 1.78; one p99 of 324 ms | 1.55, 1.49, 1.73 | |

**B is 2.5 times the unpaced CPU, so the target of 1.7 is missed.** The variant without a fallback has 2.0, but it needs more than the loop's one
core. Presumably it gains by falling behind until a write has four chunks, which would put four times the planned burst into a switch's queue.
An earlier prototype of it also had a p99 of 330 ms on a contended host. Batches alone gained nothing in one run of `transfer_benchmark`.

The low-water mark is a time, not the prototype's 256 KiB: a flow on a 25 Gb/s link needs 21 ms for those, so its piece would look overdue.
A connection that gets echo requests is not batched, because their wait would name the receiver.

A wrong guess: the copy (C) looked a fifth cheaper in `transfer_benchmark` on a busy machine, as the hash has just loaded the bytes.

## The latency at 100 Gb/s

The first guess was a saturated event loop. But `transfer_benchmark`, which has no scheduler, had a p50 of 46.3 ms for a wire time of 45.9.
The cause was the scheduler: 100 Gb/s are 1,300 frames a second, and from 1 kHz a turn covers a group. A receiver got three frames at once,
whose wire times follow each other. Large pieces share no packets, so their groups now have one frame per kHz, which is what the leader needs.

| Variant | p50, ms | p99 | Sender, cores |
|---|---|---|---|
| Before | 114, 113, 123 | 158, 158, 166 | 4.2, 4.0, 4.2 |
| Only that rule | 59, 63, 60 | 65, 77, 68 | 4.3, 4.0, 4.3 |
| That rule and C | 60, 60, 61 | 66, 71, 70 | 4.3, 4.1, 4.4 |

## One receiver

240 senders, 2 frames a second, a queue of 8 MiB. The wire time at 200 Gb/s is 92 ms.

| Variant | p50, ms | Senders, cores | Receiver | Kept |
|---|---|---|---|---|
| Before | 166, 182, 185 | 5.4, 5.4, 5.4 | 1.7, 1.6, 1.9 | |
| B | 163, 155, 174 | 4.8, 4.6, 5.0 | 1.8, 1.7, 2.0 | Yes |
| B and 16 threads | 134, 149, 163 | 4.6, 4.7, 5.1 | 2.2, 2.1, 2.4 | Yes: 8 per 100 Gb/s |
| That with C | 147, 172, 172 | 5.3, 5.0, 5.5 | 2.1, 2.1, 2.4 | No |
| That without the two `epoll_ctl` per job | 141, 160, 156 | 4.6, 4.7, 5.1 | 2.3, 2.2, 2.6 | No |
| B, 24 threads, 300 Gb/s | 128, 154, 158 | 4.4, 4.6, 5.0 | 2.5, 2.3, 3.0 | |

**The target of 1.3 wire times is missed.** A frame takes 3.4 core-seconds, two thirds of them in the 240 senders, their idle work included. That is
106 ms of all 32 cores, so one machine cannot show the receiver's own limit.

## Other paths of a 2.16 GB frame

`large_frame_benchmark` on a machine with a load above 100 and a shared disk, in ms. Only the replay's change exceeds that noise.

| Path | Before, two runs | After, one run | Change |
|---|---|---|---|
| A replayed frame | 698, 669 | 48 | `memcpy` on 8 threads instead of a byte loop; not measured separately |
| Loading the recording | 72, 80 | 80 | None |
| A monitor's first sample | 1,942, 2,098 | 1,535 | `memcpy`. The first sample also allocates its 2 GB |
| A refetch from a slot | 1,005, 1,261 | 1,578 | None: one connection, with a copy at each end |
| Writing a backup, with its sync | 4,293, 2,515 | 4,637 | None |
| A refetch from that backup, uncached | 2,841, 2,030 | 3,309 | None |

## The readout's checksum

| Choice | Rejected | Why |
|---|---|---|
| It is in the unused link of the piece's last segment entry | A new section | The buffer's format stays. The list's checksum covers it, so an older sender sees a damaged descriptor. |
| Only the first transfer trusts it | Always | The receiver's rejection closes the connection, and the piece is sent again. That read finds it corrupt, with no new message. |
| It is kept apart from the stored checksum | Storing it at once | A stored checksum means that the piece was sent, and 0 means none. |

## Against plain `sendfile`

On a quiet 32-core machine, in three alternating runs of 3 s at 16 x 40.

| Figure | Runs | Required |
|---|---|---|
| CPU per 9 MB piece over `sendfile`'s | 1.54, 1.92, 1.69 | 1.6, missed |
| The same with the readout's checksum | 1.26, 1.53, 1.50 | 1.3, missed |
| Rates at which tfb failed, Hz | 270, 229, 194 | |
| Rates at which `sendfile` failed, Hz | 300, 255, 216 | |

Neither's highest rate was found, so their ratio is unknown. On that machine, a replayed 2.16 GB frame took 66 to 138 ms, a monitor's first
sample 1.6 s, a backup 1.0 s, and refetches 0.7 to 1.4 s. `production.toml` was neither tuned nor measured.
