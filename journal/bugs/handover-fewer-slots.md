# A superseded receiver left frames for which its successor had no slot

**Symptom.** An independent tester, a model, found it. A successor with 2 slots replaced a process with
6 last copies. The old process delivered 2 and exited; 4 were lost.

**Cause.** A frame without a slot was in no report, and the leader took that for "the owner has it".

**Fix.** Reports list such frames, and `CopyInventory::is_in_owner_slot` requires a running owner that
reports no lack. Reporting them as missing was rejected: it opens attempts that have no slot to write
to.

**Cost.** A superseded process also waits while its successor is down.

**Test.** `copy_policy_test.cpp`: `FrameThatHasNoSlotOnItsOwnerIsRequiredOfASupersededProcess`;
`copies_test.cpp`: `ReportsTheFramesForWhichItHasNoSlot`.
