# The simulator

**Problem.** The promises concern interleavings that real processes reach once in thousands of runs,
and a real run takes a minute and cannot be replayed.

## Choices

- **Only the public interfaces.** The simulator implements `ReplicaOutput`, `SenderOutput` and
  `ReceiverOutput`, and takes its evidence from those calls and from the ledger. It was written from
  the headers, before the state machines existed. It decodes one message, the receiver's credit.
- **No spurious steps.** A process runs only for an input or at the deadline that it asked for. A fixed
  tick would be simpler, but would hide a missing deadline.
- **Few fault kinds per seed.** A seed enables 10%, 30% or all of the kinds, and half of its faults hit
  the recovery from the previous one.
- **Forced drops are decided by construction.** Judging each drop from an arbitrary fault timeline needs
  a second model of the system. `tolerated` seeds instead draw only faults that force no drop, and bad
  pieces mark their own frame.
- **Regression tests are unit tests.** A pinned seed stops reaching its bug as soon as anything changes
  the order of events.

A small seed costs 0.04 s of CPU on idle cores, and 0.11 s on busy ones. The profile is flat: 18% event queue,
15% allocator, then the codec and Raft. Most events are the decision batches, every 1 ms in a small
cluster. A full-shape seed takes 2 minutes.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| A receiver that subscribed before the first entry got a view at position 0, ignored it, and never registered. | Every seed | No view before the first entry |
| A stray id up to 1,024 ahead extended a stopped run, and all ids in between were dropped. | 2 of 300 seeds | The end follows the frames that most senders had |
| While frames waited for credit, they took each released slot, so the frame on a dead receiver was never revoked and timed out. | Reading the slowest seeds; then 59 of 4,000 | Failed attempts are examined as soon as credit returns |
| A recovered piece of a run that never starts was held for ever if it expired without scheduler contact. | 1 of 12,000 seeds | It expires after the first snapshot |
| After a restart without a majority, a repeated piece of a saved frame was reported as dropped. | Review; a related case in 2 of 8,000 seeds | The sender stores its highest released frame |
| A new leader stopped a run before the senders' reports had arrived, or before a single saved frame after a jump. | Seed 6,118 of a planted-bug run | Commands wait 30 ms; the newest frame is replicated |
| A receiver restarted with smaller slots aborted at every start when it fetched a saved frame again. | Fuzzing | It does not begin that attempt |
| After a group of receivers failed, the one with a recent report took every reassigned frame, several turns early. | 1 of about 28,000 seeds | At most one turn early |
| `Peer`, `FrameView` and `Finding` each had two definitions in one program. | Writing the fuzz targets | Renamed |

The third bug passed the first P6 check, which asked only whether a healthy receiver had a free slot at
the moment of the drop. It showed as a 1.7 s maximum latency in seeds that passed. The check now also
asks whether healthy receivers took newer frames while there was time for a retry.

The fifth is fixed only while the sender keeps its data directory. A sender that has lost it, has no
scheduler, and gets a repeated piece cannot tell it from a new one. Holding every such piece would break
the 2 s report for new ones, so the limit is documented and the check exempts that case.

## Checks and models that were wrong

- A quarantined slot is free, a frame moved from a retired receiver changes owner at its assignment and
  counts for its new owner's share, and a stray piece may leave a drop beyond the end of the run.
- The check for a starved frame first counted older frames too, and so failed for a farm that was simply full.
- A one-way partition first let data flow for ever. A sender then kept following a replica that could not
  hear it, and frames were dropped. TCP stops sending without acknowledgements, so the model now does
  after 200 ms.
- **P5's bound of 1.1 frames does not hold in small farms with small shares.** With 8 to 40 receivers and
  shares of 5 to 19 frames, 37 of 1,500 seeds failed. Those that were 1.7 to 1.9 frames short and that we
  traced had taken a retired receiver's frame. Others were up to 1.4 frames off (14 for 12.7, 13 for 11.66),
  one with no fault but two connection resets: a receiver's count is within one frame of its share of
  virtual time, but the window's total is off too, which 1,400 receivers average out and 25 do not. The
  bound in the check is unchanged, and `balance` seeds now draw shares of at least 12, or 20 if uneven.

## Planted bugs that escaped at first

| Bug | Why | Change |
|---|---|---|
| Burst for a returning receiver | P5 excludes that receiver | A bound on every receiver in 2 s windows, and longer absences |
| Acknowledge unsynced entries | A random prefix of the unsynced writes survived a crash, rarely none | Half of the crashes lose all |
| Refuse without waiting for credit | It breaks no promise: no slot is free at that moment | Replaced by a refusal with a slot free |
| Register with a stale request | It needs a dead process's request to arrive after its successor's | None; more seeds |

## Scheduler headroom

At 1,000 senders, 12,500 receivers and 3,571 Hz the replicas' profile is flat. The one part that grew with
the receivers was `ViewPublisher`: two look-ups by name per changed view, 13% of the time, nearly all cache
misses. It now indexes by `ReceiverId`.

Three runs each at 240 x 12,500 and 3,571 Hz, side by side on busy cores, gave a leader 0.45, 0.67 and 0.68
core before and 0.45, 0.53 and 0.57 after; a follower 0.26 to 0.39 before and 0.21 to 0.27 after. The builds
differ in other commits too, so this is not the gain of that change alone.

Left as it is: steps that are linear in the state. At 12,500 receivers the first second has a step of about
60 ms. Others of 10 to 50 ms coincide with snapshots, elections and the restart of a replica; they were not
profiled separately. Slicing them is the next step for a farm of that size.

## Fresh seeds from 5,000,001

| Seed | Cause | Change |
|---|---|---|
| 5,005,694 | The leader had the size of a stray piece. A wipe destroyed it, and the readout then published a larger one. | None in the product, whose receiver rejects that piece. The checker accepts the rejection for such a frame. Forgetting a sender's reports at its registration would leave the same case for frames that are already assigned. |
| 5,061,173 | A retired receiver returned and was assigned its own frame. It never completed that attempt, so the frame could not move when its workers failed. | It reports the attempt as complete. The checker requires a synced slot for that. |
| 5,037,295 and five others | The checker began a series at its first run, although that was empty and had passed its open start on | It begins at the first run with frames. |
| 5,074,470 | A new leader without reports stopped a run before its early assignments, whose piece counts it did not know | An assignment proves that most senders had the frame. |
| 5,102,273 | A sender that had not heard of its inclusion reported a second copy as `outside_run`, and then sent the first | It reports `duplicate_piece`. |
| 5,091,473 | After an automatic exclusion, a stray piece was a whole frame. The run then stopped below it, apparently at the operator's last frame id. | See `bug-saved-frame-beyond-end.md`. |
| 5,096,209; 5,102,799 | A refusal beside a receiver with a free slot; an avoidable `no_bandwidth` | Fixed later: [refusal-with-free-slot.md](bugs/refusal-with-free-slot.md). Both seeds pass at release 0.4.0. |

The random plans no longer find two planted bugs: a stale registration in 17,000 seeds, and unsynced acknowledgements in 19,000.
Both first seemed caught, but by the checker's defect above. Each now has a directed scenario. For the registration, three attempts
that held the request between a follower and the leader did not expose the bug; a delay between the receiver and a follower does.

## Sweeps of release 0.3.0

Each sweep of release 0.3.0 begins at seed 15,000,001. Those of 0.2.0 used other seeds, and an earlier simulator.

| Profile | Seeds | Simulated | Failures | With 0.2.0 |
|---|---|---|---|---|
| Default | 100,000 | 187 hours | **27**: 16 at a run's start, end or boundary, 5 frames that a receiver gives up early, 3 of balance, 2 first pieces with `duplicate_piece`, and 1 avoidable drop | 0 |
| `real-size` | 10,000 | 25 hours | **81**, each an avoidable drop | 105 |
| `real-farm` | 20 | 283 s | **1**, an avoidable drop | 3 |
| `overloaded` | 500 | 3 hours | **22**: 11 save too little, 9 name other nodes than the bottleneck, and 2 drop for too long | 26 |

The default failures of balance and the avoidable drop were not traced. The others match known issues, and some of each kind were traced.
Outside the sweep, seed 14,009,259 fails through an error of the checker. In the default sweep, the highest latency of a frame whose drop no fault forced was 1.71 s.
The model does not have the
receivers' dial backoff; the audit tests it.

These **simulated** farms dropped no frame, in one seed each:

| `tfb-simulate farm` | Faults | p50, ms | Maximum |
|---|---|---|---|
| The real farm at 1.5 times its rate | Rack loss, leader kill | 213 | 483 |
| 500 senders, 32 Tb/s, links of 200 Gb/s | The same | 518 | 1,057 |
| Sender links at 85% / 93% load | Leader kill | 236 / 248 | 270 / 280 |
| Receiver links of 100 / 25 Gb/s; the busiest replica has 49.7 / 49.9 messages per frame | None | 215 / 772 | 242 / 832 |

## Profiles and checks in release 0.4.0

### What a seed draws

| Profile | Share | Shape | Faults |
|---|---|---|---|
| `severe` | 50% | 3 or 5 replicas, 1 to 5 senders, 1 to 8 uneven receivers | Up to 17 of any kind within 3 s |
| `tolerated` | 44% | The same | Only those that force no drop, apart from bad pieces and overload |
| `permanent` | 5% | The same, with 2 to 8 equal receivers | Up to 3 phases of over 10 s, in which receivers stay away, are destroyed for good, or have a full or emptied backup disk; `severe` faults on top |
| `balance` | 1% | 8 to 40 receivers at 4 to 40 Hz | As `tolerated`, over 70 s |
| `jobs` | On request | As `tolerated` or `severe`, with batch jobs | Also up to 16 jobs that end or are preempted, each with a successor, and one that is away for about its `retire_after_s` |
| `extents`, `recovery-extents` | On request | As the default profiles or `recovery`, with `buffer_bytes` for one to six of the largest frames | Also another `buffer_bytes` after a wipe. No view and no assembly may overlap an unreleased frame |
| `recovery-jobs` | On request | As `recovery`, with batch jobs | Also jobs that end or are preempted. It counts the frames that reach a worker after the end of their run |
| `runs` | On request | As `tolerated` or `severe`, with 2 or 3 concurrent runs | Also receivers that move between the runs |
| `recovery-runs` | On request | As `recovery`, with up to 3 concurrent runs | Also senders and receivers that move between the runs |
| `slow-hosts` | On request | 4 senders, 140 receivers with shares of 11 to 22 | None, but hosts and paths that stall or have up to 100 ms of delay, and count as healthy |
| `full-shape` | On request | 240 senders, 1,400 receivers, 357 Hz | As `balance` |
| `real-size` | On request | Finite links; 24 to 240 receivers; 2.16 GB frames from 4 to 12 senders, or 9 MB pieces from 24 or 48 | As `tolerated`; 1% of the seeds as `balance` |
| `real-farm` | On request | Finite links; 240 x 1,400 with 9 MB pieces at 357 Hz, which is 6 Tb/s | As `tolerated`, over 6 s |
| `overloaded` | On request | As `real-size` | One link, uplink or packet rate at 0.5 to 0.95 times its load for 10 s; in half of the seeds also a pause, restart or leader kill |

| Target | Faults |
|---|---|
| Any node | Kill, SIGTERM, crash between two outputs of one step, pause, power loss, wiped disk, rolled-back disk |
| Replicas | Slow disk, lost unsynced writes, wall-clock step, loss of the majority or of all |
| Network | Isolation, partition, one-way partition, delay, loss, reset, slow ingress link |
| Receivers | Kill or pause while building, before the acknowledgement or after the save; slow disk; killed, slow, hung or always crashing workers; drain, retire, change of capacity |
| Senders and receivers | A second machine with the same name |
| Readouts | Omitted, skipped, overflowing, oversized, repeated, late, reordered and stray pieces |
| Detector | A frame that crashes its workers, a jump of the ids, silence, overload, a new run with the same ids |
| Runs, in 3 of 20 seeds | Senders excluded and included by an operator or automatically, under one run id or with a restart, pieces stamped with any run id of the series, open starts, descending run ids |

Each machine has its own clock origin, which changes at a reboot. Half of the faults begin within
200 ms of the start or end of the previous one. At most a minority of the replicas lacks its disk's
contents at any time.

### What it checks

| When | Check |
|---|---|
| Every step | All replicas apply the same ledger. Each frame has at most one outcome, and none is both saved and reported to a readout as dropped. |
| Every step | P2: only committed attempts are sent or built; a frame is saved only when complete, delivered only when saved, and delivered again only with the mark. |
| Every step | P3, P7: no piece, slot or backup is released early; a frame is lost only if faults destroyed every copy. |
| Every step | P4: an assignment is within the credit that its incarnation sent, and a slot is really free. |
| After healing | Building resumes, and every replica votes again. After the stop, every frame id has an outcome, every saved frame is released, and no piece, slot or backup is held. |
| `permanent` | 10 s after a phase's last fault, each old frame has two backups if two receivers are healthy, and the senders have released it. A running owner's frame is exempt if the whole farm has stalled. |
| Not in `severe` or `permanent` | No avoidable drop (P6, P8), and every outcome within 2 s (P1). For P6, a receiver is healthy 1.5 s after a fault, or 4.5 s after the end of a duplicate that held its name. |
| `balance`, `slow-hosts`, `full-shape` | P5 in every sliding window, and no burst for a returning receiver. |
| Finite links | P9. A drop under overload is undetermined, or names only nodes of the bottleneck or of a fault; `drop_attribution` counts them. Any other drop is avoidable, unless the last fault that hit the frame left less than 0.2 s plus its wire time before the age of 1.7 s. |

The I/O layers, TCP and the stored formats are modelled, not run. Unit tests and
scenarios cover them.

### Recoveries that lose decisions

```sh
build/bin/tfb-simulate --profile recovery --seed-count 20000 --jobs 32
```

The checkers above follow one ledger. This profile instead follows the bytes of each published frame, through up to four
rollbacks, forced recoveries or restarts from empty logs. Between them, runs reuse run ids and frame ids, the senders are
reordered, workers stop, and nodes lose their data or stay away. It checks that:

- A worker gets only the pieces of one frame, under their senders' ids, and only the frame that the log lists.
- No node deletes the last copy of a saved frame that no worker has finished.
- A copy ends as a file only where the table of verdicts says so.
- A readout is told `saved` only for the bytes that a log has saved.
- Building resumes, and every slot and piece is freed.

`build/test-bin/forced_recovery_test` uses the same hosts to compare the restored ledger with what the clients saw.

### Planted bugs

`tests/simulation/plant_bugs.py` applies each substitution of `planted_bugs.toml` to a copy of the tree
and runs seeds from 1 until one fails. The counts vary with the code. Two bugs need a directed scenario
of `tests/unit/simulation/recovery_test.cpp`.

| Bug | Seeds needed | Failed check |
|---|---|---|
| `deliver_before_commit` | 1 | P2 |
| `accept_an_older_view` | 2 | P7 |
| `redeliver_without_mark` | 2 | P2 |
| `credit_without_incarnation` | 56 | P4 |
| `save_a_superseded_attempt` | 17 | P2 |
| `register_with_a_stale_request` | 1, directed | superseded process |
| `keep_attempts_across_a_restart` | 25 | P2 |
| `refuse_with_a_slot_free` | 41 | P6 |
| `starve_a_failed_attempt` | 41 | P3 |
| `burst_for_a_returning_receiver` | 627 | burst |
| `release_when_saved` | 1 | P3 |
| `release_during_a_transfer` | 50 | P3 |
| `release_pieces_before_the_backup_is_synced` | 139 | P7 |
| `count_a_silent_holder` | 2 | P7 |
| `forget_backups_at_a_restart` | 21 | P7 |
| `move_without_withdrawing_the_offer` | at most 2,059 | P2 |
| `fail_on_the_first_receiver` | at most 39 | P7 |
| `move_frames_in_a_stalled_farm` | at most 859 | P2 |
| `expire_a_sent_piece` | 7 | P1 |
| `forget_what_an_earlier_sender_sent` | 7 | P1 |
| `vote_on_an_old_disk` | 7 | liveness |
| `recover_from_any_log` | 62 | liveness |
| `compact_before_the_ledger_is_synced` | 62 | liveness |
| `acknowledge_unsynced_entries` | at most 5, directed | liveness |
| `resume_a_raft_id_with_an_old_disk` | 103 | liveness |
| `keep_pieces_in_the_continued_run` | 134 | avoidable drop |
| `deliver_a_rejected_copy` | 43, `recovery` profile | wrong bytes |
| `delete_a_backup_that_a_recovered_log_omits` | 25, `recovery` profile | last copy |
| `delete_a_copy_after_the_release_of_other_bytes` | 29, `recovery` profile | last copy |
| `leave_a_backup_that_the_log_can_adopt` | 8, `recovery` profile | remaining file |
