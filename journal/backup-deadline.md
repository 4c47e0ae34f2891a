# Backups follow their deadline

## Many frames at once

With half of 1,400 receivers isolated on 12 cores, 266 of 621 stranded frames got their first backup after the 10 s of P7. The
checker passed the run: it used the 10 s only to judge a lost frame. The simulator checked them only on up to 8 receivers.

The bottleneck was the limit of 8 transfers. At 0.25 s each, that is 32 frames/s, or 224 frames in 7 s. Each saved backup raised
the limit by one, but any single report of a queue from any of 240 senders reset it, and busy CPUs cause such reports.

| Option | Result |
|---|---|
| Keep the growth, and reset less often | Not built: it doubles until something saturates, which on shared CPUs costs new frames. |
| A limit of frames × transfer time / 7 s | Not built: it needs an estimate of the transfer time. |
| Start first backups at the rate frames / remaining time | Chosen. It needs no estimate, and adds the least load that meets the deadline. |

`BackupPacer` pauses while new frames wait for bandwidth, or one sender has had a queue for 0.1 s, as in CoDel. The rate then rises,
because less time remains. If a link is full for good, the backups stay late: preferring them would drop new frames in order to
copy ones that the senders still hold.

That pause was too wide. A CPU shortage causes the same queues, so on shared CPUs it stopped nearly all backups, and the checker
excused that after any `no_bandwidth` drop. The pacer now pauses only if a sender's link is also busy, and the checker excuses only
drops that name one. Under a CPU shortage, the first backups take their share from the new frames: P7 goes before P9.

## Slow holders

A transfer's remaining time was estimated from its mean rate, in the leader's memory. A new leader overestimated the rate, and two slow
holders were never replaced. Two timeouts on `PositionClock` replace the estimate: the senders release 3 s after the first remote backup,
and a frame without a backup gets a further holder 3 s after its latest assignment.

**Cost:** a second backup that is nearly complete after those 3 s starts again, from the first holder.

## Measurements

Single runs, on CPUs that compilers and other tests used too. Half of 1,400 receivers are isolated at 357 Hz.

| Run | Result |
|---|---|
| 48 senders, 12 CPUs, with a leader kill after 5 s | No drop. The last of 633 frames had a backup after 8.2 s. |
| 240 senders, 12 CPUs, before and after the change | Overloaded before any backup was due: 3,476 and 2,570 drops, and only 50 and 29 frames with a backup. |
| 48 senders, 4 CPUs | Overloaded too: 2,642 drops, and 18 frames with a backup. |

The overloaded runs had the limit of one transfer, so they test neither the old growth nor the pacer. The cause named above comes from reading the code.

The narrower pause was timed with 240 senders on 12 cores of a quiet machine, alternately with 0.3.0, three runs each. The two
comparisons ran on different hosts. Each run offers 9,283 frames, and about 620 need a backup.

| Pause | Frames with a backup | Longest wait | Drops |
|---|---|---|---|
| 0.3.0, first host | 554, 622, 41 | Not recorded | 0, 0, 826 |
| If any node states a link queue | 53, 80, 33 | Over 20 s | 0, 473, 1,762 |
| 0.3.0, second host | 33, 63, 80 | Not recorded | 2,261, 2,532, 2,832 |
| If a sender's link is busy (chosen) | 513, 621, 457 | 11.1, 11.1, 11.7 s | 5,120, 4,310, 5,307 |

The first rule still paused, probably because some of 1,400 receivers always state a queue under a CPU shortage. The second nearly
keeps P7, but misses its 10 s, and doubles the drops on CPUs that the new frames alone already fill. Only a cheaper piece gives both.

## Lost starts

120 senders and 700 receivers on 4 cores showed the cause of the miss: the last first backup took 12.7 s, and no backup started for up to 0.8 s at a time.
A sender that waits for a CPU seems to be down, so the frames have no source, and the pacer discarded the starts of those checks. They now stay due, up to those of 1 s.
The last one then took 9.0 s, with 959 drops instead of 751 (one run each, on busy cores). The full shape was not run again.
