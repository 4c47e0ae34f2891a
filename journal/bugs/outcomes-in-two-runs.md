# A frame id had an outcome in two runs of a series

[Lazy inheritance](../run-bounds.md) has replaced the rule for drops below.

Found by the simulator (seeds 8,403,813 and 8,411,015), and by a review by a model. A frame that was saved ahead of its turn
lay beyond the boundary of a restart, and the next run dropped its id, naming every sender. Ids that an excluded readout had
skipped while the remaining one stalled were dropped in both runs.

**Cause.** Only the choice of the boundary kept decided ids out of the next run. No choice can: a boundary above a stray id
loses every frame up to it if the excluded sender is dead. Four earlier fixes had each moved that guess.

**Fix.** The boundary stays, and the next run inherits the outcomes beyond it (`FramesInherited`). They enter its history, so
the state refuses a second outcome, and a sender answers a repeated piece as before the restart. The frame counts in the
report of the run that has its id, with the release that the earlier run recorded. So `total` is still the number of ids.

Inheriting every drop was rejected: a readout with wrong ids would cost the next run one healthy frame for each. A drop is
inherited up to the latest id of a readout that remains, or of half of all readouts during a short stall of those. Trusting
any excluded readout that went on was tried first. An independent tester, a model, then lost 600 healthy frames to one of four
readouts that ran on in a pause. The same tester saw an archive change a final report, so that archive is refused.

**What cannot be told apart.** An excluded readout publishes or skips id X, and the others have not reached it. Either they
lag or stall, and X is a real frame, or its counter is ahead, and the real X is yet to come. The messages are equal.
The drop is void then: it is in the first run's `dropped_beyond_end`, and the next run decides the id again. Simulator
seed 111,194 has such a real frame, which is dropped twice. The other answer would discard healthy frames. Nor can the first drop wait
for the other readouts: it is due 2 s after the frame's first piece. Each report counts the id once, in the run that has it.

**Cost.** One more type of ledger record and command, written once per range and continuation. If a saved id was a stray,
the real frame with that id is discarded as a duplicate, as it is without a restart.

**Tests.** `RunSeriesTest`, `ReportTest.AnInheritedFrameCountsInTheRunThatHasItsId`, the two `SenderTest`s on inherited frames,
`test_frame_that_was_saved_out_of_order_has_one_outcome`, and seed 8,411,015 in `ctest`.
