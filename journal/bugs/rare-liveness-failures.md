# Four seeds whose clusters do not settle (open)

**Found by.** Sweeps of unused seeds. Each also fails at `f357b9e7`.

| Seed | Violation | What is known |
|---|---|---|
| 80005099 | A receiver still has a backup 23 s after the run's end | Not traced. The last records before the stop are claims of backups, and their replacement. |
| `recovery-runs` 81000595 | Building does not resume in both runs | Not traced. It follows a forced recovery and a bootstrap, and the simulated operator finds runs 1 and 3 running. |
| 80000334 | The senders hold a frame after 10 s | One of two receivers is lost, so the only backup is on one host, and the senders must keep the frame. The rule seems to lack that case. |
| `operations` 71002042 | A frame waits for `senders` | It has no copy, and its only sender was removed. The simulated operator abandons only frames that wait for `holders`. |

Seeds 80031335, 80081824 and 80090519 have the first violation, and 80039842 the third. Nobody has reviewed the last two readings, so the rules are unchanged.

On real processes, one of 140 seeded fault runs of an independent tester, a model, held pieces for about 14 s, where its check allows 13.7 s.
That repeats in 4 of 4 runs, also at `f357b9e7`. It is not traced, and has no test.

**Tests.** The four `simulation_known_issue` tests with these seeds.
