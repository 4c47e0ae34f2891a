# A large frame among small ones was retried on one undeclared link after another

**Found by.** An independent tester, a model.

**Symptom.** Without a fault, a frame of 0.6 s among frames of 0.01 s got 10 to 12 attempts on undeclared links with short
queues, and was dropped, in 3 of 4 runs. This is a remainder of [large-frame-revoked](large-frame-revoked.md).

**Cause.** Each link loses packets in its first large frame, and a piece that waits for its retransmission looks like a cut
path. The frame's earlier forecasts protected only an attempt that advanced, and each retry was predicted from the small frames.

**Fix.** When two attempts of a frame of over four times the mean size have forecast far more than was predicted, the lesser forecast replaces the
prediction. An attempt on a live receiver then gets that long, and yields only if that much time is left. Six runs, two of
them with frames of 0.75 s, dropped nothing.

**Failed attempts.** The first version applied to every frame, which [cost frames behind two slow links](second-slow-attempt-never-retried.md).

**Cost.** A real cut path in such a frame's second attempt is revoked only after that forecast.

**Tests.** `RetryTest.ALargeFrameKeepsAnAttemptThatLosesPacketsOnASecondLink`.
