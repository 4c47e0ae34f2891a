# An automatically retired job exited with the only copies of lost frames

**Found by.** An independent tester, a model.

**Symptom.** A job was cut off beyond `retire_after_s`, and then a sender lost its buffer. Its 10 saved frames were recorded as lost, and the job
returned and exited with them.

**Cause.** Whether the job had a last copy was judged once, at the retirement, which then dropped its copies from the log.

**Fix.** `RetireJob` stores the job's name in each frame of which it had a copy, and the state refuses to record such a frame as lost. It waits
for `holders` until the job delivers it or an operator abandons it. The name is never cleared: a process with that name on another machine
says nothing about the first one.

Two more paths gave up such a copy, also after `tfb retire`. A superseded process exited with its copy of a frame that was already lost; it now
writes a quarantine file. A process that was restarted after the retirement deleted the copies that its view lacked; it now claims them.
If the frame is already lost, that copy becomes a file too. The first version adopted it as a late frame, which can follow `RunEnd`; the
simulator found that in 3 of 2,400 seeds.

**Cost.** If the job is really gone, the frame occupies a slot until `tfb abandon`. After a retirement, a restarted receiver keeps its spare
copies in their slots until those frames are released. Each frame record is 32 bytes larger in memory.

**Tests.** `JobMonitorTest.OnlyAnOperatorRecordsTheFrameOfARetiredJobAsLost`, `ReceiverClaimsTest.SupersededProcessWritesItsCopyOfALostFrameBeforeItExits`,
`ReceiverClaimsTest.FrameFromBeforeARetirementIsClaimedAfterTheRestart` and `BackupFromBeforeARetirementIsClaimedAfterTheRestart`.
