# Open: an overloaded sender link is not shed in time

**Found by.** An independent tester, a model.

**Symptom.** Six senders have pieces of 20 kB at 50 Hz, for 24 receivers. One sender's link is limited to 6 Mbit/s, 75% of its load, for 9 s of 16.
The checker failed 4 of 5 runs, with up to 63 avoidable drops and outcomes after up to 2.55 s. At `bfbfa933` it failed none of 5. Between 109 and 138 attempts
expired, against 16 to 36. At half of the load or less, both versions fail.

**Cause.** Not found. The link's queue delays that sender's statuses, so its frames are assigned early, outside the window; that is old. The first guess for the regression was
[the evidence of an overload](../overload-evidence.md), which takes such a silence for a stall. Two changes neutralised both of its rules, and did not cure it (three runs each, six clusters on 4 cores):

| Change | Avoidable drops | Expired attempts |
|---|---|---|
| A silence is a stall only if its sender has declared stalls and states no queue on its link | 2, 8, 12 | 74, 138, 142 |
| That, and every expiry is a sample | 0, 13, 27 | 129, 84, 112 |
| `bfbfa933`, beside the first row, one run | 0 | 24 |

So another change since `bfbfa933` probably has a part in it, such as those of the send window. No bisection was run.

**Fix.** None; neither change was kept.

**Tests.** None.
