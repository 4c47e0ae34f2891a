# Receivers as batch jobs

## Problem

Each receiver needed a cluster file that names it. An ended job stayed down, fired an alert, and made the next plain `run start` fail.
A preempted job's frames waited for `tfb retire`. Every new name also took a new `ReceiverId`, which indexes about twenty vectors in the
leader, the followers and every sender, and is limited to 65,536. Several periods and thresholds scale with the length of those vectors.

## Bounding the tables

| Option | Result |
|---|---|
| Never reuse an id, and turn the vectors into maps | Not built. Each table needs its own erasure, a forgotten one leaks silently, and the senders' hot path gets a hash look-up. |
| An index with a generation in the id | Not built. The ledger would be unambiguous, but every `to_integer(id)` is an index today. |
| Reuse the id of a job that has left | Chosen. Every table is bounded without a change, also those that are written later. |

Reuse is safe because commands, reports and transfers already carry the incarnation, which is never reused. To the policy, a reused id
looks like a receiver that has restarted on another host. Four places did attach a name's history to the id, and are reset at the
removal: the `FarmMonitor`'s health (the new job would have been recorded as disconnected), the failure counts, the recent drops, and
the subscriptions. An id stays reserved while an ownerless frame names it. The ledger's ids are translated by record index, as the senders' were.

A wrong first guess: the leader removes a job as soon as the log shows it shut down and empty. Views coalesce, so the job could not tell that
removal from a retirement, and the log does not list its unconfirmed copies. The job now asks for its removal.

An empty job that is not registered waits only 1 s after SIGTERM. That also ended a job whose registration a forced recovery had lost, just after it
had asked for the next one, which then stayed listed. A job that has ever been registered now waits for its removal.

## Retiring a vanished job

A timeout on the last report alone is not enough: the job does not know which of its reports arrived, so it cannot stop its offers first.

| Option | Result |
|---|---|
| Any replica acknowledges reports | Rejected. A follower that is cut off with the job would extend its offers while the leader retires it. |
| The leader acknowledges them outside the log | Rejected. A deposed leader can do that too, and it needs a new path through the followers. |
| A lease that the log renews | Chosen. The token is the job's own clock reading, so no two clocks are compared. It costs 8 commands and views per job and delay: 370/s for 1,400 jobs at 30 s. |

Withdrawing the offers in the slot table fails if the receiver process is paused while its workers run. The deadline is therefore in the
frame buffer, where each acquisition checks it. For workers with the library of 0.3.0, the receiver also drops the lock of its offer token.

`retire_after_s` is off by default, because a scheduler outage then also stops reconstruction of saved frames, and because a held frame
can be processed twice. An automatic retirement never gives up a last copy: the job may only be cut off.

## Checks

Ten thousand real jobs, 20 at a time and without frames, took 115 s on four shared cores. All exited with 0, and the status listed none afterwards.
The anonymous memory of a sender stayed at 0.4 MB. That of the replicas rose by 1.0 to 1.3 MB per 2,000 jobs at first, and by 0.2 to 0.4 MB
for the last 2,000. A search of the tables keyed by name found one that id reuse does not bound, the recovery survey's unreachable receivers.
The run also recorded a `leader_path` for one job whose first link was to a follower, so a new job now gets the time to dial the leader.

With a lease of twice the delay, 1 of 100 seeds of the `jobs` profile fails; with runs that end at their stop, 2 of the first 12.

## Detailed behaviour

The cases behind the rules of docs/operations/batch-jobs.md, as of release 0.4.0.

### Ids and leases

The next new name takes over the internal id of a job that has left, so the tables of the schedulers and senders have one entry for each receiver of the
largest farm so far. Only the ledger grows with the number of jobs.

### Lease renewal

Such a job offers frames only under a *lease*. It asks the log for one every eighth of the delay, and each lasts three quarters of the delay from the request.
Workers check the lease themselves, so it also ends while the receiver process is paused.
