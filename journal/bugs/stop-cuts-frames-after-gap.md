# A stop cut off the frames after a gap

Found by an independent tester, a model, in the first fixes of run control. Exactly half of the senders
stalled for 0.7 s, just after a jump of the ids.

**Cause.** Half of the senders sufficed for the stop, but only more than half confirm a jump.

**Fix.** Half suffice only when the others have been silent for the drop age.

**Test.** `RunTest.StopKeepsTheFramesAfterAGapWhileHalfOfTheSendersStall`.
