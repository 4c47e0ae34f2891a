# Smaller frames did not correct a rate measured during a fault

**Found by.** An independent tester, a model.

**Symptom.** Frames of 2 MB crossed a path of 1 Mbit/s. After its repair, with frames of 400 kB and one readout 1 s
late, 127 of 140 frames were dropped.

**Cause.** The fix of [bug-large-frame-revoked.md](large-frame-revoked.md) ignored every short sample of a far
smaller frame, and the samples were short because the link was fast again.

**Fix.** Such a sample is ignored only while the present rate predicts less than `stall_timeout` for that frame.
Otherwise it replaces the rate, which then holds only for frames of about its size.

**Cost.** None.

**Tests.** `LinkRateTest.SmallerFramesCorrectARateThatMispredictsThem`.
