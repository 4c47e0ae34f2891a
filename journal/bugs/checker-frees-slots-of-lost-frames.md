# The checker reported refusals although every slot was full

- **Found by:** an independent tester, a model.
- **Symptom:** After a stall and a wipe of all receivers and one sender, it reported over 300 `refusal` violations.
- **Cause:** It ended a lost frame's slot use at the save, assuming that the fault excludes the receiver. A fault of all receivers excludes
  none.
- **Fix:** The slot is in use until the ledger releases the frame.
- **Cost:** The checker does not judge how soon a frame is recorded as lost.
- **Test:** `test_lost_frame_has_its_slot_until_its_release`.
