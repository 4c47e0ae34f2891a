# Decisions that no replica has

**Problem.** Nodes kept their log position only in memory. After a restart of everything on replica disks that were 2 s old, the ledger
dropped 198 frames that readouts had seen saved. After a forced recovery on a replica 0.3 s behind, it recorded 30 finished frames
as `missing_piece`, because the senders had released their pieces.

| What the nodes keep | Verdict |
|---|---|
| The position | Detects the loss, and repairs nothing. |
| Also the senders' outcome ranges | Rejected: they lack the receiver and the release, so queued frames are discarded and finished ones recorded as lost. |
| A copy of the replicated state in each sender | Rejected: map updates for every frame in 240 processes. |
| The senders' latest decision batches, as received, and each receiver's latest view | Chosen: one copy and one checksum per batch. Outcome ranges cover what is older. |

Senders alone are not enough. A receiver learns of a save up to one batch before them and delivers at once, so a frame that
they last saw in transfer is dropped only if its running receiver confirms that. Otherwise it is `unknown`.

| When the decisions are restored | Verdict |
|---|---|
| In the survey, before the forced replica leads | Rejected: it misses nodes that start after the schedulers, which is the usual order. |
| Through the running policy | Rejected: the policy assumes that it has tracked every frame that it sees assigned. |
| By the leader, with the policy stopped, in one entry of ordinary commands | Chosen: one path for forced recoveries and late nodes, atomic across a failover, and every rule is checked. |

A recovery that finds the loss in its survey still waits for an operator, because a newer disk is better than any journal.

Registrations are not restored: the decision stream lacks the process tokens. A process that registered in the lost part exits as superseded.
