# Open: a refetched frame can take two extents

**Found by.** A sweep of the simulator's `extents` profile, in seed 50204378.

**Symptom.** A frame is refused although the ledger shows room for it on a healthy receiver.

**Cause.** That receiver has restarted with an old buffer. A stale slot overlaps the extent of a saved frame that it must fetch again, so it
builds that frame elsewhere, 3 ms before it clears the slot. The log still reserves the first extent, and the report the second,
until the frame leaves the receiver.

**Not fixed.** The fetch could wait for the stale slot's verdict, but that can need an absent node, and would delay a saved frame.

**Test.** `simulation_known_issue_refusal_despite_a_free_extent`, as an expected failure.
