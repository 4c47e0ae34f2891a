# A drop is decided again after a restart of a run without frames

**Fixed since;** see [the run bounds](../run-bounds.md). Found by the simulator (seed 14,009,394) after the source was frozen. Commit `946a6dc` fails in the same way.

**Symptom.** A run's start is open, and its only id, 1000, is dropped as `sender_overflow`. All four senders have reported
that id. A restart 42 ms later leaves the run empty, and the next run drops id 1000 again.

**Cause.** If the open start passes to the next run (`stays_open` in `run_supervisor.cpp`), that run inherits no drop, also
of an id that the remaining readouts have reached. The effect is that of [the void drop](outcomes-in-two-runs.md), under
another condition. No fix was tried.

**Related seeds.** These two are the void drop itself. In 14,023,895, sender 0 has been rolled back, and reports 22 as its
latest id at a boundary of 38. In 14,072,574, a duplicate without pieces has the name of sender 0 at the restart, and the
original reports ids 61 and 62 only 0.3 s later.
