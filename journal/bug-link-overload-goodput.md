# Some overloads of a link save too little, or name other nodes (open)

**Found by.** Earlier audits and sweeps, by models.

**Symptom.** 13 of 240 new `overloaded` seeds fail in release 0.2.0, and 16 after the other fixes of flow control. The
difference is within the noise of a reshuffle.

**Cause.** Not traced anew; see [flow-control-seeds.md](flow-control-seeds.md).

**Fix.** None. It was not attempted, apart from [bug-receiver-overload-goodput.md](bug-receiver-overload-goodput.md).

**Tests.** `test_open_flow_control_bugs.py`, as an expected failure.
