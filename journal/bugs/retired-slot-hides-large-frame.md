# A frame that fits only a retired receiver is dropped as `no_credit`

**Fixed.** Release 0.2.0 has it.

**Found by:** an independent tester, a model.

**How it showed:** The receiver with the largest `slot_bytes` was retired. Frames that exceeded the remaining slots were dropped as
`no_credit`, although the farm was idle. The reason should be `frame_too_large`: more capacity would not help.

**Cause:** `FrameAssigner::fits_any_receiver` counts every selected receiver, retired ones included.

**Fix:** Retired receivers do not count. Drained and silent ones do, because they can return. If no selected receiver remains, the
reason is `no_credit`.

**Test:** `RetiredSlotTest` and `test_frame_that_fits_only_retired_receivers_is_too_large`.

**Cost:** None: only the reason of a drop changes. `cap_restored_size` also counts retired receivers. It is unchanged, and untested
for a forced recovery with unequal `slot_bytes` whose largest receiver is retired.
