# What the rare failing seeds showed

## Problem

Ten seeds failed in about 1 of 10,000 simulations each, and [a review](history-check-0.4.md) had found three rules of the simulator too weak.

## Stricter rules

| Rule | Before | Now |
|---|---|---|
| When a receiver with `buffer_bytes` has space (P5 to P7) | Only while empty | With N frames, 1 / (N + 1) of its free bytes is contiguous |
| Which run a receiver is in (P6, P7) | None, once it may have moved | What the ledger's starts and assignments say |
| An assignment beyond the credit (P4) | Any, if that receiver had ever claimed the frame | Its incarnation still has the claimed slot, and the next record is the save |

With these rules alone, none of 2,000 `extents` seeds failed, and one of 2,000 `runs` seeds, which passes with the changes below.

## Causes

| Symptom | Cause | Change |
|---|---|---|
| An attempt on the only receiver stalls | One view had a frame's requeue and its return. The receiver kept the frame in its old extent, which the log gave to the next attempt | The frame returns only after its former owner has seen the requeue |
| A requeued or moving frame waits through an overload | Smaller new frames took every extent | It reserves extents, as below |
| Frames without a copy are lost at one a second | They took turns as redeliveries, and each confirmation waited for an idle owner's heartbeat | They are assigned within the credit, and the leader probes the owner. The first alone left a buffer of two frames too slow |
| A spare copy blocks its frame's move for 30 s | A claimed copy stayed until the frame's release, in the only slot that could take the frame | It is deleted if the owner has exhausted the frame, and a backup is elsewhere |
| `records_lost` without a lost record | A claim that replaces a fetching owner had no cause of its own | The cause `copy_claimed` |
| Nothing is built for 1.5 s after a run's only receiver returns | Only the youngest frame was tried, and a newer one came before its `credit_wait` allowed a receiver in backoff | Without an open attempt, the oldest frame's wait counts |

Three were errors of the simulator:

- It replaced a dead data connection only when an attempt was revoked, which never happens on an only receiver. The real receiver probes it.
- An old disk can bring back a slot whose frame has left it as exhausted. That receiver's `exhausted` is true.
- A late sender keeps its piece as a file although the frame has been released as `unknown`. Ending the conflict with that release would
  avoid the file, but other senders may have written theirs already, and these files together are the last copy.

## Reservations of saved frames

A new frame that would be refused takes a reservation of another new frame. For a saved frame, that rule would starve it in exactly the
overload in which it needs one, so its reservations stay, and it takes those of new frames. It chooses them again at each check, among the
receivers that may take it, with or without a free slot. An extent that overlaps an exhausted frame is never chosen: that frame is the
oldest, so it looked like the next to be released.

Letting a move use the claimed copy in place was rejected: the log would need a second kind of assignment without credit or extent.

## A second review of the relaxed rules

A model that wrote neither the rules nor the simulator read the four changes of `ba506bb8`.

| Change | Judgement |
|---|---|
| A piece's file after an `unknown` release | Sound. It excuses a file, never a deletion. The last-copy check still found [a needless `unknown` release](bugs/forgotten-piece-of-restored-frame.md), and the rule had no part in [the lost pieces](bugs/restarted-sender-forgets-series.md) |
| An exhausted slot from an old disk | Sound, but wider than its comment: any destroyed copy counts, not only a rollback. The frame must still have been exhausted on that receiver |
| `copy_claimed` | Sound. It applies only to an owner that has not had the frame in a slot |
| Dead data connections | It changes the model and no check. The model replaces exactly the stalled connections, which the real probes cannot know, so only cluster tests show their cost |
