# An overloaded sender link was not shed in time (partly open)

**Found by.** An independent tester, a model.

**Symptom.** Six senders have pieces of 20 kB at 50 Hz, for 24 receivers. One sender's link is limited to 6 Mbit/s, 75% of its load, for 9 s of 16.
The checker failed 4 of 5 runs, with up to 63 avoidable drops and outcomes after up to 2.55 s. At `bfbfa933` it failed none of 5, and 16 to 36 attempts
expired. On a quiet machine, 123 to 197 expired at `2bc67ac1` and 103 to 109 at `009ac0e3`. At half of the load or less, every version failed.

**Cause.** Traces of the leader's estimates and of the send window showed an old bug, which `6b4cdc4f` had exposed.

1. A piece needs 27 ms on that link, and is acknowledged as a whole. The send window took each gap of over 20 ms for a path that had become longer.
   It also missed the acknowledgements of writes whose frames were saved before the next poll. Its path delay followed the queue, and then the
   retransmissions, up to 1.2 s. The sockets held up to 800 kB for a queue of 75 kB.
2. The full queue lost the sender's statuses, and closed its control connections for up to 2.3 s.
3. The leader took that for an outage, and discarded the samples of all saves. Since `6b4cdc4f` the shorter silences were stalls, and expiries
   among saves did not count. So nothing showed a queue: the mean duration stayed at 92 ms while up to 71 attempts were open.

**Fix.** In the send window:

- A gap is a stall only beyond the time of two writes at the measured rate, each of at most 64 KiB. The path grows by at most four times that gap.
- The sockets are read before an acknowledged write is settled that has ended a silence of 20 ms.

In the leader, for a sender whose link has a stated queue:

- Its silence is neither a stall nor an outage while saves continue.
- The expiry of an attempt that lacks its piece is a sample, whatever else is saved.

The longest queue in the unit test's model, in ms, in the sixth second of the overload. Each frame is saved as soon as it is acknowledged.
These runs read the sockets for every overdue write. That was more than needed, and lowered the goodput of `overloaded` seed 5 from 96 to 92%.

| Link, kB/s (1,000 are offered) | Before | Gaps | Sockets read | Both | Both, and a growth of at most one gap |
|---|---|---|---|---|---|
| 800 | 1,986 | 53 | 212 | 67 | 67 |
| 530 | 6,044 | 80 | 240 | 97 | 97 |
| 370 | 11,244 | 746 | 344 | 124 | 124 |
| 250 | 19,511 | 4,077 | 764 | 764 | 254 |

Real runs that pass, with their revoked or expired attempts. Five or six clusters shared 4 cores of a busy machine.

| Change | 75% | 50% | 35% |
|---|---|---|---|
| None | 4 of 9; 73 to 165 | | 0 of 1; 235 |
| No early dial beside a silent connection (`2bc67ac1`, a wrong guess) | 3 of 3; 89 to 121 | | |
| No early assignment (a wrong guess) | 2 of 3; 18 to 168 | | |
| No stalls, and every expiry is a sample | 2 of 3; 21 to 117 | | |
| The leader's rule for silences | 2 of 2; 35 to 45 | 1 of 2; 8 to 31 | 0 of 2; 149 to 334 |
| That, and a save of a later attempt instead of a stated queue (not kept) | 2 of 2; 19 to 20 | 0 of 2; 194 to 342 | 0 of 2; 302 to 305 |
| A gap of one write, and a second gap resets the path delay (not kept) | 2 of 2; 2 to 3 | 2 of 2; 1 to 6 | 0 of 2; 184 to 278 |
| The fix without the rule for expiries | 5 of 5; 3 to 11 | 5 of 5; 1 to 6 | 2 of 5; 27 to 331 |
| The fix | 5 of 5; 3 to 12 | 5 of 5; 0 to 14 | 3 of 5; 25 to 252 |

The reset was not kept because a write that needs two round trips on a longer path has the same signature.
With all replicas paused for 0.2 s every 0.7 s at 50%, the pauses discard the samples of saves. Without the rule for expiries, 5 of 5 runs failed with
124 to 224 such attempts; with it, 2 of 4 failed, with 29 to 46.

**Cost.** Of the `overloaded` seeds 77,000,001 to 77,000,250, five fail before and five after; three are the same. Those three have a sender's link or uplink at 55 to 64% of its load
and receiver links of 25 Gb/s, on which a frame needs 0.7 s, and save 89 to 94% of the capacity. Their cause was not traced.
With the sockets read for every overdue write, `stalling_hosts_small` with its stalls and `slow_uplink` dropped nothing (one run each), and eight simulations with stalls on all hosts dropped 83 frames instead of 85.

**Tests.** `TakesNoGapBetweenSlowWritesForALongerPath`, `LostStatusesOfASenderWithAFullLinkHideNoQueue` and
`ExpiryAmongSavesShowsAnOverloadOnlyBehindAStatedLinkQueue`.

## A regression of the first fix

The tables above bound the growth by one gap. An independent tester, a model, then added 50 ms each way to the paths of a sender with pieces of 400 kB, and 4 of 9 runs dropped over 50 of 150 frames.
The likely reason is that such a delay shows as two gaps, and that a large write needs two round trips. With four gaps, and the limit of 64 KiB, none of 15 runs dropped as many, and 75% and 50% still pass 5 of 5 each.
Ten of those 15 dropped 10 to 37 frames, as did 3 of 9 before any of these changes, so a smaller regression may remain. The model's queue at 250 kB/s is 850 ms again.
`KeepsItsRateWhenThePathGrowsByMoreThanTheFirstGap` shows the bug.

## Still open

At 35%, the emulated queue of 100 ms holds less than two pieces, which is the least window. Once it has lost pieces, their retransmissions keep it full, because an
overtaken write does not count against the window. The statuses can be lost before any has stated the queue. With the whole fix, 2 of 5 runs failed, with 27 and 59 avoidable drops
and 12 and 4 late outcomes. The window would have to count a lost write while the link is congested.
`KnownIssueOverflowsAQueueOfLessThanTwoPieces` shows the first overflow.
