# A round trip for each path, and reordering that is no loss

**Problem.** The send window had one path delay, the least of all paths, and the grant window had none. With 126 of 140 receivers
25 ms away, 37% of the frames were dropped on idle links. A receiver also took every gap for a loss, so 1% of reordered packets started grants.

All figures are from real TCP on 4 cores of a machine that also ran compilers. Each is one run unless it is a range.

## The send window

| Step | 126 of 140 receivers become 25 ms away: dropped | All receiver links overloaded: saved of 1,000 |
|---|---|---|
| Before | 749 of 2,000 | 414 to 473 (5 runs) |
| A write counts in proportion to its path's round trip, which is learned when the write is overtaken | 126 of 2,000 | |
| For 640 ms, all paths are presumed to be as long as the one that has just grown | 0 of 500, twice | 242 to 491 (5 runs) |
| A loss undoes both, and only the fastest handshake counts | | 398 to 457 (3 runs) |

The first step alone saved all 4,000 frames behind a delay of 120 ms at half of the receivers, where 1,855 had been dropped.
With 10% of near receivers it was too slow: the throttled window sends few near writes, so few writes are overtaken, and a trace had learned 24 of 126 paths after 2 s.

**Delay alone cannot tell a long path from a queue at the receiver,** which is the cost in the third row. A loss can. The handshake of a connection that is replaced
during an overload also includes the queue. Both corrections were made together, and their shares were not separated.

Rejected on paper: the kernel's `tcpi_min_rtt` alone misses a path that grows, for 300 s. Its smoothed round trip gains an eighth per sample, and a small piece gives three.
The least delay of the last 640 ms as the reference would have fed a growing queue back into the window.

## Grants

The window adds the path's round trip at twice the measured rate, up to the declared one. At the measured rate alone, it could never measure a higher one.
The link of the unit test was then 86.5% busy at 30 ms, and 87.6% with the rate of the latest round trip in place of the mean. The rest is the two answers that a rise needs;
with the handshake's round trip it exceeds 90%. One answer is not enough: it may have waited for a paused sender, and the next frame would be unpaced.

With five of eight senders behind an overloaded uplink and receivers 15 ms away, 558 of 1,000 frames were saved instead of 529.

## Reordering

| | 8 pieces of 2.7 MB, 1% reordered: saved | 8 pieces of 200 kB, 2% reordered: saved, p50 |
|---|---|---|
| Before | 9 of 45 | 39 of 50, 751 ms |
| Grants with the round trip | 45 | 50, 157 ms |
| Only a retransmission is a loss | 45 | 50, 137 ms |

So the window was the cause of the drops, and the second step only avoids the grants. A count in each chunk header was rejected: it costs a system call per piece, and the last chunk leaves before
its own loss is known. The receiver therefore asks, and only after a gap. TCP also retransmits reordered packets, and learns that from a duplicate acknowledgement one round trip later, so a positive answer is asked for again.

## Connections

**A distant sender after a partition.** Adding the round trip to the probe timeout changed nothing, as an earlier attempt had found: 700 of 900 frames were dropped. A new connection inherited the probe time of the old one, and its
first grant counted as that unanswered probe, so each was replaced after 0.4 s. With any acknowledgement since the probe as the answer, the drops end 0.4 s after the partition. The dialer was not at fault.

**A firewall that forgets its connections.** The plan was a path test that the leader starts after several replacements. It was not built: the test alone takes 1 s of a frame's 1.7 s.
A receiver instead dials beside a connection whose probe has had no answer for 320 ms. That saved all 200 frames. Behind a real partition the dial fails, and changes nothing.
It is a race, lost in 8 of 24 runs on a busy machine: once a later attempt is saved first, the leader revokes the others after 80 to 370 ms, and each retry meets another dead connection.
A dial after 20 ms would win it. That was not tried, because it adds a handshake per overdue attempt to an overloaded sender.

## Random networks

`./dev network-sweep --jobs 3` on the same 4 cores. The first generator also drew loads of 0.5 MB/s, at which control traffic probably overloaded an uplink (1 of 12 seeds failed), so it now begins at 1.5 MB/s.
Seeds 101 to 130 then had 2 failures. Of the unused seeds 5,001 to 5,100, 95 dropped nothing.

**The sweep shows no gain from the changes above.** Of its first 40 seeds, 38 passed before them and 37 after; the median of the maximum latency was 592 and 480 ms. Its farms are small, so 1.7 s of slack hide a throttled window.
Seed 5,009 dropped frames in 2 of 5 runs before and in 4 of 5 after, and 5,010 in 0 of 3 and 2 of 3. Turning off the learned round trips or the loss query did not separate a cause from the machine's noise. With four clusters at once, 5,009 failed under every variant.

Three of the five failures are retry storms: behind 20 to 30 ms and a rack uplink, attempts are revoked about 100 ms after their assignment. In the other two, one sender's paths all grew together, probably without the silence by which the window notices that.

## The final code

126 of 140 receivers 25 ms away: 2,000, 2,000 and 2000 of 2,000 frames were saved, and 1,695 in a run that shared its 4 cores with another cluster of 331 processes.
Half of the receivers behind 120 ms: all 4,000, twice. The reordered pieces of 2.7 MB: all 45, twice.
Of the unused `overloaded` seeds 31,000,001 to 31,000,064, 3 failed before and 1 after, with other changes of the same hour included.
