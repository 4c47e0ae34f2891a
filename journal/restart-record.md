# Restarting a replica under its own id

**Problem.** Every process took a new Raft id ([consensus-recovery.md](consensus-recovery.md)). With one of three replicas
down, an orderly restart of another dropped every frame until the third returned. Nothing on a disk can show that the disk is
current, so the proof has to be somewhere that a restore does not reach.

| Place of the proof | Verdict |
|---|---|
| A clean-shutdown marker in the data directory | Rejected: a backup of a stopped replica has it too, and SIGKILL leaves none. |
| The survivor's memory of what the restarted replica acknowledged | Rejected: the other two may have committed without it, and both running replicas may restart. |
| A file in `/run` or `/dev/shm` | Rejected: `/run` needs privileges or an option, and `/dev/shm` has the buffers, so a backup can write it back. |
| A System V shared-memory segment | Chosen: it has no file, needs no option, ends with a reboot, and an update is a copy in memory. |

The record has no vote. A resumed replica refuses every vote in its recorded term, which costs at most one election.

## What resuming exposed

- The library makes an only voter the leader without a new term. Its unsynced entries may be on a standby, so it resumes one term higher.
- Replaying old membership entries moved the library's rollback target backwards.
- "A membership with my id is applied" no longer showed that the state was current. It now also takes a leader's commit index.
- A replica that learns of a forced recovery has to give up its id, or two of them keep the old majority.
- A new term went to the disk's thread before it went to the record. A `SIGKILL` between the two left a disk with a higher term, so the replica
  took a new id, and two of three could not elect. The record now gets the term first.

**Wrong guess.** We thought that the library acknowledges a snapshot whose entries it has not synced, and limited its replies. Its
source shows that it does so itself; only the test remains.

| Planted bug | Caught in `consensus_test` by |
|---|---|
| Any disk resumes | The fixed random seeds for 3 and 5 replicas, and a directed test |
| The vote, or the unsynced term, is forgotten | A directed test only |
| An only voter keeps its term | A directed test only |
| Any record proves a log complete | A directed test only |
| The rollback target moves backwards | **Nothing at first**; now `raft_instance_test.cpp` |

1,800 further seeds for each of 1, 2, 3 and 5 replicas passed, with the record lost in none, half or all of the restarts.

## A majority that returns with old disks

The audit lost 24 frames to a recovery of 0.46 s, which fits the survey's wait for dead receivers. A shorter wait would hide
lost decisions. Awaiting only the receivers with open attempts would not help, because the dead ones are those. But a replica with an old
disk still has its record, and so knows the last entry that it acknowledged. If the best log reaches that entry for every replica, it is
complete, and there is nothing to ask.

| Change | Before | After |
|---|---|---|
| A surviving leader steps down when a recovery is due; its writes had kept it from becoming idle. Simulated, until all vote. | 181 ms | 79 ms |
| That, and no survey. From the replicas' start to a leader: 4 x 100 real nodes, two replicas rolled back, 25 receivers paused; alternating runs on a busy machine. | 447, 458, 458 ms | 46, 50, 52 ms |
| Drops in that scenario with an outage of 1.2 s, three further runs each. This also includes the new admission rules. | 50, 43, 37 | 0, 0, 0 |

After a reboot the survey remains, but a reboot outlasts the frame deadline anyway.
