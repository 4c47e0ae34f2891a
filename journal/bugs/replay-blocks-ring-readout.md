# After a replay, a ring readout failed at every start

**Found by.** An independent tester, a model.

**Symptom.** Its first `publish_piece` threw "loans are held", although the sender had long released the replay's
pieces.

**Cause.** A new producer reserved the memory of every piece whose release was not polled.

**Fix.** It reserves none for a piece that the sender has released. Both events still arrive.

**Test.** `inherited_piece_test.cpp`.
