# Small shares can miss the bound of 1.1 frames (partly open)

**Found by.** An independent tester, a model.

**Symptom.** Without a fault, one of eight unequal receivers saved 9 frames for a share of 10.22.

**Cause.** Stride scheduling keeps a count within one frame of its share of virtual time, and the window's total is
off too. Orders with a lag bound, such as Tijdeman's rule, have that lag at both ends of a window, and
[gain nothing](small-farms.md).

**Fix.** `BalanceWindow` keeps the leader's saves of the last 60 s. They give each receiver a time before which a save would
be one too many, and one after which it would be one short. Turns move only to meet these. The rule aims for a bound of 1, and
leaves the other 0.1 frames for the error of the share.

| Farms with shares of 4 to 16 frames, or the `balance` profile at 1 to 7 Hz | Stride | With the window |
|---|---|---|
| 1,000 farms without latency or faults | 459 fail | 2 |
| 150 seeds without faults | 6 | 0 |
| 400 seeds with faults | 19 | 6 |

The last two rows are of a prototype, and the seeds also chose its margin. The `balance` profile draws small shares again:
3 of its seeds 1 to 400 fail, by at most 0.09 frames.

**Open.** A new leader has no saves of the last window, the first window is extrapolated, and a fault that the leader does not see
changes the shares.

**Failed attempts.** Aiming for the whole bound of 1.1 left 10 of the 400 seeds. Taking the window's total from its count
alone, which can be off by one, left 7 of the 1,000 farms.

**Cost.** The leader keeps 8 bytes per frame of the last minute, and visits about 32 receivers per frame.

**Tests.** `BalanceWindowTest.SmallSharesOfUnequalReceiversStayWithinTheirBound`. `test_small_shares_stay_within_their_bound`
has failovers, and is an expected failure.
