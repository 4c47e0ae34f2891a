# Some overloads of a link save too little, or name other nodes (partly open)

**Found by.** Earlier audits and sweeps, by models.

**Symptom.** 12 of 300 new `overloaded` seeds failed.

| Seeds | Cause | State |
|---|---|---|
| 5 | A sender has an outage during the overload. The open attempts then share the bottleneck, and all expire | Open |
| 3 | With 25 Gb/s receivers, the goodput is 91 to 95% without a fault. In the traced seed, admissions and saves come in waves | Open |
| 4 | A rack of receivers is the bottleneck. Its attempts expired while the farm looked overloaded, and the drops named senders | Fixed if no sender stands out |

**Fix.** If no sender stands out, an attempt that later ones have overtaken is a `transfer_timeout` of its own path. With the other
fixes of flow control, 6 of 200 further seeds fail, and 10 before. That is within the noise of a reshuffle.

**Failed attempts.** A congested send window was shared among the oldest 2 or 8 pieces only, so that those end first. In the 22 seeds
with the lowest goodput, the mean rose from 96.0 to 96.3%, and 3 failed instead of 4. That does not justify the risk to slow
connections; see [long-wire-times.md](../long-wire-times.md).

In 9 of 400 later seeds, 7 were a goodput that waves of half-built attempts lowered, 5 of them after a fault, and 2 were
names. Three more changes were tried on the 24 seeds with the lowest goodput, and none was kept:

| Change | Failures | Mean goodput |
|---|---|---|
| None | 6 | 93.9% |
| Under overload, drop an attempt whose forecast needs 1.5 times its remaining time | 5 | 94.0% |
| The same with 2.5 times | 7 | 94.4% |
| No sample from an expired attempt that spans a sender's outage | 6 | 93.8% |

**Tests.** `DropAttributionTest.AnOvertakenAttemptThatExpiresIsNoSharedBottleneck`. `test_overloaded_links_keep_their_goodput` is an
expected failure.
