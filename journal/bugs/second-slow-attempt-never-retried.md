# A retry behind a second slow link stayed there until its frame was dropped

**Found by.** An independent tester, a model, in [the fix for large frames](large-frame-retries-on-undeclared-links.md).

**Symptom.** With 7 of 24 receivers behind one slow uplink, 2 to 5 of 65 frames were dropped, while the other receivers were idle.

**Cause.** Two slow forecasts were taken for a property of the frame, although they were one of two links. No retry then
seemed to fit, even for an attempt that would itself end too late.

**Fix.** That rule applies only to a frame of over four times the mean size, and never keeps an attempt that is silent or would
end too late.

**Tests.** `RetryTest.AFrameLeavesASecondSlowLink`.
