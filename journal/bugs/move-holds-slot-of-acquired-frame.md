# A move of an acquired frame held a slot for 2 s

**Found by.** A tester, a model, with `farm_slowdown.toml`.

**Symptom.** While reconstruction was slow in the whole farm, 445 frames were refused although the checker saw a free slot.

**Cause.** The leader moves the queued frames of a blocked receiver. If its worker resumes and acquires such a frame before the receiver
sees the move, the receiver never confirms the move. The target held a complete copy until the timeout of 2 s. In one run, that was 1 of 883 moves.

**Fix.** A receiver withdraws an offer in the step in which it sees a move. So a report that has seen the move, and does not confirm it,
cancels it at once.

**Cost.** None. A move whose copy stalls still holds its slot for 2 s.

**Test.** `SupervisionTest.MoveOfAFrameThatAWorkerHasAcquiredFreesItsSlotAtOnce`.
