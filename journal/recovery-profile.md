# A simulator profile for recoveries that lose decisions

## The problem

The simulator's checkers follow one ledger, and identify a frame by its run id and frame id. After a rollback there are several
ledgers, and those ids repeat. So no seed could show wrong bytes or a deleted last copy after a recovery.

## The design

The profile runs the production state machines on hosts of its own (`tests/simulation/recovery`). Each published frame has a serial
number that is never reused, and the checker follows that number through slots, backups and pieces, whatever ids the logs give it.
A source serves any copy with the requested key, so only the state machines compare digests. A seed costs about 0.1 CPU-seconds.

It models no slow links, worker exits or superseded processes, and a worker holds no frame between two steps. Unit tests cover
those together with claims.

## What failed

| Check | Problem | Replacement |
|---|---|---|
| A piece has the id that its sender had at its publication | False alarms: a run with an open start takes pieces from before a reordering | The order at the run's start |
| An offered frame is saved in the replicas' present log | False alarms: a view can arrive after its replica has exited, or after its log is lost | The digest in the receiver's latest view, and a save in any log |
| A saved frame ends delivered or as a file | A system that adopts no backup passes it. A frame that was adopted from a backup was never assigned, and no seed failed | Each file needs a cause in the ledger: another `run_uid` or digest, a release without a digest, no known save, or an unknown run |

The cause of a slot's or a piece's file is checked when it is written, against that moment's log. A backup is checked at the end,
because it can be claimed again. The stricter check failed 8 of the first 1,000 seeds, all through
[resolved conflicts](copy-claims.md#what-the-first-implementation-missed).

[simulator.md](simulator.md#planted-bugs) has the planted bugs and the seeds that each needs. Two others failed none
of 2,693 seeds, because the profile rarely gave one key two contents that both survive.

## Repeated frame ids

One seed in eight now begins with that case: only absent receivers remember the latest frames, and the readouts publish their ids again in the
same run. In half of these, a second recovery leaves the new frames without owners while only those receivers are present.

| Planted bug | Failed, of 60 such seeds |
|---|---|
| The leader deletes a copy after a release of other bytes with its key | 12 |
| A receiver confirms its slot or backup by the key alone | 0. It needs a view that lists the other content on that very receiver, which the second recovery was meant to cause. It keeps its unit tests. |

The unchanged code failed one of them: [an adoption beside other bytes in transfer](bugs/adoption-confirms-other-bytes.md).

## Sweeps of unused seeds

The aim is 20,000 seeds of each profile without a failure. These are far fewer: the machine was shared, and a seed took about 0.4 CPU-seconds.

| Profile | Seeds, from | Code | Failures |
|---|---|---|---|
| `recovery` | 5,000, from 93,000,000 | Before the check of saves that no sender knows | None |
| `recovery-jobs` | 1,500, from 93,010,000 | With that check | 93011360: a restarted sender looked up a continued run's sent piece under its stamped key, and answered that it lacked it. 93011273: the simulator kept a wiped sender's files. |
| `recovery-runs` | 1,500, from 93,010,000 | The same | 93010047: the checker lacked the sender sets of `senders_changed` |
| `recovery-runs` | 2,500, from 93,020,000 | With those three fixed | None |
| `operations` | 2,500, from 93,020,000 | The same | 93021705: [a drop that named a removed job](bugs/drop-names-removed-job.md) |
| `recovery-extents` | 500, from 93,030,000 | With that fixed, and with repeated frame ids | None |
| `recovery` | 1,500, from 93,040,000 | The same | 2: [the rest of the adoption's bug](bugs/adoption-confirms-other-bytes.md) |
| `recovery-jobs` | 1,500, from 93,040,000 | The same | None |
| `recovery-extents` | Under 1,500, from 93,040,000 | The same | 2 with that symptom, which the same fix has removed |
