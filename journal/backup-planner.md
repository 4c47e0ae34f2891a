# The backup planner with thousands of slots and concurrent runs

**Problem.** The planner was written for one run of six-slot receivers. Every 100 ms it visited every frame that was due, and a sliced
scan visited every saved frame twice. With 4,000 due frames a check outlasted the election timeout, and with 1,000,000 frames the scan
would have taken 20 s, twice the time of P7. It also decided from one flag, one pacer and one hold time for all runs.

## One rule gives up a copy

The old rule asked whether a backup is on the owner's host, so it needed an owner.

| Option | Verdict |
|---|---|
| Remember the former owner's host | A restored frame has none, and a retired owner's slot is no copy. |
| The synced copies are on two hosts (chosen) | It needs no special case. `copy_rules.h` has it once, for the leader and the state. |

The slot of an owner that is down still counts: that host is the one whose loss the others must survive. Otherwise a farm of two hosts
could never free a dead receiver's frames. The state cannot check that a sender is full, or that one lacks a piece. It checks that the
full sender is one of the frame's, and that no backup to another host is open.

## Finding the due frames

The options were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Scan faster when there are more frames | Its cost per new frame grows with the held frames. |
| Read each receiver's oldest frames from the state | It needs the age of the finished frames, which the state no longer has. |
| Keep each receiver's frames in the order of their saves, from the events (chosen) | A frame that is released in time costs one append and one erasure. |

A new leader loads 4,096 frames in a step, and scans the state once for frames that are in no slot or have backups.

## Visiting them

Events and open attempts schedule urgent visits, at most 256 in a step of 5 ms. Frames that wait for a holder or a source are visited in
turn, 20,000 a second, so beyond 2,000 of them each is visited less often than every 100 ms. A frame with two backups has no plan and no
visit, until an event or a fault of one of its holders concerns it.

## Thousands of backups on one holder

A report listed every backup that its holder cannot read, which after a restart is all of them.

| Option | Verdict |
|---|---|
| List the first 64, and count all later ones as unreadable | Files that are not found stay in the log, so no new file of that holder would ever count. |
| List the first 64, and the others as ranges of attempts (chosen) | A lost disk is one range. Beyond 64 ranges, some readable files count as unreadable, which only causes replacements. |

The journal still confirms 256 backups; the others are confirmed by the first view, or claimed 256 at a time. A superseded process reports
4,096 at a time, and the reply names the last one that it covers.

A holder wrote one file at a time, with three syncs each. It now writes up to 16 waiting files, syncs each, and syncs the directory once.

A reserve of disk space for first backups was rejected: its size would be a guess. Second backups are displaced instead.

## Measurements

Single runs on four CPUs of a machine that compilers saturated. One of 24 receivers was lost with 4,096 frames of 512 bytes: the last had a
backup after 7.7 s, against 20 s before. The pacer aims at 8 s, so this is no limit of the rate.

Four of eight receivers were lost with 16,384 frames. The last had a backup after 13.1 s: a mean of 1,500 a second, and 2,500 at first.
`tfb config check` assumes that mean. It is far below the planner's own limit of 64 in 5 ms.

The planner's step alone, in CPU time, with 1,000,192 frames on 256 receivers and holders that answer at once (one run on a busy machine):

| Phase | Mean | Maximum |
|---|---|---|
| No fault | 0.002 ms | 0.05 ms |
| 8 receivers lost; their 31,256 frames have a backup after 10 s | 1.0 ms | 3.9 ms |
| 200 receivers lost | 2.2 ms | 9.7 ms |
| A new leader's first 3 s | 4.1 ms | 43 ms |
| A new leader's first 10 s, with 200 receivers lost | 7.2 ms | 81 ms |

The last two maxima exceed the election timeout, and were not traced. The previous planner had just been destroyed in the same process, so
they may be the allocator's.

## Left open

With its owner down, a frame whose two backups are on one other host is freed, and nothing spreads them. It survives the loss of one machine,
but not of that second one too. Excluding that host for the second backup was rejected: if the third host cannot write, the frame has one copy.
