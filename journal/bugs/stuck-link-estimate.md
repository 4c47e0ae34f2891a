# A wrong link rate was never corrected

**Found by.** An independent tester, a model.

**Symptom.** After pieces of 64 bytes, an idle cluster with one readout 0.9 s late dropped all 80 frames of 9 MB
pieces. One move to a receiver on a slow, undeclared link left it 0 of 90 frames.

**Cause.** The rate of a tiny frame is its latency. The leader extrapolated it, refused the frames, and so never got
the attempt that would have corrected it. A copy lacks no sender, so the receiver counted it as complete at its first
check. That rate was far too high and could not fall, and every later attempt was revoked as slow.

**Fix.** A receiver reports the frame size for which its rate holds, and the leader extrapolates to four times that.
Copies are followed by their bytes, and give no sample. For any other source of a wrong rate: a prediction that has
denied an idle receiver its turns for `frame_deadline` is tested by one attempt, and the peak rate is replaced after
two advancing attempts in a row were revoked. Both triggers now save every frame, evenly.

**Cost.** A receiver whose undeclared link really is too slow for frames that are always old gets one wasted attempt
every 2 s, one receiver at a time, and only while the farm has no queue. The report grows by one field.

**Tests.** `StaleEstimateTest.*` and `LinkRateTest.*`.
