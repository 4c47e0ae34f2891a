# A monitor sampled a requeued frame twice

**Found by.** An independent tester, a model.

**Symptom.** With `buffer_bytes`, `tfb record` wrote a frame again after a worker had abandoned it.

**Cause.** A frame's identity was its piece table's checksum, which covers its offsets in the shared region. It was also
forgotten while the frame was in no slot.

**Fix.** The monitor also remembers its last 65,536 samples by run, frame id and piece checksums, except beside a
replay, which repeats frames on purpose.

**Cost.** About 3 MB per monitor.

**Tests.** `SharedRegionTest.MonitorDoesNotRepeatAFrameThatReturnsToAnotherExtent`.
