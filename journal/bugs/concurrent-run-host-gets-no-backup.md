# A healthy host of a concurrent run counted as unable to take a backup

**Found by:** an independent tester, a model, in 3 of 3 runs, as a regression from [the separate pacing of runs](backups-shared-between-runs.md).

**How it showed:** Each run had one host, and a frame of the first was too large for the other's link to carry without a delay. A worker hung until a
ring was nearly full. The senders freed the frame with all copies on one host, whose loss then lost it.

**Cause:** Another run's frames yielded only to the first backup of a frame without a running owner. `awaits_other_host` asks the same eligibility.

**Fix:** They also yield to the second host of a frame whose senders are full or have released it, if no other receiver is eligible.

**Cost:** That backup can cost the other run frames: P7 goes first.

**Test:** `CopyPolicyTest.SlowLinkOfAnotherRunIsTheSecondHostOfAFrameThatAFullSenderMustRelease`.
