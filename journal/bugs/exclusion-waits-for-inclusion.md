# An exclusion just after an inclusion waited for its boundary (open after `run restart`)

**Found by:** An independent tester, a model; see [inclusions-add-up-delays.md](inclusions-add-up-delays.md).

**How it showed:** A sender failed within 0.6 s after another's inclusion, and the frames up to that boundary were dropped although it was excluded at once.

**Cause:** No set could begin below the latest boundary.

**Fix:** `ChangeSenders` that only excludes may begin below it. It removes the senders from every set from there on, and the inclusion keeps its boundary.

**Open:** If either change is a `run restart`, the exclusion still waits, and costs up to 0.6 s of frames. The boundaries of a series ascend, so the change would have to apply to a
run that is already continued, and a restoration repeats the sets of only the latest run.

**Cost:** None.

**Tests:** `RestartRequestTest.ExclusionJustAfterAnInclusionCostsNoFrame`; `KnownIssueExclusionJustAfterAnInclusionWaitsForItsBoundary` is expected to fail.
