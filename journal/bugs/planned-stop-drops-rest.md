# A planned stop dropped the rest of the run

Found by an independent tester, a model. With `--last-frame-id` ahead, a gap of 2 s dropped 99,672 frames that
were not due yet.

**Cause.** For any stopping run, 1.7 s without a frame counted as the readouts having passed its end.

**Fix.** An end is only planned until the log has `ReachRunEnd`. A stop without an id commits that at once.
Otherwise the leader does, when the position gets there. An open start stays open until then too.

Two heuristics were rejected, because each drops real frames of a detector that works in bursts: "no piece
since the command", and "the operator waits". Silence cannot tell a pause from an end, so the operator says
it, with `--readout-ended`.

**Cost.** A script that gives a last id which no readout publishes needs `--readout-ended`. The state has one
more field, and the log one more command.

**Tests.** `PlannedStopTest` in `tests/unit/scheduler/assignment/readout_position_test.cpp`.
