# Concurrent runs

## Problem

A second run was refused, also on disjoint senders and receivers, and a run's receivers could not grow. `ClusterState` had one `run`, which 212 lines in
45 files read. The leader's tracker and retry histories are keyed by frame id, and two runs have equal ids.

## Options

| Option | Verdict |
|---|---|
| One copy of `ClusterState` per run in the leader, each with its own run in the old fields | Not built. No policy code changes, but each command is applied once per run, and credit is in every copy. |
| Swap the selected partition into the old fields | Not built. It keeps the stored layout, but every reader depends on a hidden mode. |
| `PartitionState`, and one `PartitionLeader` for each | Built. The policy classes got a reference to their partition; the frozen `Version3State` reads the old snapshots. |
| A decision stream per partition | Not built. It would save each sender the other runs' events, but a sender's summary would then prove nothing about another run, and the recovery would need one progress point per partition. With one stream, any sender restores all runs. |

`RunInfo::partition_index` is a stored fact, so senders and summaries know which start replaces which run. A sender's partition is derived from the runs: storing it
would add a second fact that a restoration has to order.

## Moving a receiver

The plan was to change its partition at once, since credit is per receiver. Then two policies would see attempts on one receiver, and its workers would get frames of two
runs interleaved. So `next_partition_index` holds the target until the last release. In `concurrent_runs`, the move of 20 receivers took 0.64 s, with a leader kill in it.

A run that selects every receiver would have blocked any second start, so `run unassign` was added. The alternative, a start that takes drained receivers, needs three commands
and makes a drain mean two things.

## Restoration

A summary lists runs in the order of their starts, each with its last sender sets. That is no order in which the log has had them: run 1 may include a sender that run 2 had
before. So the state skips the check for overlaps while it restores, and applies the selectors again at the end. A summary that extends the log ends in a state that the lost log had.

The profile `recovery-runs` passed its first 500 seeds. A unit test that compares the restored state with the lost one found what it did not: a change of the sender list that
moves ids while another partition is active. Runs then came back stopped, or with `unknown` outcomes. Stopping other partitions first and comparing only the run's own senders
still left 21 of 6,000 seeds. The order is simply not in the summary, so such a change now waits until no run is active: 0 of 6,000.

## Bounded tables

Two of them assumed one run. The catalog evicts the lowest id, which is the long physics run after 1,024 calibrations; a sender outside that run would then have taken itself for a member.
The outcome history merges the spans of the lowest run id first, so a run with scattered drops turned the few spans of a healthy one into `unknown`. Both now spare the other active runs.

## Not done

`HostLinks` and the uplink accounts are per partition, so two runs on one host link do not take turns. `BackupTrigger` has one typical hold time: a minority run that stalls gets backups earlier than it would alone.

Seed 73100188 of the profile `runs` fails with an avoidable drop. The only receiver of a run restarts after repeated transfer timeouts and gets no frame for 1.4 s, probably because of its backoff.
One frame of the backlog is then dropped as `no_bandwidth`, on links without a limit. It is not known whether one run with one receiver does the same.
