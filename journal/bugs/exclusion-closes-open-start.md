# An automatic exclusion closed an open start at frame 0

Found by an independent tester, a model. One of two readouts was silent from the start, and the next run had
1,000,000 drops of frames that never existed.

**Cause.** The automatic continuation had its own copy of the operator's code, without the step that passes an
open start on.

**Fix.** Both use `prepare_continuation`. Without a common frame, the start is the first of the consecutive
ids that the remaining readouts publish; without those, it stays open.

**Cost.** None.

**Tests.** `ExclusionTest.ExclusionDoesNotFixAnOpenStartAtItsLowerBound`.
