# Saved frames that were wrongly lost or failed

The lossy audit on 39 machines recorded three frames as `lost` that their workers then finished, and
an ordinary one as `failed`. Each case below was first reproduced by a test in
`tests/cluster/copies/test_saved_frame_recovery.py`.

## Lost, although a copy existed

**Cause.** The first guess was a race in the receiver's restart. A repeat of the run showed that all
three frames had a `duplicate` fault: a second process with an empty buffer took the name, 8 s after a
sender's disk was wiped. The successor could not fetch them, and the leader recorded the loss at once,
while the first buffer and its workers were intact. Frames that no worker had acquired yet were lost
for real, and the audit excused those.

| Option | Verdict |
|---|---|
| Record a loss only on an operator's command | It holds a slot and every other sender's piece without a limit. |
| The superseded process writes its frames to files | The data survives, but is not reconstructed. |
| It stays until its frames are released | Up to a whole queue of processing times, in every supersession. |
| It asks the replicas which frames their owner lacks (chosen) | It exits as soon as they are fetched, and needs no new stored state. |

A silent process cannot be told from a destroyed one, so a loss now waits 5 s for a report. The leader
accepts the old process's release only while the owner's attempt is open; otherwise the owner could
deliver a frame after its release.

The first version also waited for the frames of a retired receiver. Simulator seed 40555 showed the
cost: such a frame blocked the only slot of a healthy receiver for 5 s. That seed's P6 message was
inexact, as the slot that the ledger showed as free was still held by a worker.

## Failed, although it never crashed a worker

**Cause.** The repeat had two such frames, each ended by a machine loss, a worker kill and another
machine loss. At start-up, every earlier delivery counted as a crash. Now the slot header counts the
exits that a running receiver has seen. A frame can take its receiver down too, so all deliveries
together are limited to four times as many.

Reading the code gave a second case: a worker that holds several frames fails all of them with the one
that crashes it. Last deliveries now take place one at a time. Offering all redeliveries one at a time
was rejected, as it would stall a worker that waits for a batch after any single crash.

A worker that is killed three times beside a running receiver still fails its frame: SIGKILL is also
what a frame that exhausts the memory causes. [redelivery-delay.md](redelivery-delay.md) narrows this case.

## The failed frame's file

| Default for a `data_directory` on tmpfs | Verdict |
|---|---|
| `/var/tmp` | systemd-tmpfiles can delete old files there. |
| Refuse to start without a directory | It breaks every set-up that follows the manual. |
| The user's state directory (chosen) | If the write fails, the slot and the senders keep the frame. |

The audit's seed 103, which had flagged the loss of this file twice, then passed.

**No second copy is kept.** The senders' pieces are in memory, and a reconstruction bug that fails many
frames would fill their buffers and stop the run. A file on a second receiver would be right, but needs
a new frame state in the log and in every checker; it is not built. Replicated storage gives the same.

## The rules in release 0.4.0

### Recovery of saved frames

A new receiver incarnation finds its saved, unreleased frames in its first view. It delivers those
whose checksums it can verify, fetches the others again into reserved slots, from the senders or from a
backup, and discards everything else. A report of a missing frame counts only if its view
is no older than the frame's latest save. A frame without a backup is recorded as lost if a sender no
longer has its piece, the owner then confirms that it lacks that piece, and no superseded process
reports the frame for 5 s. The owner of a saved frame changes only by `tfb retire`, by a job's lease, or by a
move that the owner confirms. The frame then goes to the receiver with the fewest frames, and uses no turn.

### Handover

A superseded receiver process withdraws its offers, and reports its frames to every replica every
100 ms. Each replica answers with those that are saved, unreleased and not yet fetched by their
owner, or that its workers hold or have finished. The process exits when none is left.
If a sender lacks its piece of one, or no other copy is available, the leader's answer
says so: the process then delivers that frame to its own workers, marked as a possible redelivery,
and the leader commits their release. It also reports and serves the backups that its
successor lacks, until they are replaced. workers.md says when a process is
superseded, and what becomes of the frames that its workers hold.
