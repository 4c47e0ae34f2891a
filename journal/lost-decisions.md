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
they last saw in transfer is dropped only if its running receiver confirms that. Otherwise it is `unknown`. An automatic
recovery at first missed this for the frames that only the log had in transfer
([bug-restored-log-drops-saved-frames.md](bugs/restored-log-drops-saved-frames.md)).

| When the decisions are restored | Verdict |
|---|---|
| In the survey, before the forced replica leads | Rejected: it misses nodes that start after the schedulers, which is the usual order. |
| Through the running policy | Rejected: the policy assumes that it has tracked every frame that it sees assigned. |
| By the leader, with the policy stopped, in one entry of ordinary commands | Chosen: one path for forced recoveries and late nodes, atomic across a failover, and every rule is checked. |

A recovery that finds the loss in its survey still waits for an operator, because a newer disk is better than any journal.

## Copies that the recovered log does not list

**Wrong guess:** moves and backups need no restoration, because the leader makes them again. It cannot once the first owner is gone and
the senders have released the pieces: the holders and the new owner deleted the last copies, which their views omitted. Listing the other lost decisions
showed the same effect for a receiver with a new name, a late receiver, a lost undrain, and a run with an added sender.

| Option | Verdict |
|---|---|
| Repeat every kind of decision | Kept for moves, backups and the sender list. Not enough alone: a journal ends after 8 s, and a rule may refuse the command. |
| Reopen the frame in the ledger when a late receiver reports it | Rejected: `frame_records_lost` is a frame's last record, and the state cannot tell it from a release. |
| The receiver delivers such an orphaned frame by itself | Chosen: it needs no knowledge of why the log lacks the frame. It costs a second delivery if the log has given the frame to another receiver. |
| Treat every frame from before the recovery as orphaned | Rejected: a receiver that was retired long before would deliver again. The replica now says whether the receiver's own position was lost. |

Registrations are not restored, because the decision stream lacks the process tokens. At first such a process exited as superseded, and nothing restarted it.
An incarnation is a log position, so a lower one in a later view can only mean a loss, and the process now registers again.

With a fixed wait of 0.6 s, a loaded host restored before its nodes had connected, and recorded a saved frame as `unknown`. The leader now waits
up to 3 s for the nodes that the log has as up. Without any timeout, one dead receiver would stop the recovery.

The simulator's checkers follow one ledger that never forks, so forced recoveries have [their own seeded test](bugs/recovery-forgets-runs.md).
