# History check of release 0.4.0

Small real clusters ran under seeded faults, with clients that record every publication, event and delivery. The driver and the checker
were written by a model that wrote none of the product, and are not part of this repository. Each of 65 mutations of a record failed the
check that it was aimed at.

## Method

- **Shapes:** 3 or 5 replicas, 3 to 6 senders, 6 to 14 receivers, 20 to 2,000 Hz, mean pieces of 64 B to 100 kB, on one machine.
  A run has about 40 s of load. Seeds also select `buffer_bytes`, batch jobs, two concurrent runs and automatic exclusion.
- **Clients:** each node gets a client in C++, on the C interface or, below 1 kHz, in Python. Readouts use loans or segments, with or
  without checksums. Each publication has its own bytes, so a delivered piece identifies the call that published it.
- **Faults,** about one a second and overlapping: kills, SIGTERM, pauses, partitions, packet loss and resets; empty, old and corrupt
  directories; reboots of all replicas; forced recoveries from a log up to 8 s old; hung and failing workers; skipped, repeated, stray and
  corrupt pieces. Operator commands go through the command line or the HTTP API meanwhile.

## Promises

| Promise | What the record must show |
|---|---|
| P1 | Each id has one outcome, within 2 s. Readouts, ledger and report agree on it. No healthy sender is named. |
| P2 | Each delivered piece is one that its sender published for that series and id, and stays unchanged while it is held. No dropped or discarded piece is delivered, no piece is in two frames, and every redelivery is marked. |
| P3, P8 | No piece is released before a worker has finished its frame or a backup exists. No timely frame is dropped without an outage of 1 s. Saving resumes after the last fault. |
| P4, credit in bytes | A receiver's frames never exceed its slots, its credit or its `buffer_bytes`. |
| P5 | Each healthy receiver with slots is within 10% of its share in every 60 s window. |
| P6 | No refusal while a healthy receiver of the run has a free slot and a sufficient extent. |
| P7 | A worker finishes every saved frame, unless it failed and has a file, or the faults destroyed all its copies. An absent receiver's frames have a backup within 10 s. |
| P9 | An overloaded sender link saves 95% of its capacity, and drops end within 2 s. |
| Readout events | One outcome and then one release for each piece, with its id and tag, also across restarts. |
| Readout checksums | A piece with a wrong checksum is never saved or delivered. |
| Sender sets | A frame has exactly the senders that the ledger and the report list. `run exclude` and `include` take effect, and nothing else excludes a healthy sender. |
| Series | A run begins where its predecessor ends, and no id is saved in two of them. |
| Concurrent runs | Runs with equal frame ids share no piece, and use only their own receivers. One run's faults excuse no drop in the other. |
| Run-end events | One for each run of which a worker had a frame, after every frame of it is finished or when its job leaves. No frame of that run follows. |
| Batch jobs | A job leaves on SIGTERM. The promises above hold when a job vanishes or its lease expires. |
| Frame groups | The promises above hold at 1 to 2 kHz. |
| Forced recovery | P2, P4, P7 and the sender sets hold across the lost interval. |
| HTTP API | The event stream loses and repeats nothing through restarts and failovers. Exported pages equal the ledger. A repeated `request_id` does not undo a later command. |
| Ledger and reports | The replicas' ledgers are equal. A final report's states, counts and bytes are what the clients saw. No recorded outage contains a decision. |
| Upgrade | Frames that are pending under 0.3.0, in slots, backups or senders, are delivered by 0.4.0. |

Not checked: the full shape, real-size pieces and separate machines; P9 for receiver links and CPUs; P5 with `buffer_bytes` or concurrent
runs; the extents' offsets, which the export lacks; power loss, disk errors and clock steps; `release_on = "saved"`; rollback, and data of
releases before 0.3.0; keys and tokens; duplicate names, changes of the sender list, monitors, recordings, archives, metrics and `diagnose`.

## Results

No run delivered wrong bytes, a partial frame or an unmarked redelivery, exceeded a credit, or aborted a node. No saved frame was lost
unless the faults had destroyed all its copies, as the [limits](../docs/reference/guarantees.md#durability-p7) allow; 167 were.

| Source | Runs | Frames | Faults | Forced recoveries | Runs that missed a timed promise |
|---|---|---|---|---|---|
| `3c846fe5`, on six overloaded cores | 71 | 912,225 | 1,312 | 22 | 26 |
| `3c846fe5` | 210 | 2,193,450 | 4,041 | 73 | 16 |
| Four later revisions, up to `ba506bb8` | 100 | 1,019,674 | 2,066 | 41 | 6 |
| **`e92d0a2a`, the final source** | **65** | **463,160** | **1,181** | **24** | **2** |

The timed promises are P1's deadline and names, P3's drops, P5, P6, P7's 10 s, P8's recovery, P9 and automatic exclusion. The machine was
shared, and at times its host took a third of the CPU time or more. Before the final source, the misses that were examined came with starved
readouts or stalls of the driver, or from errors of the checker; not all were examined. So those runs say little about timing.
In the 18 balance runs that had a healthy receiver, no share was over 2.1% off. Twenty upgrades delivered all of their 732 pending frames.

### Findings

All are open, and have a row in [known issues](../README.md#known-issues).

| Finding | Seen | Cause |
|---|---|---|
| `outage_observed` is too long, and contains committed decisions: 4,969 ms for an outage of 0.3 s | 8 runs, 2 on the final source. To reproduce it, pause the senders for 4 s, and restart all replicas 0.7 s later. | A sender reports only the start of its gap in the batches, for 2 s after its end. A restarted leader counts all of that time. |
| After a forced recovery, a final report's `bytes` are too low: 4.1 MB for 7.2 MB | All 61 runs with a forced recovery | `frame_records_lost` has no size, and nothing marks the sum as incomplete. |
| A healthy sender is named for 31 `missing_piece` drops, which another sender's late readout caused | 1 run on the final source, at 1,250 Hz | The late pieces came at the drop age, 0.4 s after a failover, and the named sender's connections had been reset 1.8 s earlier. By reading, `list_returned_senders` then takes precedence; this is not confirmed. |
| A run inherits a stray frame that was saved with 4 senders, and its report lists it with the new run's 6 | 1 run | The report takes the senders from the inheriting run. The frame's bytes stay in the earlier run's report. |
| The busiest of several overloaded sender links saves 93% of its capacity | 2 of 18 runs, 1 on the final source. Three others had 82 to 94% while the machine stalled. | Not found. In the later run, no link was busy for over 94% of the time. |

Wrong guesses of the checker, each corrected after its record was read: that all of several equal links can be full at once, that a
receiver may change its sizes while it holds frames, that senders keep a frame's pieces after one of them is destroyed, and that a skip
gets the ledger's reason without a majority. In one run at 1 kHz, requeued frames took over 45 s to drain;
[a later change](rare-seeds.md#causes) addresses that.

## Earlier checks

Two checks with other tools omitted P9, upgrades, and the C and Python clients. Neither found lost data or wrong bytes.

| Runs | Finding | State |
|---|---|---|
| 117 | `ledger export` gave wrong senders after a recovery that had lost several sender sets: 4 of 24 runs of that profile | Fixed: 0 of 36 runs in the second check |
| 172 | Three misses of service. In one, a revocation's view could wait for the receiver's next report | That one is fixed; [known issues](../README.md#known-issues) has what is open |

## Checks that are weaker than they should be

The first three have since been [tightened](rare-seeds.md).

- The simulator counts a receiver with `buffer_bytes` as full once it has one frame, which nearly disables P5, P6 and a rule of P7 for it.
  With N frames, a free extent of at least 1 / (N + 1) of the free bytes exists, which would be a sound bound.
- With concurrent runs, it exempts a receiver that may have moved from P6 and P7 for the rest of the seed, although the ledger has its run.
- A stale claim exempts later assignments of that frame to that receiver from P4.
- Three fault tests that failed at random became expected failures instead of being fixed. Two allow about three times the measured miss.

The changes to tests between `3c846fe5` and `e92d0a2a` were reviewed too. Four rules or models of the simulator became more permissive,
for the reasons in [rare-seeds.md](rare-seeds.md): a piece's file after a release as `unknown`, exhaustion by the counts on an old disk,
`copy_claimed`, and the replacement of dead connections. None can hide lost data, and no other test was found to be weaker.
