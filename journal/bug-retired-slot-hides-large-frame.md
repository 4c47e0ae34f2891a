# A frame that fits only a retired receiver is dropped as `no_credit`

**Open.** Release 0.2.0 has it too.

**Found by:** an independent tester, a model.

**How it showed:** The receiver with the largest `slot_bytes` was retired. Frames that exceeded the remaining slots were dropped as
`no_credit`, although the farm was idle. The reason should be `frame_too_large`: more capacity would not help.

**Cause:** `FrameAssigner::fits_any_receiver` counts every selected receiver, retired ones included.

**Fix:** Not attempted.

**Test:** `test_frame_that_fits_only_retired_receivers_is_too_large` is a strict expected failure. It passes if the retired receivers
have the same `slot_bytes` as the others.
