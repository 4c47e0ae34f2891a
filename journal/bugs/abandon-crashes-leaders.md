# `tfb abandon` ended two leaders after a forced recovery

**Found by.** An independent tester, a model.

**Symptom.** The leader exited with `map::at`. The command went on to the next leader, which exited too.

**Cause.** After lost decisions, the state records a lost frame as `unknown`. The leader removed a frame from its retry
queue only for the result `lost`, and then looked it up in the state.

**Fix.** Every release removes the frame from the queues. The state also turns a drop into `frame_records_lost`, which
the leader ignored in the same way: that frame stayed in the tracker and the queues. It is now handled like the drop.
A continuation or a settled start removes frames without any event, which crashed the leader in the same way if one
waited for a retry. Such a frame now returns to the queue of new frames.

**Cost.** Two map lookups for each release.

**Tests.** `RecoveredLeaderTest.*`.
