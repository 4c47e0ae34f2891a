# Two stray ids dropped every later frame

Found by an independent tester, a model. Most readouts published the ids 10^9 and 10^12 and paused; the frames
from 100 on were then all dropped.

**Cause.** Any higher id counted as proof that the readouts had continued from the first.

**Fix.** `ReadoutPosition` confirms an id after a gap only by the adjacent id, if the gap is at most 1,024, or
by 15 ascending ones. The count, instead of a distance, keeps runs working whose ids are all far apart. A
stray first id does not settle an open start either.

**Cost.** After a jump that fewer than 16 frames follow, the gap gets its outcome only with further frames or
the stop.

**Tests.** `StrayIdTest` in `tests/unit/scheduler/assignment/readout_position_test.cpp`.
