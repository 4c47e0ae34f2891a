# Election timers

**Problem.** A failover stalls every frame in flight. With the library's timers at 6 ms and 30 ms, a
prototype needed 62 / 104 / 167 ms (p50 / p99 / max, simulated with 1 ms links) after a leader kill
and 109 / 155 / 209 ms after a cut of the leader's inbound links. The library draws each timeout
from 30 to 60 ms, a follower refuses votes until its own timer expires, and followers acknowledge
only after their sync, so a slow disk looks like a lost quorum.

**Choice.** The library's timers never expire. The adapter exchanges its own status messages, and
tells the library when to campaign, whether to grant a pre-vote, and when to step down. This writes
three public fields of `struct raft`, so the version is asserted at compile time.

Figures are from `tests/unit/consensus/failover_test.cpp`: 0.5 ms links and syncs, 1,000 entries/s,
in ms. They are not directly comparable with the prototype's, whose links were twice as slow.

| Variant | Case | With the variant | Final | Seeds |
|---|---|---|---|---|
| First version: a follower with unsynced entries retries 3 ms later | Kill, 5 replicas | 7.0 / 40.6 / 41.3 | 6.2 / 7.5 / 8.9 | 3,000 |
| The same | Kill, 3 replicas | 7.8 / 10.2 / 10.8 | 6.2 / 7.7 / 10.2 | 3,000 |
| No stagger by index | Pause, 5 replicas | 35.9 / 128.7 / 159.7 | 35.8 / 36.5 / 36.9 | 200 |
| No stagger by index | Pause, 3 replicas | 35.6 / 36.8 / 36.9 | 35.6 / 37.0 / 37.5 | 200 |
| No tie-break between pre-candidates | Kill, 3 replicas | 6.2 / 7.6 / 39.7 | max 10.2 | 200 |
| Real time instead of `ActiveClock` | Whole machine stalls | An election | None | 50 stalls |

**Wrong guess.** The retry period equals the stagger step, which looked harmless. Under load the
first follower is often still syncing when the connection closes, so its retry coincided with
the second follower's first attempt. Three replicas hid this behind the tie-break; five split the
vote. The campaign now waits for the sync itself.

**A second one.** Fixed timeouts without randomness never elected anybody once the round trip was
120 ms: each candidate gave up before its votes arrived. Random faults missed it, because their links
take at most 6 ms. Doubling the timeout after each failure fixed five replicas (939 ms) but not
three, whose two survivors kept campaigning together. Scaling the stagger too fixed both (939 ms),
and changed none of the figures above.

**Not built.**

- The library's leadership transfer. It refuses submissions while it waits, and its `TimeoutNow` is
  ignored by a follower with unsynced entries, which is the usual state under load. Stepping down
  and saying so takes 5.8 ms and shares the code of a closed connection.
- An empty `AppendEntries` to announce a commit. It would draw a reply, and a rejection would end
  the pipeline. `CommitNotice` names the entry and has no reply.
- A leader that steps down after one timeout without a quorum. Stalled followers would then cost an
  election. Instead its messages say whether it receives, and the followers decide.

A leader that is itself stalled for 30 ms is still replaced: followers cannot tell that from a pause.

## Elections without a fault

Seven of eleven short full-shape runs had up to four elections, and the headroom benchmark two more
than its kill explains. We logged each loop iteration above 15 ms with its phase, its CPU time and its
time in the run queue, and each simulated step above 8 ms.

| Cause | Evidence | Change |
|---|---|---|
| The kernel doubles a process's descriptor table in `accept`, and with several threads waits for an RCU grace period. | All three replicas stalled for 12 to 28 ms at once, three times in the start-up, with 1 ms of CPU. A 10-line program blocked for 26 to 40 ms in `dup` at descriptors 256 and 512. | Every node allocates its table at the start. |
| Work that grows with the state: a snapshot, and a new leader's copy. | 25 and 30 ms at 12,500 receivers | The leader announces that time in its messages beforehand. |
| Bursts of registrations before a run | Steps of 30 to 60 ms | Between runs the leader always announces five timeouts. |
| The benchmark gave a replica all waiting node messages in one step; the real loop takes 256. | 108 ms for 34,857 inputs | None. A limit of 256 (in `fc330a4`) removed no election, and was reverted. |

**What failed.** The announcement of copies and the benchmark's limit together still left four extra
elections in one run at a load average of 40 to 70; a second trace showed them in the start-up. With the rule for idle
clusters, 240 x 12,500 had none, with and without the limit (one run each). The changes were not timed
one by one. A real full-shape run with a leader kill, a pause and a loss of all replicas had only the four
elections that these and the start explain.

**Still open.** At 1,000 x 12,500 and a load average near 100, the leader is at 0.95 to 1.0 core. Three
runs had 11, 7 and 5 elections after the failover, and each ended in a violation: twice a drop, and once
a frame saved after a sender had expired it, probably because the stand-in receivers need no piece. An
earlier binary (`ad08d84` or just after), run beside the second, had 5 elections and no violation. So a
regression in the leader's cost since then is not excluded.

**Not built.** A timeout that follows the leader's recent stalls would also cover waits in the run
queue, which reached 20 ms at nice -15, but it slows the failover exactly under load. A heartbeat
thread would hide a leader whose main thread is stuck.

## Reactions and failover times in release 0.4.0

Every replica sends a status to every other in each heartbeat period, whatever its disk does. The
figures below are for the default timers.

| Event | Reaction | Simulated, p50 / max | Real processes |
|---|---|---|---|
| The leader's connections close | The followers campaign at once. | 6 / 10 ms | 5 to 15 ms, once 32 ms |
| The leader gets SIGTERM | It steps down and abstains for 5 timeouts. | 6 / 8 ms | 1 to 2 ms |
| The leader is paused or cannot send | The followers campaign after one timeout. | 36 / 38 ms | 31 to 32 ms |
| The leader cannot receive | Its messages say so after half a timeout, and then count as silence. | 51 / 59 ms | |
| A follower is paused or cut off | No election: the others refuse its pre-vote. | | |
| All followers stall, or the whole machine | No election: a replica counts a stall of its own as at most 12 ms. A leader keeps its term for 6 timeouts without a quorum. | | |
| The leader creates a snapshot or starts its term | No election. Its messages announce 3 µs of silence for each receiver and unreleased frame: about 8 ms at the full shape, for 1% of the time. | | |
| The leader stalls between runs, or within 0.5 s of a recovery, as when all nodes connect | No election for 6 timeouts, because another leader would be as slow. | | |
| The leader stalls while it restores lost decisions | No election for 1 s, because another leader would have to begin again. | | |
| A replica is short of CPU | Each of its stalls above 12 ms adds up to one timeout to an estimate, which is at most 5 timeouts and decays in 1.7 s. Its messages carry the estimate, and the others wait that much longer for it. A follower waits at most 5 times its own estimate, so one that does not stall takes over. A silent failure of such a leader costs up to 0.2 s. | | |
| The leader's links are slow | Each status echoes the peer's latest. The leader steps down once its round trip to a majority has exceeded 4 timeouts, and 4 times a follower's, for 2 timeouts. | | |
| A sync is slow | No election. A leader commits on its followers' disks, and hands over when its own is 4,096 entries behind. | | |

Followers campaign 3 ms apart, starting with the replica after the last leader, so votes rarely
split. After a failed election the time allowed for the next doubles, up to 8 timeouts. With a
round trip of 120 ms a failover takes about 1 s; for such links, raise `election_timeout_ms`.

Simulated times run from the fault to the commit of a new command, with 0.5 ms per link and per sync,
over 3,000 seeds each for 3 and 5 replicas; `build/test-bin/consensus_test
--gtest_filter='*Failover*'` prints the first 200. Real times run from the fault to the ledger's
`leader_elected` record, for 20 faults in two `tfb-cluster run` scenarios at 357 Hz with 4 senders
and 30 receivers, on a busy 32-core AMD EPYC virtual machine.
