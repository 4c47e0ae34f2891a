# New frames took every slot that a move needed

**Symptom.** An independent tester, a model, found it. In an overloaded farm, a blocked receiver's
frames still waited after 47 s, and 3 to 5 healthy frames failed after 30 s without a second receiver.

**Cause.** Moves were tried every 50 ms, and the leader gave each credit to a new frame at once. An
owner's frames were tried in slot order.

**Fix.** While a frame waits for a target, new credit runs the mover before the leader assigns frames.
The oldest frame goes first, and each finished move restarts the 30 s of that owner's other frames.

**Cost.** While a frame waits for a target, each round of the leader reads the credit of the full
receivers.

**Test.** `move_priority_test.cpp`.
