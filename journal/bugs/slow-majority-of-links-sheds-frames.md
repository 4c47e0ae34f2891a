# Slow links of most receivers drop frames that the others could take (partly open)

**Found by.** An independent tester, a model.

**Symptom.** The links of 24 of 32 receivers are throttled to 0.3 Mbit/s, or 1.1 s for a frame. The other 8 can carry all 83 Hz. Yet 7 of 8
runs dropped 0.5 to 54% of the frames, typically 35% and mostly as `no_bandwidth`. `status` and `diagnose` named the 8 healthy receivers.
Before the work on speed, 6 of 8 runs dropped 8 to 68%. The control run passes.

**Cause.** The writes to the slow receivers filled the senders' windows, and each failed attempt gave its receiver its turn back, so they kept getting attempts.

**Fix.** See [path-isolation.md](../path-isolation.md).

**Open.** Each slow receiver must lose one frame before it is known, which [costs about 7%](../path-isolation.md#measurements) of a run of 12 s on saturated CPUs.

**Tests.** `ASlowUplinkOfSomeReceiversDelaysNoOtherPiece`, `ReceiversThatKeepFailingGetFewAttempts`. `KnownIssueFramesAreDroppedIfMostLinksSlowDownOnSaturatedCpus` is an expected failure.
