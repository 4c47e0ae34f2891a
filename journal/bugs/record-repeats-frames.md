# A monitor sampled a frame again in another slot

**Found by.** An independent tester, a model.

**Symptom.** After a receiver had [carried its frames over](version-1-buffer-append.md) to a new buffer, `tfb
record` wrote them twice.

**Cause.** The monitor remembered one frame per slot index.

**Fix.** It remembers the frames themselves, for at least as long as a slot has them.

**Test.** `FrameBufferTest.MonitorDoesNotRepeatAFrameThatChangesItsSlot`.
