# Event streams could not resume beside a silent follower

**Found by.** An independent tester, a model.

**Symptom.** After a restart of `tfb api`, 186 of 250 streams failed.

**Cause.** Each stream's first page waited twice for the follower, on two threads, and the jobs of clients that had left
stayed queued.

**Fix.** One job reads up to 32 different positions after one round of status requests. The queue has only present
subscribers. Heartbeats have their own timer. Not waiting for the followers was rejected: they fill the leader's gaps.

**Tests.** `test_streams_resume_together_beside_a_silent_follower`.
