# Backups of saved frames

**Problem.** At e75bf93 the senders were the only second copy. A dead rack followed by one sender's
reboot lost 30 frames at the full shape, and with ring readouts one dead receiver or hung worker
stopped all building once the ring wrapped.

## How many copies

The first plan was one backup per frame. But the case that needs it most is a dead owner, and after
the senders' release that leaves one copy on one disk, for as long as the operator takes. So there are
always two. One for a live owner would save a transfer for slow frames, but needs a second rule and
loses the frame if owner and holder fail together.

## How a backup reaches another receiver

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| The holder becomes the owner and reads its own file | It needs no connection, but cannot replace a lost holder or empty a drained one. |
| A sender relays between two receivers that dial it | Receivers would still not listen, but 2 GB cross a sender's link, the scarcest one. |
| Receivers listen, and the target fetches (chosen) | Receivers' egress is idle. It also serves returned frames from a slot. The cost is one more port. |

The address travels in the registration, because receivers may move and need not have a resolvable name.

An attempt has one source for its whole life. Switching the source inside an attempt looked simpler,
but a slot's sync from the first source could then acknowledge bytes that the second was overwriting.

## When a frame is held too long

| Rule | Why not |
|---|---|
| A fixed age | A stall of the farm makes all 8,400 frames due. |
| A multiple of the median age of the frames | In a small, fast farm the hung worker's own frames are the median. |
| A clock that runs only while frames are released | It stops when the run ends, so the last frames never get a backup. |
| A multiple of the median of each receiver's oldest frame (chosen) | After a stall the median falls before the last old frames are done, so it may fall by only 1 s per second. |

The median alone was wrong too. With three of five workers hung, the other two carried the load, the
median grew as in a stall, and the hung frames had no backup after 25 s. It is now capped by the age of
the frames that were finished last, which grows only while nobody finishes one. Estimating that age
from the oldest frame of each receiver that finished one failed in seeds 30326 and 31610: a stuck or
moved frame stood in for the finished one.

## Found by the audit

Holders deleted every file that their view omitted. After a forced recovery that had lost the backups'
decisions, these were the last copies. A holder now keeps a file from before such a recovery, and
reports it until the log has it again. Recording every unknown file was rejected: a directory can
outlive a cluster whose successor uses the same run and frame ids.

A backup can outlive a change of the senders. A frame with more pieces than the new cluster file has
senders aborted each receiver that fetched it. Piece tables now have 64 spare entries, and a larger
frame waits.

## Frames that were recorded as lost although a copy existed

`saved_frame_loss_test.cpp` reproduced two cases at e75bf93. A new leader acted on a report of a
missing frame from before the frame was fetched again; reports now carry their view's position. And an
owner that had completed its fetch but was silent lost the frame when a sender rebooted; a loss now
needs the owner's report, from after the sender's, that it lacks that piece.

The first Spin model of backups found a loss beside an intact slot. It let an attempt change its source,
so an old report confirmed the loss. The model was wrong and the code right, but it shows why a new
source needs a new attempt.

## What the simulator found

Three of the first 3,000 seeds with permanent faults missed the 10 s.

| Seeds | Cause | Change |
|---|---|---|
| 364 | Frames that waited for a lost piece raised the typical hold time. | Only frames that their owner has count. |
| 2488, 2878 | Each write error on one full disk lengthened the timeout of two stalled attempts, whose holders were the only others. | Only stalls lengthen it, and only for later attempts. |
| 1091256 | Two attempts that lacked a piece occupied the only good holders, while a full disk raised the frame's backoff to 3.2 s. Their end started that backoff again. | Such an end permits a retry at once. |

## Three frames without an end, or without a copy

| Problem | Options | Choice |
|---|---|---|
| Seeds 49873 and 74168 at c1fa4ad: one sender had lost its piece, and the others released theirs while the owner was cut off with an open fetch. They forgot the attempt with the piece, so none reported it as unserved, and the loss was never recorded. | Renew the attempt at the release; or let the senders keep reporting it. | The second. A renewal would discard a copy that the silent owner may have completed. A sender that gets a snapshot already reported the attempt. |
| A corrupt slot of a blocked receiver failed its move every 2 s. | Let the move rotate its sources; or let the owner verify the slot after sending it, and report it as missing. | The second. It uses the path of a restart, ends in a recorded loss if no copy is left, and keeps the bytes from a worker that resumes. The check runs on the transfer's thread, and only a mismatch is repeated on the loop, where the slot cannot be reused meanwhile. |
| `tfb retire` accepts a running receiver with a hung worker, and discarded its backups at once. | Keep the backups of a retired holder until they are copied; or refuse. | Refuse. A retired process exits, so the first needs a second kind of handover, and a drain already copies the backups. |

## Measurements

| Run | Senders have released the rack's frames after | Drops |
|---|---|---|
| `permanent_failures.toml`, 34 frames, on a loaded machine | 2.1 to 3.1 s; those of hung workers at the age of 8.8 s | Only the reboot's 403 |
| Simulator, 1,400 receivers at 100 Gb/s, 2.16 GB frames from 24 senders at 80% load | 2.2 to 3.8 s | 0 |
| The same at 25 Gb/s | 2.8 to 9.0 s | 0 |

The simulated disks take no time for the 2.16 GB; real ones add a second or two. That is why a backup
that is being written no longer counts towards the 8 transfers.

## Detailed behaviour

The cases behind the rules of docs/operations/backups.md, as of release 0.4.0.

### Replacement

A backup that does neither is replaced after 3 s, and deleted only when the frame has two others. That
covers a silent holder, a disk that fails or blocks, and a directory that may not be mounted. A file
that is not found stays in the log, and so do those on another host while all replacements are on one;
`tfb drain --wait` then waits for them. A holder that cannot find its file can write the replacement itself.
The log then lists both files, up to four for one holder, so either directory may be mounted later. They count
as one backup.

### Timing

The typical hold time is the median age of each receiver's oldest frame, or the age of the frames that
were finished last, if that is lower. Both grow in a stall of the whole farm, which therefore causes
no backups. The frames that waited through a stall keep its length as their hold time, less the time
since then. These delays set the size of a readout's ring.

Normally at most 8 backups are in transfer at once. Beyond that, first backups start at the lowest rate at which each
begins 2 s before its frame's 10 s end, on up to a quarter of the receivers. That rate pauses only while new frames
queue and a sender's link is over 90% busy. The limit of 8 is 1 while new frames wait for bandwidth. A holder
takes several only if they occupy its link for at most a quarter of the drop age. Every frame
gets its first backup before any gets its second. The holders are on different hosts if possible, and
have distant names, which usually means different racks.

The senders release the frame when it has two backups, or 3 s after the first. One
backup must be on another host than the owner, unless a ring is nearly full or a sender overflows while every receiver of the
other hosts is out of service or has failed its latest backup.
If one of them has lost its piece, the others release theirs without a backup.

### Failures

| Event | Result |
|---|---|
| The owner returns with the frame | It finishes the frame, which is delivered nowhere else |
| The owner returns without it, or is retired | The owner, or a new one, fetches it from a holder. The delivery is marked as a possible redelivery |
| A holder restarts | It keeps its backups, and verifies them |
| A holder is silent for 3 s, drained or retired | Another receiver copies the frame from the other holder or from the owner. `tfb drain --wait` returns after that |
| A file is deleted, corrupt or unreadable | The same. A holder opens its files every 2 s, and verifies them every 10 minutes and at each use |
| A holder is superseded | The old process serves its backups, and exits when they are replaced or the frames are released |
| `tfb retire` selects a running receiver with a frame's last available copy | It is refused. Drain the receiver, and repeat the command when others have copied its frames |
| A backup cannot be written | Another receiver takes it. While none can, the senders keep the frame |
| A holder's link is slow | Another receiver copies the other backup, once the senders have released the frame. While the frame has no backup, it gets one more holder every 3 s, up to four, unless new frames lack bandwidth |
| A write is slow or blocked | It continues, and another receiver gets a backup meanwhile |
| A forced recovery loses a backup's decisions | The holder claims the file, and `tfb drain --wait` waits for that. A file that stays counts in `unlisted_backup_count` of `tfb status`: replay it, or delete it if its frame was reconstructed |
| Senders are removed from the cluster file | The frame is delivered with all its pieces. If more than 64 are removed, it waits until they are listed again |
