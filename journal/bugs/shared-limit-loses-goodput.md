# Open: a limit that all paths share loses goodput and the balance

**Found by:** An independent tester, a model. Release 0.4.0 has it too.

**How it shows:** Four senders of 10 kB at 50 Hz share one limit on their traffic with the receivers, in both directions. All runs were on a busy machine.

| Limit, of the load | Receivers | Runs | Drops | Allowed | Also |
|---|---|---|---|---|---|
| 72% for 25 s | 16 or 32 equal ones | 4 | 484 to 598 | 363 | |
| 72% for 66 s | 8 and 8, with capacities of 3:1 | 3 | 1,529 to 2,128 | 960 | Shares missed by 58 to 85% |
| 36% for 9 s | The same | 24 | 339 to 376 | 289 | Up to 229 drops had a wrong name |

Hundreds of attempts are revoked as `missing_senders`, and many drops name one receiver's link, which has no limit.

**Cause:** Not traced. The simulator does not show it: behind one uplink of all senders, 24 runs saved 92 to 96% of the capacity, and named no healthy node.

**Fix:** None.

**Test:** `test_limit_that_all_paths_share_keeps_its_goodput_and_names_its_senders` is a strict expected failure with the last row. With a limit of 72%, a run of 12 s came
within one drop of the bound, so that test would pass by chance.
