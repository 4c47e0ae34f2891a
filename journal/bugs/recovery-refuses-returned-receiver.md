# A restoration frees the last copy of a frame whose receiver the log has as retired

**Found by:** an independent tester, a model. Release 0.2.0 behaves the same.

**How it showed:** A receiver was retired, the later survivor stopped, and the receiver was started again. It saved frames, and was lost with its disk,
along with the other replicas. The forced recovery ended its 13 frames as `unknown`, and the running senders freed the pieces of the 3 unreleased ones.
Those were never delivered (3 of 3 runs). If the survivor had seen the receiver's return, all 52 frames were `reconstructed`.

**Cause:** Registrations are not restored, so `AssignFrame` refuses the receiver as retired. `replay_save` then settles the frame as saved without
records. It should get another owner, as the frame of an unknown receiver does in `restore_from_backup`.

**Fix:** Whatever rule refuses the save, a frame that the journals have as unreleased, and that no receiver has complete, gets another owner or waits
for one. That includes a frame that its present receiver is still fetching. The receiver's released frames still end as `unknown`.

**Cost:** A receiver that the log has as retired delivers its frames a second time, marked, if it returns with its buffer after the recovery.
An independent tester, a model, saw this.

**Test:** `test_forced_restoration.py`: `test_frame_of_a_receiver_that_returned_from_retirement_is_restored`;
`restoration_plan_test.cpp`: `TheSendersKeepAFrameThatItsRetiredOwnerLacks`.
