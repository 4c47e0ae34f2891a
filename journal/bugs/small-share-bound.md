# Small shares can miss the bound of 1.1 frames (partly open)

**Found by.** An independent tester, a model.

**Symptom.** Without a fault, one of eight unequal receivers saved 9 frames for a share of 10.22.

**Cause.** Stride scheduling keeps a count within one frame of its share of virtual time, and the window's total is
off too. Orders with a lag bound, such as Tijdeman's rule, have that lag at both ends of a window, and
[gain nothing](../small-farms.md).

**Fix.** `BalanceWindow` keeps the leader's saves of the last 60 s. They give each receiver a time before which a save would
be one too many, and one after which it would be one short. Turns move only to meet these. The rule aims for a bound of 1, and
leaves the other 0.1 frames for the error of the share.

| Farms with shares of 4 to 16 frames, or the `balance` profile at 1 to 7 Hz | Stride | With the window |
|---|---|---|
| 1,000 farms without latency or faults | 459 fail | 2 |
| 150 seeds without faults | 6 | 0 |
| 400 seeds with faults | 19 | 6 |

The last two rows are of a prototype, and the seeds also chose its margin. The `balance` profile draws small shares again:
2 of its seeds 1 to 400 fail, by at most 0.09 frames.

A new leader at first had no saves of the last window. Every replica now keeps them in `SaveHistory`. Their intervals come from the
log entries' labels, so a replica that has restarted gets them by its replay, back to its latest snapshot.

| Eight unequal receivers with shares of 6 to 12 frames, 96 seeds | The leader's own saves | Those that it saw as a follower | Those of the log |
|---|---|---|---|
| One leader is killed | 93 fail | 0 | 0 |
| Three are killed, 25 s apart | 72 | 39 | 0 |

**Open.** With three failovers, one of the seeds 1 to 200 still fails: in seed 192, a receiver saves 11 frames for a share of 12.27.
That was not traced. `FailoverBalanceTest` runs seeds 1 to 6.

A share depends on which receivers turn out to be healthy for the whole window. A later fault changes it, after the
frames were assigned, and the margin for that is 0.1 frames. The first window of a run is also extrapolated.

**Failed attempts.** Aiming for the whole bound of 1.1 left 10 of the 400 seeds. Taking the window's total from its count
alone, which can be off by one, left 7 of the 1,000 farms.

**Cost.** Each replica keeps 16 bytes per frame of the last minute. The leader keeps 8 more, and visits about 32 receivers per frame.

**Tests.** `BalanceWindowTest.SmallSharesOfUnequalReceiversStayWithinTheirBound`. `FailoverBalanceTest` and `SaveHistoryTest`.
`test_small_shares_stay_within_their_bound` has faults of receivers, and is an expected failure.
