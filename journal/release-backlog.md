# The backlog of releases

**Problem.** When the workers of 280 receivers released 1,000,000 frames at once, one step of the leader took 3.3 s, and the leader changed.
A report can have 4,096 releases, a step handled every report that had arrived, and each release searched and moved all extents of its receiver, in both copies of the state.

**Decision.** New reports get 1,024 releases in a step, which is twice a partition's assignments, so the releases of a steady run never wait.
A receiver with more joins a queue, whose members take turns of 128 releases, for another 1,024 in each step. Their reports use none of the first budget,
so a receiver with few slots does not wait behind them. The turns pause while 1,024 commands await an entry, or new frames would queue behind the backlog in the log.
The leader stores no release: it reads them from the latest report, which repeats them until a view shows them.

The removal of an extent now ends its search at the frame, and moves the rest in one block.

| Option | Why not |
|---|---|
| A limit for each report | Each view causes another report, so 280 receivers keep each step full |
| One command for all releases of a report | It removes the quadratic cost, but leaves the step unbounded |
| Receivers that report fewer releases | They do not know how many others are reporting |

**Cost.** A release in the backlog is committed later, so a receiver that exits meanwhile causes more marked redeliveries.

**Measurements.** On a busy machine, the release of 100,000 frames on 30 receivers had a longest step of 546 ms before and 153 ms after, in one run each.
[unreleased-frames](unreleased-frames.md) has the runs of 1,000,000.

**Test.** `BacklogOfReleasesTakesBoundedStepsAndDelaysNoOtherReceiver`.
