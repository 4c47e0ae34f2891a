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
| 5,096,209; 5,102,799 | A refusal beside a receiver with a free slot; an avoidable `no_bandwidth` | **Open** |

The random plans no longer find two planted bugs: a stale registration in 17,000 seeds, and unsynced acknowledgements in 19,000.
Both first seemed caught, but by the checker's defect above. Each now has a directed scenario. For the registration, three attempts
that held the request between a follower and the leader did not expose the bug; a delay between the receiver and a follower does.
