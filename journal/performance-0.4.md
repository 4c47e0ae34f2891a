# The runs behind the figures of release 0.4.0

All ran on otherwise idle virtual machines with 32 AMD EPYC cores and Linux 6.18. *Wait* is the sum of the seconds in which their virtual CPUs waited
for the host during a run. The manual of `7b73894` has the earlier figures, among them those that were not measured again.

The first run on a fresh machine waited 52 to 116 s in three of four cases, probably for the host's page faults. Later series first touched 96 GiB. That removed the pattern, but not the other tenants.

## `production`, alternately with 0.3.0

The final source, in the order of the runs. Each saved all 32,143 frames without a violation.

| Release | Wait, s | p50, p99, p99.9, maximum in ms | Senders + receivers, cores | Busiest replica | Slowest frame |
|---|---|---|---|---|---|
| 0.3.0 | 44 | 232, 303, 352, 470 | 10.7 + 4.1 | 0.44 | One attempt, on a restarted receiver |
| 0.4.0 | 6 | 224, 269, 331, 488 | 9.4 + 3.8 | 0.41 | A retry at 2.5 s, without a fault; not explained |
| 0.3.0 | 192 | 246, 397, 492, 585 | 11.2 + 4.5 | 0.47 | One attempt, on a restarted receiver |
| 0.4.0 | 221 | 250, 657, 798, 907 | 11.0 + 4.8 | 0.49 | One attempt, during the restart |
| 0.3.0 | 2 | 225, 268, 315, 462 | 9.6 + 3.6 | 0.40 | A retry after a kill |
| 0.4.0 | 1 | 223, 263, 310, 429 | 8.6 + 3.5 | 0.39 | A retry after an isolation |

Only the last pair is a fair comparison; its CPU ratio is 0.92. On the busy host, 0.4.0 was much slower than 0.3.0, and it was so in the one
[earlier such pair](returning-receivers.md#two-frames-on-one-link) too, where only 0.4.0 dropped frames. It also had the longer wait both times, so whether it is more sensitive is open.

## Faults on unlimited links

The final source. Every frame was saved without a violation. 0.3.0 was not run beside them; [revocation.md](revocation.md#full-length-runs-against-030) has an earlier comparison.

| Scenario | Wait, s | p50, p99, p99.9, maximum in ms | Senders + receivers, cores | Busiest replica |
|---|---|---|---|---|
| `crashes` | 2 | 28, 40, 58, 83 | 4.0 + 1.2 | 0.45 |
| | 5 | 28, 41, 64, 78 | 4.3 + 1.2 | 0.47 |
| | 4 | 28, 40, 58, 81 | 4.1 + 1.2 | 0.46 |
| `silent_faults` | 87 | 28, 43, 79, 122 | 4.6 + 1.3 | 0.56 |
| | 6 | 28, 42, 70, 230 | 4.1 + 1.2 | 0.51 |
| | 2 | 28, 42, 72, 115 | 4.0 + 1.1 | 0.49 |

The frame of 230 ms was tried on the receivers 918, 928 and 905 in turn, before another saved it. A retry takes the earliest turns, and those of revoked attempts are among them.

## 11,245 Hz

Both shapes have 64 slots per receiver, `frame_size_sigma = 0.15` and `piece_size_sigma = 0.3`, and run for 70 s. The leader is killed at 20 s; 5% of the receivers are killed at 35 s,
and another 5% paused at 50 s, each for 5 s.

- **Unlimited:** 16 senders of 512 bytes and 240 of 100; 192 receivers that need 20 ms for a frame, and 64 that need 15 ms.
- **Links:** 128 senders of 200 bytes, and 128 receivers that need 9 ms, all on 32 Mbit/s with queues of 192 KiB.

| Shape | Wait, s | Saved of 787,136 | p50, p99, p99.9, maximum in ms | Senders + receivers, cores | Busiest replica | Elections without a fault |
|---|---|---|---|---|---|---|
| Unlimited | 2 | All | 67, 108, 128, 150 | 9.5 + 2.4 | 0.61 | 0 |
| | 1 | All | 65, 104, 125, 245 | 9.4 + 2.3 | 0.59 | 0 |
| | 2 | All | 67, 109, 129, 155 | 9.6 + 2.4 | 0.61 | 0 |
| Links | 1 | All | 302, 584, 621, 658 | 8.4 + 3.9 | 0.61 | 1 |
| **Failed** | 71 | 612,116 | 703, 1,393, 1,672, 1,737 | 9.1 + 4.9 | 0.66 | 5 |
| | 1 | All | 296, 403, 428, 540 | 7.8 + 3.5 | 0.73 | 0 |

The failed run dropped 174,507 frames as `scheduler_unavailable`, and 513 as `transfer_timeout`. Those 513 were `outcome` violations; the first named healthy senders. No link lost a packet.

## `./dev bench`

These ran shortly before the last changes to the scheduler and to the receiver's slot classes. The systems alternated, and every fixed load was loss-free.

| Benchmark | Figure | tfb | Baseline |
|---|---|---|---|
| `fast`, against ZeroMQ | p50, ms | 64, 70, 73 | 359, 323, 333 |
| | p99, ms | 99, 110, 217 | 697, 542, 509 |
| | Maximum, ms | 114, 129, 229 | 1,203, 1,075, 887 |
| | Nodes, cores | 11.9, 12.4, 12.5 | 31.2, 31.3, 31.4 |
| `real-farm`, against `sendfile` | CPU per piece, ms | 5.61, 5.64, 6.00 | 3.39, 3.48, 3.43 |
| | The same with the readout's checksum | 5.02, 4.86, 5.22 | 3.44, 3.38, 3.34 |
| `real-farm-rate`, from 126 to 300 Hz | Highest rate, Hz | 133, 141, 141 | 225, 212, 200 |
| `real-paced`, against unpaced | Sender, cores | 1.47, 1.42, 1.40 | 0.59, 0.55, 0.56 |
| `real-paced-sender` | p50, ms | 59, 59, 59 | |
| `real-paced-receiver` | p50 at 200 Gb/s, ms | 130, 139, 139 | |
| | At 300 Gb/s | 138, 125, 130 | |

The rate search waited 43 s in 260 s. At 150 Hz, tfb saved every frame in three runs, but with a p99 of 529 to 838 ms; at 189 Hz it dropped frames.
`sendfile` lost none up to 238 Hz, where its p99 was 1,010 ms.

## Not measured

- A first `real-farm-rate` and the only `fast-rate` were stopped after 420 and 500 s, without a result. So the highest rates at 256 x 256 have not been compared.
- The first version, `5af6109`, was not run.
- Twice and five times the scheduler's highest rate; [leader-load.md](leader-load.md#runs-on-one-machine-before-the-fix-of-the-elections) has two earlier overloads.
