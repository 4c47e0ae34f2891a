# The simulator's checker expected the next run's senders for an old attempt

Found by a sweep of simulator seeds: 12,021,255 and 12,059,953 failed with "builds frame from the wrong senders".

**Cause.** A false alarm. A continuation revoked an attempt and passed its frame id to the next run. The receiver then got
a view from before that entry, and began the attempt with the senders of the attempt's own run, which is right. The checker
compared them with the run that had the id by then. A revoked attempt cannot be saved.

**Fix.** The checker compares with the run in the attempt's key. That alone would accept an assignment in the wrong run, so
it now requires at the assignment that the key's run has the id, as it already did at the save.

**Tests.** `AcceptsAnAssignmentOnlyInTheRunThatHasTheFrameId`, and seed 12,021,255 in `ctest`.
