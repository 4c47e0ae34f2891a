# With a late readout, building never resumes after a short outage

Release 0.2.0 has it too.

**Found by:** an independent tester, a model.

**How it showed:** 3 senders fed 12 receivers at 100 or 357 Hz. One readout published its pieces 1.35 s late, which by itself dropped nothing.
Then another sender was partitioned from the receivers for 1 or 2.5 s, or the receivers paused for 1 s. Every later frame was dropped until
the run ended, up to 15 s after the outage, also across a failover. The drops were `transfer_timeout` without an attempt, and named a healthy sender.

Delays of 1.29 and 1.45 s had the same result. Building resumed with a delay of 1.2 or 1.6 s, or after an outage of 0.5 s.

**Cause, by reading:** The expired attempts make the farm look overloaded and stalled. `FrameAssigner::must_prefer_young_frames` then
passes over every frame with less than the allowance left. Unlike its branch for a cut sender, it does not check that a young frame exists.
No frame is complete that early, and only an attempt would end the state.

**Fix:** If no attempt is open, the youngest frame is not passed over for its age. Exempting it from that rule alone sufficed at 100 Hz.
At 357 Hz, `is_too_late_for_backlog` then passed over every frame, so it has the same exemption. Building resumed in 6 of 6 runs at 100 to
357 Hz. The checker still fails those runs, which drop frames around the outage. The same 7 of 150 `overloaded` seeds fail before and after.

**Tests:** `LateReadoutTest.BuildingResumesAfterACutIfNoFrameHasTheAllowanceLeft`, and `test_building_resumes_if_every_frame_is_complete_late`
at 357 Hz.
