# The limit of unreleased frames

**Problem.** The cluster file allows 65,536 receivers of 4,096 slots, but messages and steps that grew with the unreleased frames failed
from about 20,000 on, each at a size of its own.

**Decision.** A cluster holds at most 2^20 frames. At about 1 KB each in the leader, that is about 1 GB. The leader refuses a further new
frame as `no_credit`; retries and saved frames are exempt, because they already count. It is a policy and no rule of the state, so that a
recovery can restore any number. A limit for each run would isolate the runs better, but no share of it is right for every farm.

The growth itself is removed in [view-parts](view-parts.md), [bounded-messages](bounded-messages.md), [sliced-state](sliced-state.md) and
[backup-planner](backup-planner.md).

**What was wrong first.** With the leader's scans gone, the receivers were the limit. A worker check tested one lock for each held slot,
and the kernel visits every lock of the file for each test: 24% of all CPU time with 2,800 held frames. The workers' own locks took 27%.
The check now tests one lock for each worker process, and a worker holds at most 64 process locks.

**Still growing.** A receiver applies each view, and writes its journal, in time proportional to its slots. `sender_changes.cpp`,
`run_boundaries.cpp`, `exclusion_monitor.cpp` and `tfb abandon --run-id` each have a scan of the frames in one step.
