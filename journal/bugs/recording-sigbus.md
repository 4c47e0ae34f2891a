# An unreadable sector in a recording killed its reader

**Found by.** An independent tester, a model.

**Symptom.** `read_recording` and `tfb replay` ended with SIGBUS.

**Cause.** The reader verified a frame through the mapping, where a read error is a signal.

**Fix.** It loads each range with `MADV_POPULATE_READ` first, which returns the error. A sector that fails after its
frame was verified and evicted from memory still raises SIGBUS, as for any view of a file.

**Test.** `RecordingTest.UnreadablePageIsAnErrorAfterTheCompleteFrames`.
