# A stalled run took the whole limit of unreleased frames

**Found by:** `./dev unreleased-frames 1000000`. No release had it.

**How it showed:** While the workers of a run with 1,000,000 frames stalled for 15 s, the concurrent run lost 492 frames.

**Cause:** The stalled run reached the cluster's limit of 1,048,576 frames, which refused the frames of all runs.

**Fix:** At the limit, a partition is refused only if it holds at least an equal share of it. Frames without an owner count for every partition.
The cost is memory: two runs can hold 1.5 times the limit, and 32 about four times. A fixed reserve for each run was rejected, because one run at 11 kHz needs 39,000 frames.

**Test:** `RunKeepsItsShareOfUnreleasedFramesBesideAStalledOne`.
