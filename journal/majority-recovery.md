# The backlog of a majority loss

## Problem

On 40 small machines, `--seed 2 --is-lossy` had 150 to 181 avoidable drops after two replicas returned with old disks.
We had five suspects. Little's law picked one before any test: 215 saves a second are 43 attempts of 200 ms, and 43 is
the congestion window's least size. The deferred forwarding of reports, our first suspect, had no part: the survivor led, and
every receiver had a link to it.

One machine shows it with a delay of 70 ms on one of 8 senders, 1,400 receivers, and four rollbacks of a majority for 0.7 to 2 s,
each with 28 paused or killed receivers. One run each:

| | Drops | Avoidable | From the replicas' start to a leader |
|---|---|---|---|
| Before | 2,522 | 81 | 0.47 to 0.56 s |
| After step 1 | 499 | 0 | 0.24 to 0.32 s |

## Step 1: the window, the deadline and the survey (`7ec8ce2`)

These landed together, and **were not measured alone**; the ledger's timeline showed each.

- A new leader's mean duration began at zero, its shortest duration too, and inherited attempts counted as instant ones.
  The first expiry then held the window at 43. Both now begin with the first own sample.
- A long path drained at 1.1 times the rate, so a backlog of 1.4 s lasted 14 s and met the next fault.
- Near the deadline, attempts of 145 ms were begun with 100 ms left, and healthy ones were revoked after 80 ms although
  no retry could finish. The shortest recent duration now bounds both. An existing test showed that one stalled sample
  must not decide it, so it needs four.
- The survey waited 0.4 s for dead receivers. A shorter timeout would have cost safety. Now the timeout runs during the outage, from a
  closed connection or an unanswered probe. A receiver that only the proposer cannot reach is no longer awaited.

On 40 machines the leader then came 0.13 s after the restart instead of 0.55 s, and that fault dropped no promised frame.
The runs still failed, with 29 (seed 2) and 206 (seed 852) drops elsewhere.

## Step 2: drain as fast as the farm can (`ff62e09`, `66dbfcf`)

Most of those frames still waited in one fault's backlog when the next fault came. The pacer held the drain at 1.25
times the rate, although the bursts after stalls showed a capacity of about twice the rate. Now the saves of the last 110 ms make
room for as many attempts, unpaced.

| Variant | With packet limits | On 40 machines |
|---|---|---|
| No limit (`ff62e09`) | **Collapsed in two runs of four**: a burst opened 150 attempts, and the mean duration then grew with its own queue | Not run |
| At most 60 (kept) | No collapse in four runs | The backlog of 1.5 s drained in 1.8 s; before, 1.1 s of it were left after 2 s |

The rule of the mean duration can still feed a queue that has passed about 150 ms. A window of 1.25 times the saves in one
unloaded duration could not. We did not build it.

The logs also showed up to three extra elections in the first 0.2 s after a restart of all replicas, while 1,400 receivers
connected. The leader now announces the longer silence of an idle cluster for 0.5 s. At first that also applied after
the bootstrap, where two simulator seeds (12798, 65190) kept a slow leader and dropped frames.

## Step 3: what was left (`8d37f07`, `1002e7d`)

| Run at `66dbfcf` | Drops | Cause | Change |
|---|---|---|---|
| Seed 2 | 23 | The new leader's first 32 attempts had no chance. Their expiry raised the required time to 300 ms, which skipped frames that had enough. | Until the first save, only one frame with under 250 ms left gets an attempt. |
| Seed 852 | 31 | A restarted sender registered after 0.8 s, beside a stuttering replica; the usual time is 0.1 s. Its log was not kept. | By reading, it used the timeouts of an idle cluster and repeated a lost registration only after 200 ms. Both are fixed; that this was the cause is not shown. |

The simulator added two older gaps. After a slow transfer, a stalled sync could use all the remaining time (seed 51257). With
scarce credit, a frame waited for a returned sender until its deadline (34156). The first fix for that one passed only by timing,
and failed again after an unrelated change.

## The probes caused a storm

An isolated replica has no leader either. Two of them queued eight probes for each receiver, and at the end of the partition every
probe was answered to three replicas: about 67,000 messages. Behind the packet limit, that stalled the cluster for over a second.
A replica now probes only after it has heard a node, and a receiver has at most one probe outstanding (`9cd9678`).

## A copy is not a snapshot

One of those runs lost a readout at its start: `cp -a` of a running sender's buffer had overlapping loans, as had 3 of 110 further
copies. We first only tolerated the overlap, arguing that such pieces are released and never sent. The auditor restored the
replicas too, and got 138 frames with wrong bytes. A checksum per piece would detect every kind of restore, but needs a new
format and a path from the transfer threads. The file's id fits the existing format, and misses only a copy that is written back into the
same file.

## The two remaining cases did not reproduce

Each ran once, on one machine that other work shared.

| Audit seed | Shape | From the replicas' return to a leader | Avoidable drops |
|---|---|---|---|
| 964 (earlier 0.46 s and 24 drops) | 8 x 140 | 0.07 to 0.09 s in four faults | 0 |
| 964, faults every 3 s | 4 x 1,400 | 0.06 to 0.09 s in four | 0 |
| 964 | 240 x 1,400, load average 77 | 0.11 to 0.12 s in three, with the earlier fault | 1,036 `no_bandwidth` and 46 others: attempts took over 0.1 s before the faults too |
| 9203 (earlier 2 drops on 43 machines) | 240 x 1,400, load average 52 | 0.10 and 0.16 s | 0 |
| 9203 | 6 x 140, with stalls of 0.77 s | 0.37 s | 268; the run was starved |

By reading, the survey still waits its 0.4 s for a receiver that is down and has had no link to the proposer since that replica's
start. Counting its timeout from the start of the outage would remove that. It was not built: a running receiver whose only links are
half-open would lose its time to answer, and that wait protects safety.
