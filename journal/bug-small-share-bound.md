# Small shares can miss the bound of 1.1 frames (open)

**Found by.** An independent tester, a model.

**Symptom.** Without a fault, one of eight unequal receivers saved 9 frames for a share of 10.22.

**Cause.** Stride scheduling keeps a count within one frame of its share of virtual time, and the window's total is
off too.

**Fix.** None. [small-farms.md](small-farms.md) compares four orders of turns. The only one that helps in a model was
built, and gave no gain in the simulator. No further attempt was made.

**Tests.** `OpenBugTest.DISABLED_SmallSharesStayWithinTheirBound`, which `test_open_flow_control_bugs.py` runs as an
expected failure.
