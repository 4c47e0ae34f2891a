# Receivers missed their share in a long soak (partly open)

**Found by.** Earlier audits and sweeps, by models.

**Symptom.** One hour on separate machines had 45 violations of P5, by 10 to 16%. The checker reported a deviation of
155,929% for a window that an outage nearly filled. In `slow-hosts` seed 36, a receiver saved 17 frames for a share of 15.24.

**Cause.** The deviation was one frame against a share of almost 0, which is within the bound. In seed 36, a turn was
0.86 strides late, so the window that began with it had one turn too many. The soak's violations probably came from
revocations on a host that had lost CPU time, which forfeit turns.

**Fix.** The checker measures a share below 11 frames against 11. The leader [counts the last window](bug-small-share-bound.md), and
delays a turn that would be one too many. `slow-hosts` seeds 1 to 48 pass. The soak was not repeated.

**Open.** A host that keeps stalling for over 240 ms still forfeits turns. A new leader has no count of the last window, so a late turn
just after a majority outage can still be one too many. Above 1 kHz, one turn can exceed the bound of a window that is mostly idle.
No fix was attempted for these three.

**Tests.** `test_window_that_an_outage_nearly_fills_stays_within_the_tolerance` and
`BalanceWindowTest.ALateTurnIsNotOneTooManyAWindowLater`. `test_open_flow_control_bugs.py` has expected failures for long stalls,
failovers and idle windows.
