# A restart began a run without receivers

**Found by:** An independent tester, a model.

**How it showed:** `run restart` of a stopped calibration whose receivers had been assigned elsewhere succeeded, and every frame was refused.

**Cause:** The transition keeps assignments through every restart, but the leader's check kept them only while the run was active.

**Fix:** The check keeps them for every restart, which is then refused.

**Test:** `RestartRequestTest.RestartOfAStoppedRunWhoseReceiversAreUnassignedIsRefused`.
