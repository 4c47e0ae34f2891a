# A leader dropped frames while it had idle time

**Found by.** The runs of 128 x 128 at 11,245 Hz on limited links, which saved 86 and 96%.

**Symptom.** Drops as `scheduler_unavailable`, with the leader's thread at 0.85 core and other cores idle.

**Cause.** Each 50 ms above 90% lowered the rate limit. Most of a frame's cost comes 250 ms after its assignment, so the limit fell
five times before the load did, and then rose five times too often.

**Fix.** The leader holds frames only while its input is behind. [load-limiter.md](../load-limiter.md) has the options.

**Cost.** Before its first drop, an overloaded leader reads reports later than it did.

**Tests.** `LeaderLoadTest.ABusyThreadThatKeepsUpSetsNoLimit` and `TheLimitOfAPastOverloadRisesWhileTheThreadIsBusy` fail without the fix.
`StallsCostNoFrameIfTheCostsFollowALongAttempt` has the delayed costs, but the former limiter passes it too.
