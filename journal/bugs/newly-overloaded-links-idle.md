# Receiver links that became overloaded were partly idle

**Found by.** The simulator, and CI when the miss grew.

**Symptom.** If all 40 receiver links fell to 80% of their load, most seeds saved 92 to 94% of the capacity, and one in twelve about 80%.

**Cause.** Two attempts stalled at the onset. For a whole drop age after their reports, the window did not grow to the number of links,
so a quarter of them was idle. In the worst seeds, some links then had three attempts and others none, and each third attempt expired.

**Fix.** A report of a stall holds the window only for the allowance, since an attempt that stays stalled repeats it. Once the farm has
met a limit, a receiver is chosen last as soon as it has its share of the open attempts, not one more.

| 48 seeds | Below 95% | Mean | Lowest |
|---|---|---|---|
| Before | 29 | 93.5% | 79.5% |
| Only the choice of the receiver | 30 | 94.1% | Over 86% |
| Both | 0 | 98.9% | Over 95% |

**Wrong guess.** That turns which stay due caused the deep queues. Forfeiting them in an overload changed nothing.

**Cost.** Of 60 unused `overloaded` seeds, 4 failed before and 3 after; one of those fell from 93 to 86%.

**Test.** `test_receiver_links_that_become_overloaded_are_used_and_no_sender_is_named`.
