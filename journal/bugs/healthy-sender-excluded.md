# Automatic exclusion removed healthy senders

Found by an independent tester, a model, in four ways: beside a dead sender, at the end of a shared outage,
one by one while all readouts skipped, and in a stall of reconstruction. Once, of two readouts with different
ids, the right one was removed.

**Cause.** One refusal made a sender "blocking", and its time ran from the last completion of any frame, also
through a shared fault. Only the earliest skip of a frame was seen, and an overflow counted as a fault.
Nothing checked that the others worked.

**Fix.** `ExclusionMonitor` keeps a failure duration for each sender. Any piece that agrees with most senders
resets it. Each sender reports for how long its readout has only skipped. The duration grows only while half
of the senders publish and work, or more than half if the ids disagree; otherwise all durations are reset. An
overflow is evidence only if the buffer is empty.

**Cost.** Of two readouts that disagree, neither is excluded, even if one is merely over 1.7 s late.

**Tests.** `ExclusionTest` in `tests/unit/scheduler/runs/exclusion_test.cpp`.
