# A scrape, or a selection by names, caused an election

**Found by:** An independent tester, a model.

**How it showed:** With 60,000 unreleased frames, each `GET /metrics` changed the leader. So did `tfb drain` with 700 names.

**Cause:** Every status described each saved frame, with names, in one step of the replica's thread. A selection compared each name with
each pattern.

**Fix:** A status has counts, and only if there are at most 2,048 frames. Otherwise `WaitScanner` visits the frames in steps of 1 ms, for
`tfb status`, `tfb frames --waiting` and the leader's metrics; other commands no longer wait for it. `NodeMatcher` indexes the patterns by
their literal prefixes.

| Other option | Why not |
|---|---|
| Counts that each transition updates | What a frame waits for depends on liveness and reports, which change without a transition |
| A scan that always runs | Its answer would be seconds old at 1,000,000 frames, and it costs time while nobody asks |

**Cost:** Above 2,048 frames, a status needs a second request, and its counts are of the scan's duration, not of one moment.
`tfb frames --waiting` lists at most 100,000 frames.

**Tests:** `WaitScanTest`, `NodeMatcherTest`.
