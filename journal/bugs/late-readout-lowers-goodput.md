# With a late readout, an overloaded link saves little of its capacity (open)

**Open.** Release 0.2.0 saves nothing in this case, and so does the parent of 71be198.

**Found by:** an independent tester, a model.

**How it showed:** 3 senders with links of 10 Mb/s fed 12 receivers with pieces of 20 kB at 100 Hz. A link carries at most 62 frames/s,
of which P9 promises 95%. One readout published its pieces late.

| Readout delay | Saved frames/s | Runs |
|---|---|---|
| None, or 0.8 s | About 59 | 1 each |
| 1.2 s | 51 | 1 |
| 1.35 s | 34 to 35 | 3 |
| 1.45 s | 18 | 1 |

With the source after release 0.4.0, 25 runs with 1.35 s on a busy machine saved 0 to 30 frames/s, with a median of 9. After the
[fix of the shedding](sender-link-overload-is-not-shed.md), 20 runs with seven clusters on four cores saved 6 to 36, with a median of 34.

The other frames were dropped as `no_bandwidth`. The scenario checker accepted the runs with 1.2 and 1.35 s.

**Cause, by reading:** While it sheds, `FrameAssigner::must_shed` requires that a frame has the allowance for a retry left after its
attempt. A frame that is complete this late hardly has that, so frames are shed even while no attempt is open and the link is idle.

**Fix:** Not attempted.

**Test:** `test_overloaded_link_keeps_its_goodput_with_a_late_readout` is a strict expected failure. It passes with a delay of 1 ms.
