# An exclusion after an id gap began in the past

Found by an independent tester, a model, in the first fixes of run control. One of two senders died, the ids
jumped, and 232 frames were then dropped in both runs.

**Cause.** Only ids that most senders have confirmed a jump.

**Fix.** Sixteen consecutive ids of the remaining readouts confirm it too.

**Test.** `RunTest.JumpWhileHalfOfTheSendersAreDownMovesTheBoundary`.
