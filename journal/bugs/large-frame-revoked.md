# A large frame among small ones was revoked until it was dropped

**Found by.** An independent tester, a model.

**Symptom.** Without a fault, on undeclared links of 20 Mbit/s, 12 to 15 of 15 frames of 1.6 MB among frames of 8 kB
were dropped, each after about 17 revocations.

**Cause.** A small frame fits the burst that a link allows, so it gave a peak rate far above the link's. The large
attempt looked late, and each retry was predicted at that peak again.

**Fix.** The leader remembers the forecasts of a frame's revoked attempts. An attempt that ends in time stays unless
those were clearly quicker. At the receiver, a frame of over four times the measured size replaces the rate, and short
samples of far smaller frames no longer raise it. All 1,500 frames are now saved.

**Cost.** Such a frame can still lose its first attempt, about 0.1 s.

**Tests.** `RetryTest.ALargeFrameKeepsAnAttemptThatIsAsSlowAsItsLast` and
`LinkRateTest.FramesThatFitABurstDoNotSetTheRateOfLargeOnes`.
