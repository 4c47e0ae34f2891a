# Scale: feedback loops that only separate machines showed

Except in section 9, all runs are at 240 x 1,400 and 357 Hz. They are on virtual machines whose packets pass two user-space tunnel
processes. These cost some 30 to 150 µs per packet, so a scheduler host saturates near 70,000
packets/s and a one-core host at a few thousand. Loopback has no such limit, and had hidden three
places where a queue made the system send more. [docs/reference/scale.md](../docs/reference/scale.md) has the current figures.

## Wrong guess: three segments per piece

On 43 machines, receiver hosts counted about three TCP segments per piece each way, and we suspected
that the link estimator had switched to grants. `ss -i` showed one data segment and one ACK per
piece. The tunnels use TCP too, and `/proc/net/snmp` counts their segments.

## 1. The decision stream collapsed on 260 machines

43 machines passed. With 122 sender hosts instead of 12, the tunnels could no longer combine
packets. The stream had a fixed period of 5 ms: 16,000 batches and as many answers per second and
replica. A batch that was 30 ms late made a sender subscribe to every replica, and followers without
a timely receipt stopped serving, so that 230 senders ended up on one replica. Elections and
revocations followed, and it never recovered.

| 260 machines, 90 s, one run each | Dropped | p50 | Maximum | Elections | Revocations |
|---|---|---|---|---|---|
| Fixed period | 11,579 of 32,143 | 1,403 ms | 5,856 ms | 28 | 14,377 |
| Period of two round trips, at most 20 ms (`b090514`) | 0 | 155 ms | 424 ms | 3 | 145 |

The period settled near 9.5 ms. Options that we did not build:

- A longer fixed period costs latency on every good network.
- One batch in flight per sender needs an answer to every batch, and senders omit empty ones.
- Five replicas move the limit but keep the loop.

## 2. Repeated receiver reports

On 1,000 machines no frame was lost, but after the leader kill the two remaining replicas were
saturated for 4 s, with two more elections and a maximum of 1,499 ms. A receiver repeated each
unanswered report after 20 ms, to all replicas: by our count about 18 reports per frame at a round
trip of 200 ms, instead of 6. Every replica keeps the latest report, so the repeats were nearly useless.

We could not have the 1,000 machines again, and compared on 165 (120 sender hosts): 30 s, with the
leader down for 14 s, three alternating runs each, latency in ms.

| Variant | p99 | p99.9 | Maximum |
|---|---|---|---|
| Repeat after 20 ms | 342, 263, 303 | 472, 328, 427 | 519, 561, 513 |
| Repeat after 80 ms, doubling (`2270428`, kept) | 300, 244, 250 | 393, 314, 301 | 502, 457, 404 |
| Also a period of up to 40 ms | 284, 261, 250 | 359, 320, 295 | 477, 379, 479 |

The last row is within the noise, and a 40 ms period equals the time after which the leader takes a
sender for silent, so `kMaxStretchFactor` stays 4. The 165 machines never showed the extra
elections, so we do not know that they are gone. Election timeouts that follow the round trip are
the next thing to try.

## 3. Redials kept a slow sender host saturated

One run on 165 machines dropped 8,868 frames in its first 37 s. The launch had been late, and one
one-core host, slower than the others, was still accepting its 2,800 connections when the load began.
Its round trip rose above the connect timeout of 250 ms, so every receiver kept sending new SYNs,
and each assignment abandoned a handshake in progress. Restarting that host's two senders for 0.3 s
reproduced it.

| Variant, 25 s after the restart | Dropped | Recovery |
|---|---|---|
| Before | 6,102 | None |
| Keep a handshake in progress | 4,715 | About 15 s |
| Also a connect timeout of 2 s on data connections (`0995f7b`, kept) | 1,151, 1,010 | About 4 s |
| Also replace a stalled connection only after two of its round trips | 1,381, 1,163 | About 4 s |

We had expected the last change to matter most. The remaining drops are avoidable by the checker's
definition: that host needs seconds for 2,800 handshakes, and its status waits in the same queue.
Removing them needs admission control at the sender, or connections that outlive its process.

## 4. The audit's avoidable drops

The audit puts senders, receivers and replicas on the same hosts. We repeated its two failing plans on
39 machines, 90 s each, first with the replicas on hosts of 2 and 4 cores, then all on 4 cores.

| Plan | Commit | Replica hosts | Avoidable drops | Worst balance |
|---|---|---|---|---|
| `--seed 3` | `ec469ac` | 4, 2 and 2 cores | 4,483 | 9.1% |
| `--seed 3` | `ec469ac` | 4 cores | 0 | 6.1% |
| `--seed 2 --is-lossy` | `ec469ac` | 4, 2 and 2 cores | 3,827 | 14.5% |
| `--seed 2 --is-lossy` | `ec469ac` | 4 cores | 99 | 9.0% |
| The same, with slower redials | After `b2af206` | 4 cores | 567 | 9.0% |
| Also 64 unpaced attempts instead of 24 | After `b2af206` | 4 cores | 4,094 | 9.0% |

They have three causes.

- **A restart of all replicas takes about a second here.** The first leader came 0.3 to 0.45 s after the
  restart, behind 1,640 handshakes per replica; the first frames were saved up to 0.55 s later. The checker
  allows 0.95 s. These are the `scheduler_unavailable` drops. The 567 came from the new recovery survey,
  which waited 600 ms for receivers that had died meanwhile; it now waits only for the senders.
- **A backlog drains at about 1.5 times the frame rate,** so 2 s after an outage the frames were still
  0.75 s old, and a sender restart of 0.5 s dropped them. With 64 unpaced attempts it drained at 2.3
  times, but one 2-core host then collapsed for 15 s. We kept 24.
- **A saturated sender host does not recover by itself.** Every frame lacks its seven senders, expires,
  and its receiver replaces those seven connections; the handshakes should cost several times the pieces'
  packets. The host that also had a replica retransmitted 66,000 SYNs. With that replica unreachable, the
  plan's next replica fault took the majority. The next section has the remedy.

"Slower redials" let a receiver with links to a majority retry the other replica only once a second. Its
two runs on the 2-core host were void: that host had become too slow to start the first, which then
overlapped the second. With no measured gain, we did not keep it.

## 5. A SYN storm without any fault

Two runs without faults stopped saving for good, after 639 s (`7abe98a`) and after 128 s (`80197ad`). Each
time one host with 20 senders had stalled; the first had 32% of its CPU stolen. Within 20 to 40 s the receivers had
closed all their connections to it. It then had 56,000 half-open connections, two per dialer, received
53,000 segments and repeated 51,000 SYN-ACKs per second, and accepted four connections per second.
`TCP_RTO_MAX_MS` caps the SYN backoff at 1 s too, so the load never fell. The tunnels do not drop packets:
minutes after the programs had ended, the second host still had 150 MB queued. `ec469ac` had not shown this.

500 ms of delay on one sender host for 1.5 s reproduces it. One run each:

| Variant | Drops | Recovery |
|---|---|---|
| No replacement after a long attempt (`dd879f6`), and one dialer per silent host and receiver | 4,916 in the first 17 s | Only 6 s after two further disturbances had ended |
| Also `0332a1d`: a late answer no longer makes every open attempt repeat all its dials (kept) | 273 | Within 3 s |
| Also no reset after two retransmission timeouts | 309 | Within 8 s |

So the repeated dials started the collapse, and we had wrongly suspected the resets. The limit of one dialer
cuts the SYNs to a silent host twentyfold (50 instead of up to 2,000 connecting sockets per receiver host),
which lets a collapse end. We did not run `0332a1d` without it. One more run was void, because that host's
queue had not drained, and in another the delay came before the load.

That was not the whole cause. In the next soak, at `1f14981`, the host with the 24 KB pieces went from 1.5 to
2.8 busy cores at 698 s, and nearly every frame timed out on its senders for the remaining 22 s. We have no
socket counts of it. The leader kept assigning at the full rate, so that host never had less to send than it
could. The next thing to try is to assign less while attempts expire on the same senders.

## 6. Receivers that share a limited link

The first run with limited links (263 machines, 10 receivers behind each link of 55 Mbit/s;
[the method](#full-shape-with-limited-links)) dropped 172 frames, 160 of them before any fault.
The links were 36% loaded, and the median host's core under 50%.

We had expected the golden-ratio phases to keep one host's turns over 170 ms apart. They follow the order of
registration, not that of the cluster file, and separate hosts register in random order. Half of the receivers
had a turn within 150 ms of another on their host. Both frames were paced at the whole link rate, packets were
lost, and a few pieces waited for TCP's retransmission until the deadline.

| Nearest other assignment on the host | First 4 s: median duration, attempts failed | After 12 s |
|---|---|---|
| Within 50 ms | 1,055 ms, 28% | 363 ms, 8% |
| Over 250 ms away | 307 ms, 2% | 185 ms, 0.4% |

The improvement after 12 s is probably the receivers' switch to grants. Phases from the cluster file's order would
remove the overlap, by calculation, but only for consecutive receivers of equal capacity. We did not build that.
Since `a3e0219` the leader passes over a receiver while its host's link carries another frame.

| Run | Commit | Usable receivers | Drops | Violations | p50 / p99 / maximum, ms |
|---|---|---|---|---|---|
| 1 | `4a487fc` | 1,400 | 172 | 184 | 359 / 1,549 / 1,765 |
| 2 | `a3e0219` | 770 | 9,313 | 10,279 | 1,090 / 1,753 / 1,807 |
| 3 | `a3e0219` | 1,030 | 956 | 2,039 | 337 / 1,726 / 1,780 |
| 4 | `a3e0219` | 1,400 | 3 | 1 | 325 / 891 / 1,738 |

In runs 2 and 3, tunnels to one sender host failed at the launch, and the checker was not told. Before run 4 we
opened the tunnels one after another, over 12 s. Two more runs were void because their launch came after time 0;
one was a control with one receiver per host, which we did not repeat. With no passing run, we did not go on
to 1,000 machines.

What remains in run 4:

- Frame 10513 lacked three healthy senders' pieces, and its only attempt was not revoked in 1.57 s. The sender
  restart began 0.6 s into it, and time does not count towards a lag while a sender is silent.
- Frame 10715 was due as that sender was killed. Its retry began at the age of 1,481 ms, and did not finish.
- Frame 22097 first went to a restarted host, and its retries failed too. Five of the seven restarted hosts
  had the most revocations of all, and were 67 to 74% busy after their restart.
- After 12 s, 303 attempts still began within 100 ms of another on their host, and 53% of them failed.
  Not every choice of a receiver passes the new rule, and it does not count backups.
- Many of the 317 `receiver_silent` revocations came after only about 100 ms, less than the wire time.

A frame's median age at its assignment rose from 83 to 126 ms in 22 minutes, probably with the clocks' drift.

## 7. A shared link that never drained

We repeated run 4 with synchronized clocks. The median fell from 325 to 226 ms, all of it in the age at the assignment.
Nothing was dropped, but two receivers were 18% below their shares. The attempts of one host showed why:

1. Something that the rule of section 6 did not count overlapped a turn: a backup, the refetches after a restart, or
   a retry. After a sender restart, the backlog also exceeded the lookahead.
2. The turn was revoked, and stayed due. Soon all ten receivers of the host had a turn due.
3. The rule spaced those by exactly one wire time. So a link with a mean load of 36% ran at 100% for 6 to 10 s, its queue
   never drained, and most attempts failed. A restarted host's core had no idle time either.

We had suspected that restarted receivers begin without grants. Hosts that had not restarted collapsed in the same way
after one backup, and we changed nothing about grants.

| Run | Source | Drops | Violations | Revocations | TCP retransmissions | p50 / p99 / maximum, ms |
|---|---|---|---|---|---|---|
| 5 | `1ef5eb2` | 0 | 2 | 649 | 72,405 | 226 / 791 / 1,662 |
| 6 | Reservations, shortly before `29501ff` | 7 | 12 | 531 | 76,787 | 217 / 791 / 1,755 |
| 7 | `29501ff` with the change of `9ca1f17` (kept) | 0 | 0 | 55 | 6,998 | 248 / 519 / 994 |

In run 6, `HostLinks` reserved 1.5 wire times for every transfer. The sender restart then caused no revocation instead of 73,
but the hosts' restart was worse. Their 70 waiting turns stayed at the head of the queue and held the virtual time back.
By our reading, every other receiver was soon more than one stride early, so the frames went to the busy hosts after all.
Retries also preferred a receiver with a recent report, even on a busy host.

In run 7, a waiting turn holds back neither the virtual time nor the lookahead, and an idle host goes before a recent report.
That applies to at most one waiting turn per host: without a limit, a receiver that is alone on its host would get the frames of
a crowded one. The revocation rule also changed between these runs, so the table does not isolate the gains.

A restarted host's refetches still overlap each other, and take up to 3 s.

## 8. 1,000 machines

The only run, at `27c1d1d`, [passed](#full-shape-with-limited-links). The leader kill caused one election; the
saturation of section 2 did not recur. We opened the tunnels over 35 s before the launch.

The maximum is 851 ms above the median. A frame that lacks only the killed sender's last bytes has already used one
median latency, so an outage of 0.5 s takes all of the goal's 500 ms. The rest is the sender's start and its handshakes on one core.
In run 6, the process needed 0.1 s from its start to its first connection to a replica.

## 9. The send window with slow connections

12 x 28 with 9 MB pieces. The slowest sender's plain TCP rate depends on its number of connections in use: 9.5, 16, 26, 36 to 41
and 58 Hz with 2, 4, 8, 16 and 28. We now use 28. An earlier result of 109% (23.8 against 21.9 Hz) probably had too few, and
does not compare.

The first runs saved 52 Hz when offered 80, but dropped frames at 32 and 40 Hz. A trace of the window showed why. Each write could take half
of the window, so two or three connections filled it. Their rate set the next window, which fell from 20 to 5 MB and stayed there
for seconds. The test for more writes compares rounds of 25 ms, whose rates differed by 30% without any change.

| Machines (plain TCP) | Variant | Offered: drops | Offered: frames saved / 30 s |
|---|---|---|---|
| First set (58 Hz) | `84ce8c1` | 32 Hz: 25; 40 Hz: 77 | 80 Hz: 52 |
| | No window | 40 Hz: 0; 48 Hz: 21 | 115 Hz: 43 |
| Second (42, later 53 Hz) | `29501ff`: sockets that TCP holds back do not count | 40 Hz: 75 | 48 Hz: 21 |
| | Also equal shares of the window | | 48 Hz: 37 |
| | No window | | 48 Hz: 46 |
| | `cc9cd4f`: shares, but a whole write for each one beyond the window | 37 Hz: 17 | 86 Hz: 46 |
| Third (53, 57, 51 Hz) | `6d4e284` | 36 Hz: 0; 42 Hz: 12 | |
| | `ff881b9`: shares of at least 256 KiB (kept) | 39 Hz: 0; 43 Hz: 60 | 110 Hz: 45, 45, 40 |

The last column includes frames that were saved just after the load; the manual does not count those.

Shares end the collapse, but they [delay the oldest frame](long-wire-times.md) behind a real bottleneck, and both targets are missed.
The window still costs rate, and [an overloaded link needs it](send-window.md). We did not try to tell a queue per connection from a
shared one by the delay of a write's first acknowledgement; a fair queue at a real bottleneck would look the same.

In overload, the leader also admits too much before its first sample: 115 attempts expired in the first 6 s of the worst run.

## 10. Long runs

| Source | Machines | Result |
|---|---|---|
| `84ce8c1`, 600 s | 43 | No drop or violation; p50 105 ms, maximum 617 ms. Without synchronized clocks, the age at the assignment rose from 53 to 74 ms |
| `1ef5eb2`, 1,800 s planned | 43 | Void: a sender's virtual machine was lost at 1,003 s. No drop before |
| `6d4e284` | 61 | Stopped after 110 s, to start again with the next commit. No drop |
| `37cc033`, 3,600 s | 61 | Failed: no avoidable drop; 45 balance and 57 durability violations |

The lost machines, these and the earlier ones, were sender hosts. We suspected their memory, but a neighbour used 0.9 of 16 GB, and another was
lost while idle. They all had 4 cores, so the later runs use 30 sender hosts with 2. That guess was wrong: the last run lost three of those. Its
sender outage lasted 598 s because we noticed it late.

What the last run leaves open:

- **Balance.** From 1,198 to 1,208 s, one receiver host had 30% of its CPU time stolen, and 250 of its attempts were revoked. Its receivers
  forfeited one or two turns. Another receiver saved 11 frames for a share of 12.23. The report's worst deviation is 155,929%; we suspect a window
  that lies almost wholly in the outage, and did not check it.
- **Durability.** The checker excuses a record that a destroyed host took with it only if the frame's owner never restarted. The listed frames
  are from the seconds around planned faults of receivers and workers, and ended on hosts that were lost later. So their reconstruction rests on the ledger alone.
- **Memory.** The largest receiver of a host grows in steps of about one frame, and does not shrink; on a host that we looked at without such steps
  it stayed at 1.7 MB. We suspect freed backup buffers that the allocator keeps. The replicas grew by about 3 MB after their first ten minutes.

## Superseded runs

All on 43 machines, except where noted.

| Run | Commit | Result |
|---|---|---|
| 30 minutes without faults | `8a42972` | No drop; maximum 1,056 ms; 1 election; 1,937 revocations, 1,171 on one host; 56 receivers up to 27% off. A repetition lost a sender host after 214 s |
| Soak | `8a42972` | 27,847 drops, all forced by a sender host that was lost for 78 s; 62 receivers out of balance; one replica grew from 14 to 31 MB |
| Power losses and partitions, 120 s | `7d2f722` | No drop or violation; p50 82 ms, maximum 373 ms |
| 0.1% loss, leader and receiver kills, 90 s | | The same; 94 and 326 ms |
| A receiver host replaced, a follower's destroyed, 130 s | | The same; 96 and 326 ms |
| 165 machines, the leader's host replaced, 100 s | | No drop; one receiver 10.4% off; 180 and 500 ms |
| Audit, `--seed 1`, 42 machines | `0995f7b` | No violation |
| Audit, `--seed 3`, 39 machines | `45362a1` | Balance 13.6% |
| Audit, `--seed 2 --is-lossy`, 39 machines | `45362a1` | Balance 14.6%; 22 avoidable drops; three frames wrongly `lost` and one `failed` ([fixed](saved-frame-recovery.md)) |
| 5 minutes without faults | `ec469ac` | No drop or violation; 76 revocations; 73 and 306 ms |
| Power losses, partitions, a replaced host and 0.1% loss, 150 s | `d262dcd` | No drop or violation; 172 and 673 ms |

These runs, on 43 machines unless noted, preceded the [congestion window](recovery-traffic.md):

| Run | Commit | Result |
|---|---|---|
| The faults of the manual, 160 s | `1f14981` | No drop or violation; p50 194 ms, maximum 591 ms |
| Leader power loss and kill, 260 machines | Just before `b090514` | No drop or violation; p50 155 ms, maximum 424 ms |
| 500 ms of delay on one sender host for 1.5 s | `1f14981` | 273 drops; normal within 3 s |
| Two senders restart on the slowest one-core host of 165, two runs | `0995f7b` | 1,010 and 1,151 drops; it needed about 4 s for 2,800 handshakes |
| Soak | `7abe98a` | No drop for 1,985 s. Then a sender host was lost for 232 s (87,142 drops), and a SYN storm began at 2,517 s. Stopped at 2,720 s |
| Soak | `1f14981` | No drop for 698 s. Then 6,863 avoidable drops, 497 outcome violations, 1 of retention and 401 receivers out of balance in 22 s |

## Smaller findings

- A partition of two receiver hosts from all others made the checker exclude every receiver from the
  balance check. Receivers exchange no packets, so it now excludes only the two hosts' receivers.
- On 165 machines one receiver had two revocations 0.6 s apart. The second backoff of 1 s ended
  just after the half stride for which a turn stays due, so it saved 17 frames instead of 18.95.
  Since `f66090b` the first two backoffs are 0.4 s.
- Without faults, revocations come in groups that name one sender host and one receiver host. The
  likely cause is a retransmission timeout of that pair's tunnel. Reassignment is faster than waiting.
- Under such queues the leader records `readout_late` for healthy senders, whose status is late, so
  `tfb events` can list one of them before the real fault.
- Balance is the promise that separate machines break most often: in the run without faults, the soak
  and two of three audit runs. Where we traced it, stalls of one host or path had caused revocations,
  and one forfeited turn is enough at a share below 20. [slow-hosts.md](slow-hosts.md) has the fix.
- Two more audit runs on `0995f7b` were never checked: we deleted one host's records by mistake.
- The median latency of one set of machines rose from 73 to 155 ms in 46 minutes, with the same commit.
  All of it was in the frame's age at its assignment. The likely cause is that the machines' clocks drift
  apart, so that one sender host publishes ever later than another. Only runs of the same age compare.

## The figures before the flow control

These runs were the manual's figures for version 0.1. They had no link limits, and the load of
`scenarios/crashes.toml`. Each column or row is one run, and "since" means until that release.

### Size

Each run loses about 100 receivers by a power loss of their machines, and its leader at least once.
The largest size has not been run since the commit named, which precedes the congestion window.

| Machines | 43 | 260 | 1,000 |
|---|---|---|---|
| Scheduler hosts x cores | 3 x 4 | 3 x 8 | 3 x 8 |
| Sender hosts x cores | 12 x 4 | 120 x 1, 2 x 8 | 238 x 1, 2 x 8 |
| Receiver hosts x cores | 28 x 2 | 135 x 1 | 757 x 1 |
| Scheduler faults | [See below](#faults) | Leader kill, power loss of a replica | Follower power loss, leader kill |
| Receiver hosts lost | 3 | 10 | 53 |
| Load | 160 s | 90 s | 90 s |
| Frames saved | All 57,143 | All 32,143 | All 32,143 |
| Violations | 0 | 0 | 0 |
| Latency p50 / p99 | 87 / 188 ms | 207 / 306 ms | 197 / 1,349 ms |
| Latency p99.9 / maximum | 306 / 656 ms | 555 / 1,238 ms | 1,446 / 1,499 ms |
| Worst balance deviation | 8.9% | 8.0% | 8.4% |
| Launch to all nodes ready | 7.2 s | 5.9 s | 5.7 s |
| Busiest replica | 0.37 core | 0.32 core | 0.39 core |
| All senders / all receivers | 3.3 / 1.4 cores | 3.5 / 1.3 cores | 4.0 / 1.6 cores |
| All emulators | 2.9 cores | 2.8 cores | 3.3 cores |
| Whole machines per piece, tunnels included | 350 µs | 598 µs | 1,346 µs |
| Private memory of a replica / sender / receiver | 12 / 1.9 / 1.2 MB | 12 / 1.9 / 1.1 MB | 16 / 2.5 / 1.2 MB |
| Commit | `6121d5a` | `96a6606` | `b090514` |

The nodes' CPU, memory and start-up time do not grow with the machine count. The queues at the
scheduler hosts do. On 260 machines the slowest frames were those of the first second, probably because
the idle tunnels had to reconnect. On 1,000 machines the leader kill saturated the tunnels of the two remaining
replicas for 4 s, with two more elections; before it, no frame was older than 402 ms when the leader
saved it.

### Faults

The run on 43 machines above had 0.1% packet loss on all hosts, and in turn: a leader kill, power losses
of two replicas' hosts, the isolation of a replica, a one-way partition of another, power losses of two receiver hosts,
and a receiver host that was destroyed and replaced after 44 s. That host took its workers' records with it, so 1,216
reconstructions are known only from the ledger.

### Slow hosts

| Machines | Disturbance | Commit | Result |
|---|---|---|---|
| 43 | One receiver host has 90 ms of delay for 70 s | Just before `b2af206`, with its timeouts | No drop or violation; balance 7.9%; 72 revocations |
| 43 | Seven pauses of 3 s of one receiver host | Just before `d262dcd` | No drop or violation; maximum 485 ms |
| 43 | **Failed:** one receiver host runs five times slower than the others, for 165 s | `e1c1c25` | No drop; its 50 receivers are out of balance |

### Without faults

The target is 30 minutes with no election or revocation that costs a frame or balance. On one machine the
command is `tfb-cluster run scenarios/nominal.toml --duration-s 1800`.

| Machines | Commit | Load | Result |
|---|---|---|---|
| 1, with 32 cores, also compiling and testing | `e0503d9` | 1,800 s | All 642,858 frames saved; no revocation; one election after the first; balance 4.8%; p99.9 104 ms, maximum 192 ms |
| 43 | `1f14981` | 900 s | All 321,429 frames saved; no election; 434 revocations; maximum 1,269 ms. **Failed:** one receiver host stalled for about 10 s, and 40 receivers were up to 20.9% from their share |

**No run of 30 minutes has passed on separate machines.** The last ones precede the
congestion window.

### Soak

`tfb-cluster run scenarios/soak.toml` has seven faults every 180 s for an hour: a leader pause, a kill or wipe
of one replica, a sender restart, and a kill, a pause, a wipe and a worker kill for 10 to 35 receivers. Two
replicas and 220 senders are never restarted.

It ran once, at `b3f64c1`, on one 32-core machine that also compiled and ran tests and smaller clusters. All
1,285,715 frames were saved and reconstructed, with no violation. The worst balance was 8.7%, and the latency
29 ms at p50, 216 ms at p99.9 and 443 ms at most. There were 18 revocations, and 31 elections for 20 pauses.
The table has samples from `/proc`, one a minute:

| Largest value in minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Private memory of a receiver, MiB | 0.93 | 0.94 | 0.94 | 0.94 | 0.94 | 0.94 |
| Of a sender | 1.73 | 1.73 | 1.73 | 1.74 | 1.75 | 1.75 |
| Of a replica | 12.3 | 12.6 | 12.7 | 13.2 | 13.7 | 13.7 |
| Descriptors of a receiver | 258 | 258 | 258 | 258 | 258 | 258 |
| Of a sender | 1,417 | 1,417 | 1,417 | 1,417 | 1,417 | 1,417 |
| Of a replica | 1,668 | 1,668 | 1,668 | 1,668 | 1,668 | 1,668 |
| Raft log, MB | 2.9 | 2.9 | 3.1 | 3.1 | 3.0 | 3.0 |
| Ledger, MB | 19 | 38 | 56 | 76 | 94 | 113 |

A replica's memory grew by about 1 MiB in the hour; one run cannot show whether that ends. The ledger took 88
bytes per frame. On separate machines, [two earlier soaks failed](#superseded-runs).

## The figures of release 0.2.0

They were the manual's until release 0.4.0.

### Full shape with limited links

240 senders and 1,400 receivers run at 357 Hz for 75 s, with the sizes of `scenarios/production.toml`. Every host's
link is limited from outside. Senders and receivers declare their host's rate, and no queue size. A mean frame's
payload needs 143 ms on the wire.

The leader is killed at 15 s, and a sender is down for 0.5 s at 30 s. At about 45 s, 5% of the receiver hosts lose
power; they restart about 10 s later.

| Machines | 1,000 | 263 |
|---|---|---|
| Scheduler hosts, 8 cores each | 3 at 1,000 Mbit/s | The same |
| Sender hosts, 1 core each | 240 at 45 Mbit/s | 120 at 90 Mbit/s |
| Receiver hosts, 1 core each | 757 at 55 Mbit/s | 140 at 55 Mbit/s |
| Frames saved and reconstructed | All 26,786 | All 26,786 |
| Violations | 0 | 0 |
| Latency p50 / p99 / maximum | 231 / 684 / 1,082 ms | 248 / 519 / 994 ms |
| Worst balance deviation | 7.5% | 9.6% |
| Revocations | 27 | 55 |
| Busiest replica / all senders / all receivers | 0.30 / 6.3 / 2.9 cores | 0.33 / 5.4 / 3.0 cores |
| Private memory of a replica / sender / receiver | 16 / 2.6 / 3.0 MB | 17 / 2.5 / 3.6 MB |

**The goal of a maximum within 500 ms of the median is missed.** The slowest frames were nearly complete when the
sender was killed. They wait for its outage, and then 0.3 to 0.4 s for its start and its new connections. On 1,000
machines, the slowest other frame was saved at the age of 860 ms, just after the receiver hosts' restart.

Both runs precede this version's last changes to the send window and to the revocation rule.

### Real sizes

12 senders with 9 MB pieces (4 cores each), 28 receivers (2 cores each; 4 slots, 0.2 s per frame) and 3 replicas run
for 30 s on 43 machines. No link is limited or declared.

The reference is the piece rate of the slowest sender when plain TCP sends the same pieces to all 28 receivers at once:
53.6 Hz, the mean of 56.6 and 50.5 Hz before and between the runs. One of that sender's connections carries only about 40 MB/s.

| Offered | Result | Ratio to plain TCP | Target |
|---|---|---|---|
| 39 Hz | No drop; p50 468 ms, maximum 1,049 ms | 0.73 | **Missed:** 0.8 without a drop |
| 43 Hz | 60 of 1,290 frames dropped | | |
| 110 Hz, three runs | 42.3, 43.2 and 38.9 Hz saved; every outcome within 1,749 ms | 0.79, 0.81, 0.73 | **Missed twice:** 0.8 |

The checker is not told of this network's capacity, so it counts these drops as avoidable.

### Soak

`scenarios/soak.toml` has the full shape and seven faults every 180 s, for an hour. In addition, 50 receivers, 10 workers
and one replica fail permanently. It ran on 61 machines: 3 for replicas (8 cores each), 30 for senders and 28 for receivers (2 cores each).

Three virtual machines were also lost, unplanned: a sender host at 1,964 s, which was replaced after 598 s, and receiver hosts
at 2,984 and 3,584 s. The checker was given these faults, with times from the ledger.

**The soak failed:** no drop was avoidable, but there were violations, and memory was not flat.

| | |
|---|---|
| Frames saved | 1,070,179 of 1,285,715. The ledger has each of them as reconstructed |
| Drops | 215,536, all forced by the sender host's outage |
| Latency p50 / maximum | 74 / 1,881 ms |
| Balance violations | 45. Of the first 20, 19 are 10 to 16% below their shares on one host, which lost 30% of its CPU time for 10 s |
| Durability violations | 57 frames without a worker's record. The first 20 all belong to the lost receiver hosts, whose records are gone |
| Errors | The replaced host's eight readouts skipped 2 to 3 s of pieces after their start |

The report lists only the first 20 violations of a promise; the others are not examined.

| Largest private memory in minutes, MB | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|---|
| Replica | 17.0 | 17.2 | 17.6 | 21.9 | 31.7 | 19.7 |
| Sender | 2.5 | 2.5 | 2.5 | 2.5 | 2.7 | 3.1 |
| Receiver | 4.5 | 6.3 | 7.3 | 7.8 | 7.8 | 9.3 |

The replica's peak ended with the sender host's outage. No process had more than 1,668 descriptors, the value of the first minutes.
