# Receivers missed their share in a long soak (partly open)

**Found by.** Earlier audits and sweeps, by models.

**Symptom.** One hour on separate machines had 45 violations of P5, by 10 to 16%. The checker reported a deviation of
155,929% for a window that an outage nearly filled. In `slow-hosts` seed 36, a receiver saved 17 frames for a share of 15.24.

**Cause.** The deviation was one frame against a share of almost 0, which is within the bound. In seed 36, a turn was
0.86 strides late, so the window that began with it had one turn too many. The soak's violations probably came from
revocations on a host that had lost CPU time, which forfeit turns.

**Fix.** The checker measures a share below 11 frames against 11. The leader [counts the last window](small-share-bound.md), and
delays a turn that would be one too many. `slow-hosts` seeds 1 to 48 pass. The soak was not repeated.

**Long stalls** are [fixed since](../late-turns.md). A host that kept stalling for over 240 ms still forfeited turns. Its frames must either wait through the
stall, which takes the time for their retry if the host has really failed, or be made up between the stalls. The second was tried,
with the shorter strides that follow a failed path. It breaks the promise that a returning receiver gets no burst, and does not
suffice for dense stalls, so it was not kept. One of eight receivers, with a share of 750 frames:

| Stall, period | Saved | With turns made up |
|---|---|---|
| 300 ms, 1 to 3 s | Within 10% | Within 10%, but a burst of 29 frames for 25 in 2 s |
| 500 ms, 5 s; 700 ms, 5 s; 1 s, 8 s | 672; 613; 662 | Within 10%, but such a burst |
| 400 ms, 1 s; 500 ms, 3 s; 700 ms, 1 s | 580; 607; 78 | 594; 667; 93 |

With a share of 75 frames, all these cases pass unchanged.

**Open: idle windows.** Above 1 kHz, a turn has several frames. The leader cannot know that the frames are about to end, so some
window has only the last turn, and a share near 0. Any turn of two frames then exceeds 1.1. The only fix is to give up
[such turns](../multi-frame-turns.md), which lowers the highest loss-free rate from 4,500 to 1,800 Hz.

**Tests.** `test_window_that_an_outage_nearly_fills_stays_within_the_tolerance` and
`BalanceWindowTest.ALateTurnIsNotOneTooManyAWindowLater`. `test_long_turns_stay_within_the_bound_of_an_idle_window` is an expected failure for idle
windows.
