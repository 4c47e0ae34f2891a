# A simulator profile for operator procedures with pending frames

## The problem

Independent testers lost saved frames, stranded them and crashed every leader with the manual's own procedures, while all seeds passed. Each
profile had one feature: `runs` no retirement, `jobs` one run, `permanent` a host for each receiver, and none had many slots or removed a sender.

## Options

| Option | Why not |
|---|---|
| Add the procedures to the default simulator | Its checkers have fixed sender and receiver indexes, and every recorded seed would change |
| Add them to `recovery-runs` | Lost decisions excuse files, redeliveries and single copies, so the checks would stay weak |
| **A new profile on the cluster of the [recovery profile](recovery-profile.md), without lost decisions** | Chosen. That checker follows each frame's bytes by a serial number and senders by name |

A seed draws 2 to 6 receivers on up to 6 machines, listed or jobs. One in ten has 200 to 700 slots each; those seeds cost about ten times as
much. It then takes 3 to 12 steps: runs start, stop and restart, receivers are assigned, lost and retired, workers stall, and senders are
appended, removed and reordered.

## Checks beyond those of the recovery profile

| When | Check |
|---|---|
| After each committed command, also in the recovery profiles | No stored sender id is stale (`find_stale_sender_id`) |
| A sender frees the piece of an undelivered frame | The other copies are on two machines, or one of that frame's senders is nearly full |
| A receiver stays away with full slots, and nothing else fails | Each frame is on another receiver within 10 s |
| A sender reports `saved` | The frame has its piece |
| A frame is delivered again | It is marked, unless an operator has retired that receiver while it was cut off |
| The faults have ended | Every saved frame with a copy is delivered, and every other one is released |

In the last phase the operator does only what `tfb status` asks for. A new run or a failover would have requeued the stranded frames, and
so hidden them.

A copy that a fault has destroyed still counts for the two machines, because the leader may not know of that fault yet.

It models no slow links, disk errors, worker exits or duplicate names.

## Planted bugs

| The fix that is undone | First failing seed | Violation |
|---|---|---|
| Stopped runs keep their sender ids through a list change | 3 | `stale sender id` |
| The backups of a frame without an owner count as remote | 17 | `one machine` |
| Saved frames go only to the receivers of the latest start | 138 | `no delivery`, waiting for `slot` |
| A holder takes 256 backups | 188 | `P7` |

Each was compiled into a binary whose unchanged form passes seeds 1 to 600. The last two are rare, so CI runs one seed for each beside the
first 100, which take 45 CPU-seconds on a busy machine. Before the backup and owner fixes, 12 of the first 300 seeds failed.

The profile has had three false alarms. A receiver that an operator retires while it is cut off may deliver a frame again, or write a lost
one to a file (seed 71000358), both as documented. The faults of seed 70000476 left no receiver in service, so the operator now replaces one.
