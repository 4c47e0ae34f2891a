# A cut data link led to no exclusion with a long delay

Found by an independent tester, a model, in the first fixes of run control. With `auto_exclude_after_s = 20`,
the sender was excluded late or never.

**Cause.** The evidence needed stalled attempts on two receivers at once, and the leader soon tries only one
at a time.

**Fix.** The receivers that lack the sender's pieces are collected since the last save, and the evidence lasts
for the drop age.

**Test.** `ExclusionTest.CutDataPathsAreTimedWhileOnlyOneAttemptIsOpen`.
