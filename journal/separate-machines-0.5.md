# Release 0.5.0 on separate machines

## Question

Does release 0.5.0 run `scenarios/soak.toml` for one hour on separate machines with no violation, no avoidable drop and flat memory?
Does it pass three runs of 100 s of `scenarios/ordinary_faults.toml`?

No hour has passed there, and the [last one](separate-machines-0.4.md) left the growth of a replica's memory unexplained. One machine has neither hosts that stall separately
nor paths with their own queues. 33 machines of 4 cores are the fewest that carried this shape before.

## Answer

**The hour failed:** it dropped 277 of 1,285,715 frames in one episode, and its memory was not flat. It broke no other promise, and lost no frame. The three short runs passed.

## Method

The source is `6004be64`. The release has later fixes, of which one changes the send window (`8007cbdb`); they did not run on these machines.
We used the 33 machines that we started, without idle loops: 3 replica hosts, 16 sender hosts and 14 receiver hosts. Another one ran the checker, which took 126 s for the hour.
chrony reported offsets under 0.2 ms. Every host sent a datagram to every other each 100 ms, and sampled its steal each second and each node's private memory every 30 s.
The hour had `--settle-s 60`, to leave time for the export of a ledger of 959 MB. The runs are in their order, and none is omitted. *Steal* is in cores, of a machine's four.

| Run | Steal: median, worst host | Slowest datagram, ms | Dropped | p50 / p99 / last, ms | Worst balance | Revocations | Elections (by faults) | Violations |
|---|---|---|---|---|---|---|---|---|
| Soak | 0.09, 0.8 | 712 | 277 | 52 / 173 / 1,572 | 9.8% | 821 | 34 (27) | 277 of the goodput |
| 1 | 0.04, 2.3 | 123 | 0 | 75 / 168 / 487 | 8.9% | 17 | 2 (2) | None |
| 2 | 0.03, 1.8 | 63 | 0 | 69 / 133 / 480 | 8.8% | 11 | 2 (2) | None |
| 3 | 0.03, 1.6 | 99 | 0 | 52 / 106 / 471 | 7.9% | 6 | 2 (2) | None |

These machines had less steal than those of [the runs before](separate-machines-after-stalls.md), whose median was 0.27, and far less than those of the last hour.
So the fewer revocations and drops are no measure of the changes. The hour had 7,126 frames with a backup, and 502 marked redeliveries.

## The drops

At 2,183 s no fault of the scenario was in progress. One sender host lost 2.0 to 2.4 cores, and its own use rose from 0.8 to 1.8, so it had no idle time left.
Its senders logged `cpu_wait`, and some lost their connections to a replica.

| Half second from, s | 2,182 | 2,182.5 | 2,183 | 2,183.5 | 2,184 | 2,184.5 | 2,185 | 2,185.5 | 2,186 | 2,186.5 |
|---|---|---|---|---|---|---|---|---|---|---|
| Slowest datagram to that host, ms | 116 | 198 | 712 | 526 | 196 | 371 | 506 | 87 | Under 40 | Under 40 |
| Assignments (179 are offered) | 184 | 148 | 109 | 116 | 312 | 100 | 0 | 227 | 181 | 178 |
| Saves | 191 | 101 | 64 | 42 | 303 | 93 | 7 | 197 | 346 | 177 |

At 2,185.8 s the leader dropped 277 consecutive frames, the oldest at an age of 1.3 s, as `no_bandwidth` with the attribution `cpu`. The drops name six senders of that host.
The checker accepts that name, because of the senders' logs. It knows of no overload, so it counts the drops as avoidable, and the same senders in `status`, `diagnose` and the metrics as healthy.

- **The drops may have been needless.** The paths were fast again at 2,186 s, when these frames would have been 0.7 to 1.4 s old. We did not trace the decision.
- **Steal alone does not predict a drop.** The same host later lost 2.7 cores for 5 s, and in run 1 another sender host lost 2.3 for the whole run. No datagram outside the episode took over 368 ms.
- **We did not find why the host's use doubled.** One lead is [replaced connections](connection-replacement.md): its senders logged 10,575 of the hour's 12,197 handshakes that the peer closed.
  But they logged more in other periods, which had no drop.

## Memory

| Private memory in minutes, MB | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| First replica, largest | 38.8 | 40.1 | 40.9 | 43.5 | 44.5 | 44.5 |
| Second replica, largest | 37.1 | 39.6 | 42.9 | 42.9 | 43.6 | 43.1 |
| The replica that restarts every 180 s, largest | 31.2 | 30.3 | 29.6 | 38.7 | 35.5 | 32.0 |
| Sender, median | 3.36 | 3.44 | 3.47 | 3.51 | 3.65 | 3.69 |
| Receiver, median | 1.45 | 1.48 | 1.51 | 1.52 | 1.54 | 1.56 |

**Wrong guess: [the connections' queues](bugs/idle-connections-keep-memory.md) were the whole cause.** A replica still grew by 6 MB after its first ten minutes, against 13 in the last hour, which had far more overloads.
It grew in steps, most of it in the allocator's main heap, and stayed between 41.9 and 44.5 MB in the last 20 minutes. That suggests peaks that the allocator keeps, but one hour does not show a bound.
Senders and receivers grew by 10 and 8%, in every interval, for an unknown cause. No role's descriptors grew.

## Not run

The runs with injected stalls, the wide shape and the fast shape were not repeated. So no separate machines have confirmed the fix of the [election chains](election-chains.md).
