# Wrong ids of half of the readouts set the boundary of a restart

Found by an independent tester, a model. Two of four readouts published ids that were 100,000 too high while the other two
stalled. `run restart --include` took effect 100,000 frames late.

**Cause.** So that a stall does not put the boundary in the past, the readouts that still publish give the position if they are
at least half. That also let them confirm a jump.

**Fix.** Half of the readouts move the boundary only over consecutive ids. A gap needs over half of those that remain.

**Cost.** If the ids really jump while half of the readouts stall, the boundary lies before the jump.

**Test.** `ReadoutStallTest.WrongIdsOfHalfOfTheReadoutsDoNotMoveTheBoundary`.
