# Pieces outside the run were not counted before a planned end

Found by reading, by a model. After `run stop --last-frame-id N`, a readout with a wrong run id added nothing
to the discard counts, although the run went on.

**Cause.** `DiscardCounter` counted them only in the state `running`.

**Fix.** It counts those with a frame id below the end, until the last frame has an outcome.

**Test.** `SenderTest.CountsPiecesOutsideTheRunUntilItsPlannedEnd`.
