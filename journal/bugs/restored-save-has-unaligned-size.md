# A save that is restored without its assignment can never be fetched

**Found by:** an independent tester, a model. Release 0.2.0 behaves the same.

**How it showed:** A receiver's `slot_bytes` was raised after the later survivor had stopped. It saved frames above the old size, and lost its disk
along with the other replicas. After the forced recovery, its 3 unreleased frames kept waiting for `transfer`, although the senders had the pieces.
The receiver logged `malformed_piece`, and the backups stalled (3 of 3 runs). If the survivor had seen the new size, all were `reconstructed`.

**Cause:** The replayed assignment exceeds the log's `slot_bytes`, and is refused. `replay_save` then calls `save_frame` without a size, so `frame_bytes`
is the unaligned payload size, 42 instead of 192. By the code, the same holds if the assignment precedes the journal's oldest checkpoint.

**Fix:** The save gets its assignment's size, or else the bound of its padding. `restore_saved_frame` had the same mistake: it cut a known size down to
the log's `slot_bytes`. `AssignFrame` refuses the true size, so `save_on_owner` uses `RestoreFrame` and `RestoreOwner` instead. Relaxing `AssignFrame`
was rejected, because replicas of two versions would then apply one entry differently.

**Cost:** The first `frame_saved` record of such a frame names the receiver `unknown`.

**Test:** `test_forced_restoration.py`: `test_restored_frame_has_its_aligned_size_after_a_lost_increase_of_slot_bytes`;
`restoration_plan_test.cpp`: `AFrameAboveTheLoggedSlotBytesKeepsItsSizeAndOwner`.
