# The independent audit

The emulators, launcher and checker were written with the system, so they can share its mistakes. A
model that wrote none of the code wrote `tests/audit` from the documents and the public headers,
without reading that checker, and then read the state machines, buffers, transport and consensus
adapter. [docs/development/audit.md](../docs/development/audit.md) has the method.

## Runs

`python3 -m tfb_audit run DIRECTORY ARGUMENTS`, on a shared 32-core virtual machine. All but F used
8 cores that other work also used; A to D had a raised priority there. B was first run without it
(finding 3).

| | Arguments | Frames | Result |
|---|---|---|---|
| A | `--run-duration-s 75 --seed 5` (24 x 140) | 26,785 | All saved, no violation |
| B | `--is-lossy --run-count 3 --run-duration-s 34 --sender-count 12 --receiver-count 90 --seed 2` | 36,426 | 78 wrong refusals (finding 1), nothing else |
| C | `--is-lossy --run-count 2 --run-duration-s 50 --sender-count 10 --receiver-count 80 --seed 11 --scheduler-count 5 --piece-scale 12 --period-us 4000` | 25,000 | No violation |
| D | `host` on 4 loopback hosts, `--is-lossy --seed 7`, 8 x 60 | 4,400 | No violation |
| E | `--is-lossy --episode-period-s 14 --run-duration-s 86 --sender-count 6 --receiver-count 48 --period-us 6000 --seed 21` (outages up to 10 s) | 14,333 | At `nice 19`: 821 late outcomes and avoidable drops, while senders waited up to 2 s for a core. At `nice 0`: no violation |
| F | `--sender-count 240 --receiver-count 1400 --launch-s 20 --run-duration-s 88 --seed 9` | 31,428 | All saved; 70 frames flagged by a defect of the audit (below) |

## Promises

| Promise | Evidence |
|---|---|
| P1 | One outcome per id, equal at the readouts, in A to F. Latest outcome: 0.89 s in A and 1.39 s in F, where pieces are delayed by up to 0.9 s and senders by up to 0.6 s more. |
| P2 | Every delivery's hash matched, at acquisition and at release: 7.5 million pieces in F. Every second delivery was marked and followed a fault. Every superseded receiver exited with status 4. |
| P3 | No early release and no avoidable drop, with 371 revocations in A and 80 in F. |
| P4 | No assignment beyond the credit or the slots, by the ledger or by the workers' releases. |
| P5 | Worst deviation 6.7% in A (2,503 receiver windows), and 9.5% in F (111,629): little slack. |
| P6 | Broken in B, fixed. The 277 refusals in C were all forced. |
| P7 | Every saved frame of A to E was released by a worker, except one crashing frame per run, which was quarantined, and 4 in B and E that lost both copies. |
| P8 | No drop under a minority fault; the replicas' ledgers were equal. Recovery was automatic after each majority loss. See finding 2. |

Not audited: full or slow disks, torn logs, wall-clock steps, packet loss, slow links, two senders
with one name, replica replacement, segment lists, `release_on = "saved"`, real-size pieces, the
C and Python clients, monitors, and whether a drop names the right nodes.

## Findings

1. **Refusals while healthy receivers were empty (P6). Fixed.** After an outage a receiver takes up
   to 450 ms to dial again, and a new leader refused frames after 200 ms. It now refuses nothing for
   the length of the outage, up to 0.5 s.
2. **A majority of old disks loses decisions silently. Documented as a limit.** One follower was
   paused for 1.2 s, and the other two replicas returned with old disks. The log continued from the
   follower's: 73 frames that readouts knew as saved became `missing_piece`, 31 reconstructed ones
   became `lost`, and senders never released some pieces. That leak is fixed: a repeat released every
   piece, and still had 66 wrong outcomes. No replica can know of the loss, but senders and receivers
   have seen a higher position, so they could report it.
3. **A backlog on too few cores did not drain.** With the cluster starved (senders waited for a core
   0.6 to 1.4 s per second, by `schedstat`), every frame was saved until a majority outage and few
   afterwards: oldest first builds only frames that are about to expire. No content or credit check
   failed. With more CPU the same seed drained at once. The leader now skips
   frames that cannot finish; the one repeat was starved before the fault too, so it shows nothing.
4. **A failed frame's only copy is on tmpfs**, in the usual configuration. The systemd unit now
   writes it to a disk; see [source-review.md](source-review.md).

## Wrong guesses, and defects of the audit

- Finding 3 looked like a protocol bug, because the readouts woke up on time: a process that mostly
  sleeps is not a good detector of starvation. The audit now samples the nodes' run-queue waits.
- In F, a receiver with three workers needed up to 24 s per frame, and the audit stopped 9 s after
  the load. All 70 flagged frames were on such receivers, in a worker's hands at the stop. Processing
  now ends with the load; no check changed. F has not been repeated, so the release of those 70
  frames is not shown.

## Review of three changed tests

A model that wrote neither the tests nor the code under test read each change.

| Change | Verdict | Evidence |
|---|---|---|
| 8a48861: a replica with a full disk must complete its ledger later, instead of exiting | Accepted: as strict | The old expectation was wrong, because the log is preallocated and a ledger write is retried. Workload, fault and the frame count are unchanged. The new test shows that the fault had an effect (fewer than 400 stored releases) and that the same process repairs it. `DiskStoreTest.FullDiskIsAnErrorThatNamesTheFile` covers a failed log write; no test covers the process's exit status after one. |
| `test_sender_isolated_just_past_a_retransmission_drops_no_frame`: 16 slots per receiver instead of 6 | Accepted: the first version was wrong | A backlog of 115 frames does not fit in 72 slots. Three runs with 6 slots dropped 26, 11 and 18 frames. All were `no_credit` and forced by full receivers, as P6 allows, with no violation. A late reconnection, which the test is about, misses the deadline with any number of slots, and the test still allows no drop. |
| 61ee33f: a run under 60 s has the balance bound, in frames, of a whole window | Correct for P5, but **less strict** | P5 covers only 60 s windows, so the old bound could fail a correct system. The new one is 50% of the share at 12 s, and under 6 s a receiver without frames passes. The cluster tests of 3 to 6 s, `small.toml` and the three `real_size` scenarios are therefore little or no evidence for P5. The other seven scenarios last 75 s or more and have the unchanged bound. `docs/development/checker.md` now says that the short check is weak. |

## Second audit, on the final code

Another model that wrote none of the code repeated the runs. It began at 52a37a1. Two scheduler fixes
followed (f66090b, and 08e33ad for finding 5), so it ran A to E again at 45362a1. The small runs had 6
cores at normal priority, on a machine with a load average of 18 to 82. No check was changed.

| | Arguments | Frames | At 52a37a1 | At 45362a1 |
|---|---|---|---|---|
| A | As above | 26,785 | All saved, no violation; balance within 8.2% | The same; 5.6% |
| B | As above | 36,426 | No violation; 2 frames lost both copies | The same; 1 frame |
| C | As above | 25,000 | No violation | No violation |
| E | As above | 14,333 | No violation | No violation |
| G | As A, with `--seed 101` | 26,785 | All saved, no violation; 6.6% | Not run |
| H | As B, with `--seed 102` | 36,426 | No violation | Not run |
| I | `--is-lossy --run-count 2 --run-duration-s 50 --sender-count 10 --receiver-count 80 --seed 103 --scheduler-count 5` | 35,714 | Not run | **One P7 violation in each of two runs** (finding 6) |
| F | As above, on all cores | 31,428 | Not run | All saved and released, latest outcome 1.18 s. **P5 violated in 102 of 111,629 windows, by up to 13.1%** (finding 7); nothing else |

The lossy runs had no window in which the balance could be checked.

| `tfb-simulate` | At 52a37a1 | At 45362a1 |
|---|---|---|
| `--seed 3001 --seed-count 10000` | No failure | No failure |
| `--profile balance` | **2 of 1,000 seeds failed** (finding 5) | None of 1,500 |

5. **Two slow disks in a row dropped a frame (P3). Fixed in 08e33ad.** `--profile balance`, seeds 250
   and 714: a stalled sync was revoked after a fixed 850 ms, so two used the whole 1.7 s while other
   receivers were free. The timeout is now half of the time left. Only 1% of the default seeds have
   this profile, and the same pattern had passed with a latency of 1.69 s.
6. **A wipe destroys a failed frame's file. Fixed later for tmpfs** ([saved-frame-recovery.md](saved-frame-recovery.md)). The audit's receivers
   write that file to their data directory. In the second run of I, `receiver-0057` logged the file at
   0.2 s and was wiped at 46.1 s. In the first, the frame failed on `receiver-0066` at 53.2 s, and the
   plan wipes it at 78.1 s; that run's directory was deleted before its report was read, hence the
   second run. The check still requires the file.
7. **A frame moved from a retired receiver costs its new owner a turn (P5). Not fixed: now a documented
   limit.** All 102 windows of F belong to two receivers that each took one such frame, and then had as few as 10
   first saves for a share of 11.5. The scheduler and the simulator count a moved frame for its new owner;
   the audit counts first saves only. With F's three moved frames counted, no window fails and the worst
   deviation is 6.2%. The check is unchanged, and F was run once.

### Review of changed tests

| Change | Verdict | Evidence |
|---|---|---|
| a2a2f11: the audit's worker ends its processing with the load | Accepted: as strict | No check changed, and the workload differs only after the last frame. Each frame is still hashed twice and must be released. |
| 1901424: a partition between receivers excludes neither | Accepted: stricter | It only removes exclusions. One new case fails on the old checker. |
| 61ee33f: a frame due before the end of a wipe may be `lost` | **Less strict**; corrected in ededdde | A synthetic run whose sender still had the piece passed. The wider bound now applies only to faults of whole hosts, whose time is uncertain, and that run is a test. |
| Simulator: `balance` seeds have shares of at least 12, or 20 | **Less strict** | The workload changed to avoid a real miss. With the old one, 3 of 300 seeds exceed 1.1 frames (8 for 9.10, 11 for 9.88, 12 for 10.87), and seed 250 has finding 5. No seed tests P5 for smaller shares; the guarantees state the limit. |
| Simulator: a wiped sender may report a repeated piece as dropped | **Less strict**, and wider than the documented limit | It accepts any drop reason, for the rest of the seed, with or without a scheduler. Restricted to `scheduler_unavailable`, seeds 1 to 3,000 still pass. |
| Simulator: quarantined slots, moved frames, stray drops beyond the end | Accepted, except that the count of moved frames is a more lenient reading of P5 | Each id of the run still needs exactly one outcome, and no saved frame may lie beyond the end. A moved frame counts for the share at its assignment, which P5's wording does not say; this hid finding 7. |
| Simulator: only newer frames show starvation (7ba88a5) | Accepted: narrower, and the old check was wrong | A full farm rightly serves older frames first. The new check found finding 5. |
| Simulator: a one-way partition stops data after 200 ms | Accepted, but an easier fault | TCP does stop; 200 ms is an assumption. The audit's one-way partitions use the kernel's TCP. |
| Simulator: liveness timeout of 20 s plus 20 processing times, not 30 s (250166b) | Looser for processing times over 0.5 s | Not in the simulator's journal. It bounds the wait after healing; P1's deadline is unchanged. |
| 44f8ffc: the backlog test waits 750 ms, not 600 | A looser bound, for a deliberately slower replay | 900 ms at 1.25 times is 720 ms. It fails for a replay at the arrival rate, and for an unpaced one. |
| 001abc1: the skip test's first frame completes late | Accepted: same assertions, for a deliberately narrower rule | It fails if nothing is skipped. No scheduler unit test fails without the new rule that ignores an attempt with ample time. |
| bc14343: the bad-path test starts after 1 s | Accepted: same assertions and time limit | It fails without the revocation. No scheduler unit test fails if the 300 ms after a sender's return become 0 or 1 s. |

## After the second audit

A frame that moves from a retired receiver now uses no turn (`008661a`). The full-shape audit that had
failed, with the same seed and checks, then had no violation in 111,597 windows, and a worst balance of
6.2%. The simulator again counts only first saves, and its exemption for a wiped sender covers only
`scheduler_unavailable`; 4,000 default and 500 `balance` seeds pass.

## Third audit

A third model that wrote none of the code read the audit itself first. Its faults overlapped, but none
began during another's recovery, only one sender failed at a time, and the one crashing frame came at
0.2 s, before any fault. It did not check whom a drop names, a release without an outcome, or the
content of a failed frame's file. `--is-compound` and those checks close these gaps; the older seeds
keep their faults. One check became more lenient, for the new faults: a replica fault that begins within
0.2 s of the end of a majority loss continues that loss, since a recovery waits for every replica.

Commands are as in [docs/development/audit.md](../docs/development/audit.md); C is `--is-compound`, L is `--is-lossy`. "Wait" is
the longest time per second that a sampled node waited for a core. Balance is the worst deviation.

### Small and medium shapes, on a busy machine

| Commit | Seed, shape | Wait, s | Result |
|---|---|---|---|
| 7b8d9e7 | 201 C, 8 x 140 | 0.18 | No violation, but 2 drops that the checker excuses (finding 8) |
| 7b8d9e7 | 202 CL, 8 x 140 | 0.12 | 12 avoidable drops (9) |
| 7b8d9e7 | 203, 6 x 700, 2 kHz, 75 s | 0.10 | All 150,000 saved; balance 6.9% |
| 1a0126d | 204 CL, 12 x 240 | 0.08 | Balance 13.1% (10) |
| 1a0126d | 205 C, 10 x 200, 5 replicas | 0.08 | Balance 12.3% (10) |
| 1a0126d | 206 C, 6 x 1,400, 2.5 kHz | 1.23 | Starved: 23,800 avoidable drops; balance 10.1% |
| d262dcd | 201, 205 | 0.12, 0.50 | The same 2 drops; balance 12.0% (11) |
| d262dcd | 207 C, 6 x 1,000, 2 kHz | 0.62 | 91 avoidable drops, 9,281 revocations, balance 15.0% (11) |
| d262dcd | 208 CL, full shape | 1.00 | Starved: 1,296 avoidable drops, balance 10.8%; one wrong list of senders (12) |
| 0651e80 | 207 | 1.29 | Starved: 21,087 avoidable drops; balance 10.2% |
| 0651e80 | 209 CL, 10 x 160 | 1.13 | Starved: 403 avoidable drops; balance 10.7% |
| 0651e80 | 209 again | 0.43 | No violation; balance 8.8% |

### Full shape on 40 virtual machines, before the final commit

| Commit | Seed | Avoidable drops | P1 violations | Balance |
|---|---|---|---|---|
| 90864cf | 2 L | 219 | 804 | 10.8% |
| 7abe98a | 3 | 3 | 0 | 6.1% |
| 7abe98a | 2 L | 337 | 822 | 10.5% |
| 7abe98a | 614 | 79 | 0 | 7.8% |
| 7abe98a | 612 C | 2,995 | 3,651 | 7.6% |
| 7abe98a | 613 CL | 6,629 | 8,288 | 22.4% |
| 80197ad | 3 | 707 | 644 | 10.2% |
| 80197ad | 2 L | 8,445 | 17,047 | 14.7% |
| 80197ad | 616 CL | 309 | 601 | 9.1% |
| 80197ad | 617 C | No leader from 23 s on (16) | | |
| 80197ad | 617 C, 31 s, three times | 3,141; 4,028; 143 | 3,638; 6,963; 122 | |
| 0332a1d | 617 C | 279 | 417 | 10.3% |

Three more runs gave no result. Seed 618 at 80197ad started while a host of seed 617 still ran, with
the same key. Seeds 612 and 613 at dd879f6 each lost a host's record to a defect of the driver. One
run on one machine (615) was stopped to free the machine. At the final commit, 1f14981, one machine
disappeared with its records, which voided seeds 613, 612, 617 and 618; they were not repeated. The
ledger of 613 has 28,857 saved frames, against 22,788 at 7abe98a. The other runs of 1f14981 are in the manual.

### Findings

8. **A revocation discarded the piece of a sender that was down. Fixed in d262dcd.** The retry could
   not complete.
9. **A second sender outage before the age of 0.94 s dropped frames.** Incomplete frames are now assigned
   from 0.24 s (32fbc78). 7abe98a returned to 0.94 s for small shares, and seed 611 dropped 81 frames at the
   full shape; 5311c0a corrected that. An outage that begins earlier remains a documented limit.
10. **Fast receivers forfeited 2 to 5 turns per backoff (P5). Fixed in 660c1be.** Owed turns are still
    lost at a leader change, and a 3 Hz receiver lost 4 turns after a restart of all replicas.
11. **A SYN lost in a partition cost 1 s after it healed. Fixed in 0651e80.** This was the cause of 8 and 10,
    and probably of 9: the revocation had redialled, so the fix of 8 left the same two drops. About 200
    attempts completed together 0.55 s after the partition, 1 s after their connections were reset.
12. **A new leader named senders whose reports had not arrived. Fixed in 80197ad.**
13. **A 200 ms step of the leader made frames look older. Fixed in c752808.** Frames published over 180 ms
    were all dropped within 12 ms, the youngest at 1.53 s. The first guess, reordered statuses, was wrong.
14. **After a majority outage the leader spent 0.45 s on frames that all expired.** 80197ad skips such
    frames. The same seed still has avoidable drops after each majority loss.
15. **Connections to a slow host were replaced faster than it accepted them**, for up to 25 s. The first
    fix of 11 probably amplified this. dd879f6, 0332a1d and 1f14981 limit the redials.
16. **One run never had a leader again. Cause not proven, since its logs were deleted too early.** The first
    guess was a survey that restarts for ever. More likely it is 15: the host of one replica was the slow
    one from 19 s on, the next replica restarted at 23 s, and a recovery waits for all three. Later wipes
    then destroyed two logs. Four repeats with logs kept or regained their leader.
17. **A restarted sender needs about 0.6 s on a 2-core virtual machine. Open.** It accepts 1,400
    connections before it registers, so an outage of 0.5 s can drop frames.

At 0332a1d, seed 617 also flagged one ordinary frame as failed. Three faults had killed its workers while
they held it, and its file was correct. That is the documented rule; the check is unchanged.

The driver had two defects. When it fell behind, two restarts of one node overlapped, and a second wipe
failed if the directory did not exist yet. On several hosts, each replica's host asks for the leader by
itself, so a fault can hit two replicas; the record has what happened, and the checks use that.

### Review of changed tests

| Change | Verdict | Evidence |
|---|---|---|
| dc764d2: the pacer's test uses a period of 10 ms | **Less strict**; corrected | Its 20 ms limit became the cap of twice `batch_period`, so the fourfold limit was untested. |
| 9b6047f: the burst check allows one turn above 1 kHz | Accepted | No older profile has a period below 1 ms, and the bound of P5 is unchanged. |
| 6bd0533, audit: a superseded receiver exits 5 s after its handover | Accepted | The later exit is the new design. A second process no longer excuses a lost frame. |
| 6bd0533, simulator: which exits justify `failed` | Stricter for three exits, but with a new excuse | Twelve deliveries without a crash also justify it. That matches the code, and is now documented. The simulator now ends a superseded receiver itself, so only real clusters test that exit. |
| f6d494a: no size check for an early attempt | Accepted | Its size is unknown at the assignment. |
| 8dc4b23: the restart test waits for a majority | Accepted | The assertion is the same. |
| b2af206, 32fbc78: backoff and early assignment tests | Accepted: stricter | They assert exact times. |
| Checker, fuzz and cluster helpers | Accepted | Only names changed. |

## Fourth audit, after the bounds on recovery traffic

A fourth model that wrote none of the code audited 9ec790c. No check, limit, seed or workload changed.

### Full shape on 40 virtual machines

The machines are as in the third audit. Seeds 731 and 732 were new. Each run was made once, and none was void.

| Commit | Seed | Avoidable drops | P1 violations | Balance | Revocations |
|---|---|---|---|---|---|
| 1f14981 | 3 | 961 | 1,708 | 11.0% | |
| 1f14981 | 2 L | 942 | 1,066 | 9.0% | |
| 1f14981 | 619 | 126 | 37 | 7.3% | |
| Uncommitted precursor, run by its author | 3 | 0 | 0 | 6.0% | |
| The same | 617 C | 0 | 0 | 6.1% | |
| The same | 2 L | 51, after two majority losses | 1 | 10.5%, on a host with 40 to 50% steal time | |
| 9ec790c | 2 L | 0 | 0 | 8.7% | 1,141 |
| 9ec790c | 619 | 0 | 0 | 5.6% | 28 |
| 9ec790c | 731 C | 0 | 0 | 5.5% | 262 |
| 9ec790c | 732 CL, `--episode-period-s 5` | 0 | 0 | 9.8% | 497 |

The rows of 1f14981 move here from the manual, as do these on one machine: 2 L passed at 80197ad and
7abe98a (7.5% and 7.9%), 3 passed at 7abe98a (5.2%), and 611 CL had 81 avoidable drops there (finding 9).
At 9ec790c, no host had more than 11% steal time over a run, or 38% in one second, against 48% at
1f14981. So these runs do not show that a host with lasting steal time keeps its balance.

### Limited packet rates, on one machine

The author of the fixes had reproduced the collapse by queueing packets with `ifb` and `tbf`. That is now
`--sender-packet-rate` and `--scheduler-packet-rate`. The machine's load average was 40 to 85, on 32 cores.

| Shape, packets/s of six senders and of a replica | Seed | e0503d9 | 9ec790c |
|---|---|---|---|
| 12 x 1,400, 46 s; 14,000 and 30,000 | 617 C | 726 deliveries of 16,428 frames; the replicas ended in `log_incomplete`, with an empty ledger | All saved, no violation |
| The same | 2 L | 11,995 avoidable drops | No violation |
| The same | 733 C | 15,478 avoidable drops | All saved, no violation |
| 6 x 140, 71 Hz, 20 s; 5,000 and 3,500, replicas unlimited | 617 C | 1,257 and 1,263 avoidable drops of 1,428 | All saved in both |
| The same for 14 s; 5,000 | 617 C | 834, 824 and 833 avoidable drops of 1,000 | All saved in six runs, three of them on 2 shared cores |
| The same, unlimited | 617 C | All saved | Not run |

The 14 s form is now in `test_audit.py`. The runs of e0503d9 also had late outcomes and up to 10 saved frames
without a recorded release. Its first row resembles finding 16, and supports the explanation given there.

The first version applied the limits from the launch on. e0503d9 then never started its run, as no receiver
became ready, which says nothing about recovery; the limits now begin after the launch. A run of 9ec790c
with that version was building frames when it was stopped for the change.

The first pytest run, at ded38b3, failed both the new test and the older one, with finding 6: their directory
was on a disk, and a wipe removed a failed frame's file. The older test had passed only while frame 77 went to
a receiver that is not wiped. Both now run on tmpfs, like every documented command, with the same seeds and checks.

### Findings from reading the changes

18. **A receiver stays ineligible for up to 8.4 s after a sender returns (P5). Reproduced.** When the dial of
    an idle receiver times out, the dialer draws its next delay before the sender is marked unreachable, so it
    draws the idle one. The receiver then gets no frame, which would have made it dial. In a transport test it
    reconnected after 4.6, 6.8 and 7.4 s, instead of within 1 s. The audit's outages are too short for this.
19. **The survey can miss a running receiver. Not reproduced.** It waits 0.4 s. A half-open link to one replica
    delays the dials to the others, and a receiver without links can need 0.5 s, or 0.9 s if two replicas refuse.
20. **The sparing dials to replicas have no unit test, and the simulator does not model them.** It redials within
    60 ms, and treats a closed data connection as an unreachable sender. Only real clusters test the new behaviour.
21. **A new leader can take a stalled attempt's receiver for silent. Not reproduced.** The receiver's reports have
    become rare, but the leader expects them at the rate of a new attempt.
22. **The wide margin for old frames counts the election as outage.** It can therefore apply to frames that the
    audit requires to be saved. No run showed such a drop.

No window that stays closed, and no dialer that stops for ever, was found.

### Review of changed tests

| Change | Verdict | Evidence |
|---|---|---|
| `TurnsOfASilentReceiverAreNotRepaid` passes `is_absent` instead of letting time pass | **Less strict** | The decision moved to the leader, untested. With `is_absent` always false there, all 89 scheduler unit tests pass. |
| The survey waits 400 ms for receivers, not 600 | Accepted as a test: still exact | It follows the redial period. Whether 400 ms suffice is finding 19. |
| The first probe round sends one probe, the second four | Accepted: stricter | Both counts are exact. |
| `ProbesEverMoreRarely` | New; only an upper bound | It would pass if probes stopped after the second round. |
| The transport fixture takes connection events | Accepted | The old assertion remains, and one is added. |
| The simulator's receiver calls `set_sender_reachable` | Only names changed | It now differs from the real receiver (finding 20). |
| Other calls of `begin_backoff` and `add_attempt` | Accepted | Only arguments were added. |
| Window, redial, stalled report, margin and first contact tests | New | They assert exact counts, times or events. |

## Fifth audit, on the final code

A fifth model that wrote none of the code audited 6121d5a, and 444a450 and 96a6606 as they landed. No check,
limit, seed or workload changed. Seeds 843, 851, 852 and 853 were new. Each row was run once, and none was void.

### Runs

| Where | Commit | Seed | Avoidable drops | Late outcomes | Healthy frames recorded as failed | Balance | Revocations |
|---|---|---|---|---|---|---|---|
| 12 x 1,400 with packet limits | 6121d5a | 617 C | 0 | 0 | 0 | | 116 |
| The same | 6121d5a | 2 L | 0 | 0 | 0 | | 329 |
| The same | 6121d5a | 843 C | 0 | 0 | **1** | | 126 |
| 40 machines | 444a450 | 2 L | **181** | **1**, by 34 ms | 0 | 8.9% | 1,363 |
| The same | 444a450 | 3 | 0 | 0 | 0 | 5.9% | 47 |
| The same | 444a450 | 617 C | 0 | 0 | **1** | 6.0% | 206 |
| The same | 444a450 | 851 C | 0 | 0 | **2** | 5.7% | 217 |
| The same | 444a450 | 852 CL, `--episode-period-s 5` | **6** | 0 | 0 | 9.2% | 479 |
| The same | 96a6606 | 2 L | **150** | 0 | 0 | 9.0% | 1,244 |
| The same | 96a6606 | 853 C | 0 | 0 | **1** | 5.5% | 274 |

The one machine's load average was 32 to 57, on 32 cores. No virtual machine had more than 16% steal time over
a run, or 53% in one second. The first run on 40 machines had 13 s for its launch instead of 22; its first
violation is at 37 s. The packet limits were not repeated at 96a6606, which changes the window under overload.

### Findings

23. **After one expiry, a long path never got its window back (P3). Reproduced; fixed in 96a6606.** An expiry
    among saves limited the window to the frames of 120 ms for 2 s. Longer attempts then carried only a part
    of the rate, the backlog reached the deadline, and each further expiry renewed the limit. These scenarios
    ran at 6121d5a, at 8 x 140 and 357 Hz for 22 s. A partition separates another sender from the receivers.

    | One sender's delay each way, for 17 s | Partitions | Avoidable drops |
    |---|---|---|
    | None | 1.9 s | 0 |
    | 100 ms | 1.9 s | 0 |
    | 150 ms | 1.3 s, and 1.9 s later on | **932**, all after the second; 43 attempts were open for most of 6 s |

    The author of the fix reports no avoidable drop in the last row; the auditor did not repeat it. By reading,
    the small window still applies in a leader's first 2 s, and for up to 4 s after a path becomes long.
24. **The backlog of a majority loss drains more slowly than at 9ec790c (P8). Open.** 173 of the 181 drops, and
    all 150, follow one fault of seed 2: two replicas are down from 38.05 to 38.73 s, and return with old disks.

    | Commit | Leader at | From then to the 10th assignment | Saves in its first second (357 frames arrive) | Avoidable drops |
    |---|---|---|---|---|
    | 9ec790c | 39.24 s | 57 ms | 420 | 0 |
    | 444a450 | 39.28 s | 189 ms | 180 | 173 |
    | 96a6606 | 39.26 s | 160 ms | 215 | 150 |

    In all three, the busiest hosts were at 90 to 100% CPU, with 20 to 27% steal time. This looks like a regression,
    but it was not bisected, 9ec790c ran once and on other machines, and the fault hit another pair of replicas there.
    Candidates are the deferred forwarding of receiver reports (a receiver that has just reconnected has one link,
    often not to the leader), one entry per round, the new leader's probes, and the tighter window. The packet
    limits on one machine do not show it. The other 8 drops, and the 6 of seed 852, are the last ones of the backlog
    of a longer majority loss, which suggests the wide margin of finding 22.
25. **Three killed workers fail a healthy frame (P7, a documented limit).** Four of the five runs with only
    `--is-compound` had such frames, five in all. For each, the record has three `kill_clients` faults while a worker
    held it, and a byte-exact file. The third audit saw it once. The receiver cannot tell a killed worker from a
    crashed one. The check was not relaxed, so these runs count as failed.
26. **No unit test connects the window's collapse to the leader.** Without the call of `record_expiry` in
    `leader.cpp`, or without the `is_collapsed` line of `get_required_time`, all 98 scheduler tests of 6121d5a pass.

| Earlier finding | State |
|---|---|
| 18, idle redial delay | Fixed for the failed dialer and its successor, with a test for each |
| 19, survey | Losing a link now reschedules the other dials. The 0.4 s and the half-open link remain, as documented limits. |
| 20, sparing dials | Partly: `reschedule_dialing` has a test. `ReplicaLinks` has none, and the simulator does not model it. |
| 21, rare reports after a failover | Fixed by a probe, with a test |
| 22, wide margin | Narrowed from 1.2 to 1.45 s and documented. The value was chosen on 2 L with packet limits, so that run is no independent evidence. |

### Review of changed tests

| Change | Verdict | Evidence |
|---|---|---|
| `RepaymentTest` | Restores the strictness that the fourth audit found lost | With `is_absent` always false, or always true, one of its tests fails. |
| The wide margin's frames are 1,550 and 1,500 ms old, not 1,320 and 1,250 | Accepted | They still lie on both sides of the threshold. It fails without the margin. |
| A long path's window is 110 attempts after four rounds, not 130 after three | Accepted | It follows the gain and the smoothing, with the same tolerance. |
| `ForgetsAttemptsThatMostRecentSavesHaveOvertaken` is replaced | Accepted | That rule is gone. Exact counts test both sides of the new one. |
| a0cb781: the audit's tests run on tmpfs | Accepted, by reading | Seeds and assertions are the same, and the loss on a disk is a documented limit. These tests no longer cover receivers that sync, and a failed one keeps no logs. |
| `RecordedOutput` moved; `is_absent_` renamed | Accepted | No assertion changed. |
| Overload, collapse, forwarding, collection time and end-of-run tests | New | They assert counts or times. |

## Sixth audit

A sixth model that wrote none of the code audited 2a35412, on 6 cores. It ended early, at finding 27.

| Shape | Arguments | Restored copies | Result |
|---|---|---|---|
| 8 x 60, 45 s | `--seed 901 --is-restoring --episode-period-s 1 --piece-scale 4` | 420 receivers, 42 replicas | All saved, no violation |
| 8 x 140, 45 s | `--seed 902 --is-restoring --is-lossy --episode-period-s 3` | 161 receivers, 32 senders, 13 replicas | No violation |
| 24 x 140, 70 s | `--seed 904 --is-lossy` | 5 | No violation |
| 2 x 24, 26 s | Every node restored at once, with `cp -a` | 6 times | Second outcomes, as documented; no wrong content |
| 2 x 24, 22 s | The same, and the piece buffers are copied at 50 MB/s | 5 times | The same, and **138 frames with wrong content** |

27. **A restored piece buffer can supply wrong bytes (P2). Reproduced.** A sequential copy reads the descriptors
    before the payloads. A piece that is released in between is still held in the copy, with the bytes of a later
    piece. Nothing detects that, as checksums are computed when a piece is sent. If the replicas' copies lack the
    release too, and the receiver's copy no longer has the frame, the frame is fetched again, saved and delivered
    with those bytes. Every sender must still hold its piece, so it takes a restore of the whole cluster.
28. **The survey does not await a receiver that only the proposer cannot reach. By reading.** Its timeout now runs
    on the proposer's own link. The close of an old connection also starts it after a new one has subscribed,
    until a probe is answered. It matters only if no sender knows the lost decision.

**The check of finding 25 was wrong.** Three kills of a frame's worker look the same to a receiver as a frame that
exhausts the memory three times, which must be recorded as failed. The check now accepts a failed healthy frame
only if three of its deliveries were each ended by a `kill_clients` fault of their own, no worker released it, and
its file is byte-exact. Eleven planted defects test these conditions.

### After the fixes: 1002e7d

Finding 27 was fixed in ff62e09 by a file id. The author's run of the reproducer then had no wrong frame, and still had the
documented second outcomes of a restore of the whole cluster. Finding 28 is a documented limit. The run of seed 904 above
was short of CPU. These are the author's runs; [majority-recovery.md](majority-recovery.md) has their causes.

| Shape | Commit | Result |
|---|---|---|
| 40 machines | 184ed91 | 2 L: **29** avoidable drops. 852 CL: **206**. |
| 40 machines | 66dbfcf | 2 L: **23**. 852 CL: **31**, and **one outcome 29 ms late**. |
| 12 x 1,400, 46 s, 14,000 and 30,000 packets/s | Before 9cd9678 | 617 C and 852 CL: no violation, nor for 617 C at 10,000. 855 L: **32** avoidable drops. 2 L: **one late outcome, and one drop that named an extra sender**. |
| The same | 9cd9678 | 2 L, 855 L and 856 L: no violation |

A seventh model that wrote none of the code then made these runs of 1002e7d, at 240 x 1,400 for 90 s, in this order on each
setup. None was repeated. R is `--is-restoring`; both CL runs have `--episode-period-s 5`.

| Machines | Run | Saved | Result |
|---|---|---|---|
| 1 | 963 CL | 30,832 | No violation; no healthy frame failed |
| 1 | 964 RL | 30,952 | **24 avoidable drops** (finding 31) |
| 40 | 2 L | 11,419 | **No frame saved after 38 s** (finding 29); no violation of the partial check until then |
| 40 | 852 CL | 0 | **Invalid** (finding 30) |
| 40 | 617 C | 24,106 | **Began 23 s late; then 12 avoidable drops and one second delivery** (finding 30) |
| 40 | 961 L | 28,684 | No violation of the partial check |
| 40 | 962 C | All | No violation of the partial check; no healthy frame failed on the 39 hosts |

**The auditor lost host 0's five records**, by returning the machines without checking that the copy was complete. Only these had
the ledger, so `check` cannot read the runs. A script outside the repository applied the unchanged checks of outcomes, deliveries,
retention and avoidable drops to the other 39. It took each outcome from 234 readouts, computed the hashes of host 0's pieces from the
seed, and took its senders' faults from the plan. P4 to P7, named senders and the exit of superseded processes need the ledger. The two
other replicas' ledgers are equal in 617 C, 961 L and 962 C. In the last two, 1.9% of the saved frames have no recorded
delivery, which is host 0's share of the capacity. The first run had 14 s for its launch instead of 22. The one machine's load average
was 36 to 66, on 32 cores.

29. **Seed 2 waited with `log_incomplete` from 38.8 s to its end. Explained below.** Replica 1 replaced replica 0 as leader at 37.35 s,
    with no planned fault, just when the hosts chose the targets of the next one. Replicas 1 and 2 then returned with disks from
    about that time. Either replica 0 had fallen behind, or its host took it for the leader and restored it too. In both cases no replica had
    the last decisions, and the wait is the documented behaviour; the audit never forces a recovery. Without replica 0's log, a
    wrong wait is not excluded. The run does not test the faults after 38 s.
30. **A stalled run spoils the next ones (a defect of the audit's use).** The runs had fixed start times and one secret. Hosts repeated
    `drain` for 30 s at a time, and one kept the nodes of 2 L until 55 s into 852 CL, whose new replicas waited with
    `log_incomplete`. The replicas of 617 C waited in the same way for 17 s, and host 0 started the run at 23 s.
    - Second processes that started during that wait registered in any order, so the older one could stay current. One was superseded
      only at 55 s, while its worker held a frame. Its successor delivered that frame again, with the mark: a documented limit of P2.
    - **The 12 drops, of single frames between 49 and 82 s, are unexplained.** Ten are `transfer_timeout`. This seed saved every frame at
      444a450, so a regression is possible, as is an effect of the late start.
31. **The election after a restore can still take 0.5 s (P8).** In 964 RL, two replicas were down from 46.0 to 47.16 s, and 233
    receivers from 45.98 s on. The leader came 0.46 s after the replicas' start, which fits the survey's receiver timeout; why the
    timeout had not run during the outage was not examined. The 24 frames were then 1.45 to 1.52 s old, and were skipped.
32. **The file id misses a copy that begins while the sender is stopped (P2). By reading.** The id is 0 then. If the sender starts
    during the copy, later payloads can belong to other pieces, as in finding 27. It also takes a restore of the whole cluster.

### Review of e16ef86 to 7fe18a6

| Change | Verdict | Evidence |
|---|---|---|
| The P7 check of a5dc9c7 | Accepted | It is weaker by exactly the documented limit: each of three deliveries needs its own kill, and the file must be exact. Neither fully checked run used it. |
| `attempt_window_test` | As strict | Against e16ef86, it has only additions. Two tests fail without the limit of 60 attempts. |
| `attempt_monitor_test` | As strict | The fixture's attempts are now the leader's own; no assertion changed. A new test fails if an attempt is revoked although no retry could finish. |
| The wide margin's test saves a frame first | As strict | The ages are the same. It fails with a margin of 1. |
| The receiver's redelivery tests advance the time | As strict | The assertions are the same. Two of them and two new ones fail if the delay is ignored. |
| Transfer tests | As strict | They are new. 5f8c577 removed them with their code, and b540813 restored them unchanged. |
| `test_up_command.py` waits for the third crash | As strict, by reading | No assertion changed. |
| The copy of a running sender's buffer | New | It fails if the file id is ignored. |
| 1002e7d | No unit test | All 120 scheduler tests were run with `can_wait` ignored, and none failed for that. A simulator seed covers it; that was not mutated. |

### The repeats on 40 machines

Host 0's records were lost because the author's instructions omitted that they need a separate copy. The author then started four
seeds again on 40 new machines, once each, in this order. The budget did not allow 962 C. An eighth model that wrote none of the code
ran `check` on the records. `tests/audit` is unchanged since a5dc9c7. The records do not identify the programs: that they were those of
1002e7d is the author's statement.

| Run | Faults, by node | Saved | Drops | Of these, fully published | Failed frames | Balance checks | Violations |
|---|---|---|---|---|---|---|---|
| 617 C | 1,936 | 32,142 | 0 | 0 | 90 | 122,061 | **Driver: `the first run started 0.0 s late`** |
| 961 L | 1,148 | 28,870 | 3,272 | 758 | 1 | 120,198 | None |
| 852 CL | 964 | 31,041 | 1,101 | 505 | 86 | 135,746 | None |
| 2 L | 1,148 | 28,685 | 3,457 | 1,090 | 1 | 119,649 | None |

Each has 40 records with the planned arguments, exactly the planned number of faults for each role, and three equal ledgers. Every failed
frame is a crashing one, so the P7 check of three kills accepted none. No frame was refused. 617 C had under 10 s for its launch,
and the ledger has its start at 0.017 s. Its first frame was saved too, but `check` exits with 1. The `log_incomplete` waits of 852 CL
fall within its two planned rollbacks, at 37 and 57 s.

- **Finding 29 was a race of the driver.** Replicas 1 and 2 started at 38.775 s, were both refused by replica 0 at 38.78 s, and reached it
  at 38.795 s. So replica 0 restarted with them. Only a fault restarts a node, and the only one planned then was `old_disk`, for the
  leader and its successor. The hosts asked for the leader from 37.15 s on, and it changed from replica 0 to replica 1 at 37.35 s. Thus all three
  were restored, and the wait was correct. This is an inference from two logs, as host 0's is lost. In the repeat, that fault
  restarted two replicas, and a leader followed in under 0.2 s.
- **The 12 drops of finding 30 remain unexplained.** The run dropped 22 frames after 23 s; the check excuses ten. The repeat saved all of them.
  - Each had its pieces on the 39 hosts within 30 ms, and got its outcome after 1.69 to 1.85 s. Nothing is known of host 0's six senders.
  - The 39 hosts had written the previous run's record before this launch, so their old nodes had been killed. Only host 0 could have had some.
  - For eight receiver names, the older of two processes outlived the late start. Seven exited between 29 and 88 s, each after the next
    restart of its name. Without the ledger, no drop can be attributed to a receiver.
  - The median host was as busy as in the repeat (48% and 46%), with the same steal time (1.8% and 2.0%).
- **The 24 drops of finding 31 are avoidable only by the audit's rule.** The design excuses a drop if "there was no scheduler majority", and
  counts a recovering replica as lost. The frames arrived from 46.165 to 46.232 s, while two replicas were down. These started at 47.21 and 47.22 s, and
  had a leader at 47.68 s, so no majority existed in the frames' first 1.2 s. The audit ends the loss 0.2 s after the driver's restart, at
  47.36 s, because it does not let a slow recovery excuse itself. The rule is unchanged, and the run stays failed.

33. **The allowance for clocks hides 24 drops of 2 L (P8).** All replicas were down from 86.04 to 88.40 s. Their logs have a leader at
    88.62 s, and `caught_up` from 88.98 s on. The frames from 87.402 to 87.466 s were dropped with `scheduler_unavailable`. With an allowance of
    0.05 s instead of 0.25 s, seven are avoidable by the audit's rule; with the 2 ms of one machine, all 24. As in finding 31, the design excuses them.
    The other three runs have no avoidable drop with either allowance.

**f90f8cf changes no check.** It replaces the checker's `multiprocessing.Pool` with a `ProcessPoolExecutor`. The chunks, the function and the
order of the results are the same, and a worker's exception still reaches the caller. `tests/checker` passes; one of its tests compares the
reports with and without workers.

## Summary of the runs at 1002e7d

**At 1002e7d, five of six completely recorded runs violate no promise; the sixth has 24 avoidable drops.** One of the
five still fails the audit, because it started 17 ms late. No delivered frame had wrong content. Each run has
240 x 1,400 nodes at 357 Hz for 90 s: 32,142 frames. P1's check allows outcomes after 2 s
during an outage. The 40 virtual machines have 2 cores (4 with a replica), and the single one has 32.

| Machines | Arguments | Saved frames | Lost with both copies | Latest outcome | Worst balance | Violations |
|---|---|---|---|---|---|---|
| 40 | `--seed 617 --is-compound` | All | 0 | 1.53 s | 6.4% | **Driver: the late start**, after a launch of under 10 s |
| 40 | `--seed 961 --is-lossy` | 28,870 | 12 | 2.53 s | 9.8% | None |
| 40 | `--seed 852 --is-compound --is-lossy --episode-period-s 5` | 31,041 | 3 | 2.11 s | 9.4% | None |
| 40 | `--seed 2 --is-lossy` | 28,685 | 47 | 4.23 s | 9.0% | None, but 24 drops pass only by the allowance for clocks |
| 1 | `--seed 963 --is-compound --is-lossy --episode-period-s 5` | 30,832 | 0 | 2.51 s | 9.7% | None |
| 1 | `--seed 964 --is-restoring --is-lossy` | 30,952 | 2,523 | 1.89 s | 9.1% | **24 avoidable drops** |

Both groups of 24 frames arrived during a majority loss. The audit allows a recovery 0.2 s, and the leader of seed 964
took 0.5 s. The checker's rule counts such drops as forced, and the guarantees state the limit.

**The four runs on 40 machines are repeats.** The first five lost host 0's record, which has the ledger. So the author
of the code started four seeds again on new machines, once each, and an auditor checked the records; the budget did not allow the fifth.
The first runs have only a partial check, without P4 to P7:

| First run | Saved frames | Result of the partial check |
|---|---|---|
| Seed 2 | 11,419 | **Failed:** no frame was saved after 38 s. A race of the driver restored all three replicas from old disks, and the recovery waited for an operator, as documented. |
| Seed 852 | None | **Invalid:** nodes of the previous run were still running, with the same key |
| Seed 617 | 24,106 | **Failed:** it began 23 s late for the same reason, and then had **12 avoidable drops of unknown cause** and one marked second delivery |
| Seed 961 | 28,684 | No violation |
| `--seed 962 --is-compound` | All | No violation; not repeated |

No refusal occurred, so these runs are no evidence for P6, and none was above 1 kHz.

## Audit of backups, frame moves and decision restoration

A model that wrote none of the code since e75bf93 listed the promises, fixed its seeds, ran them, tried
other cases of each repaired fault by hand, read the new state transitions, and reviewed the changed tests.

### Seeds, fixed before any run

Each is `python3 -m tfb_audit run --sender-count 6 --receiver-count 80 --period-us 8000` with:

| Seed | Options |
|---|---|
| 9101 | `--is-permanent --ring-duration-s 20 --run-duration-s 50` |
| 9102 | `--is-permanent --is-lossy --run-count 2 --run-duration-s 35` |
| 9103 | `--is-compound --is-lossy --run-count 2 --run-duration-s 30` |
| 9104 | `--is-restoring --is-lossy --run-count 2 --run-duration-s 30` |
| 9105 | `--sender-link-mbit-s 20 --receiver-link-mbit-s 20 --ring-duration-s 20 --run-duration-s 70` |
| 9106 | `--piece-scale 16 --overload-mbit-s 30 --run-duration-s 36` |
| 9107 | `--stall-start-s 10 --run-duration-s 30` |
| 9108 | `--is-lossy --scheduler-count 5 --run-count 3 --run-duration-s 22` |

### Promises

P1 to P9 of [the guarantees](../docs/reference/guarantees.md), and these from the other pages:

| Page | Promise |
|---|---|
| backups.md | A frame whose owner is away, or that is held too long, gets two backups and leaves the senders, so no ring blocks. A frame that waits is listed, and can be abandoned. |
| workers.md | A hung worker is named and its queue moves. A frame fails only on two receivers. A second process displaces no running node. |
| senders.md | Reports on old runs never change. A run switch loses no frame, and an excluded sender's pieces get `outside_run`. A frame keeps the sender ids of its run. |
| consensus.md | Two replicas of three build after either restarts. Lost decisions are detected and restored from the nodes; only what no node knows is `unknown`. |
| buffer-format.md | Damage or a restored copy gives no wrong bytes or outcome. A client waits for its node's file. |
| CHANGELOG.md | Data of the previous release opens unchanged. A wrapped frame counter is counted and diagnosed. |

### Runs

All eight ran at once with a raised priority, on a 32-core machine with a load average of 65 to 99. Each ran once per commit.

| Seed | Frames | At f084910 | At aa8cc8a | At bd3d03e |
|---|---|---|---|---|
| 9101 | 6,250 | No violation; 29 backups | No violation; 24 backups | No violation |
| 9102 | 8,750 | No violation; 172 refusals | No violation; 167 refusals | No violation |
| 9103 | 7,500 | One fault was not applied (a defect of the audit); nothing else | No violation; 60 crashing frames moved and failed | No violation |
| 9104 | 7,500 | **A readout exited** (finding 10) | No violation, although 10 was not yet fixed | No violation |
| 9105 | 8,750 | All saved; balance 1.4% | All saved; 1.7% | All saved; 1.4% |
| 9106 | 4,500 | **Goodput 56.8%**, and one drop that names a healthy sender (7) | **Goodput 78.4%** (7) | **Goodput 62.5%** |
| 9107 | 3,750 | No violation; 200 refusals | The same | No violation |
| 9108 | 8,250 | **25 drops at the start of run 3** | **27 such drops; balance 10.2%** (13) | **24 such drops**; balance 8.0% |

In seed 9108, a majority loss and then an election delay the stop of run 2, so run 3 starts 1.9 s after the readouts
have begun to publish it. They rightly get `outside_run`. The audit assumes that runs start on time, and still reports
these frames. No run had wrong bytes, an unexplained second delivery, or a lost frame with a surviving copy.

### Other cases

About 40 cases ran on real processes, with three replicas, three senders, five to seven receivers and the Python client. So did
72 random histories of 35 s, with 60 seeds: one worker hangs and one always fails, while nodes are killed and paused, bits of their state files
are flipped, senders are excluded and included, and in odd seeds recoveries are forced. Each history compares the readouts'
outcomes, the workers' bytes and the ledger. Drops were ignored there, because the load average reached 330.
At bd3d03e, every case and 12 new histories passed, except case 9 and two series of run switches, whose farm of 20 slots refused
frames. With 320 slots and a raised priority, those saved every frame.

| | Case | Result | State |
|---|---|---|---|
| 1 | A forced recovery loses the decisions of a backup or a move | The holders and the new owner deleted the last copies | Fixed: 313049d, 20a58ec |
| 2 | It loses a node's registration | The node exited as superseded, which systemd does not restart | Fixed: 20a58ec |
| 3 | A sender is removed while a frame of its run has only backups | The receiver that fetched it aborted | Fixed: 313049d |
| 4 | Three workers of five hang | No backups, since the hung receivers set the median hold time: a ring would block | Fixed: d7c4519 |
| 5 | An excluded sender returns after that run's end | Its readout got `saved` or `duplicate_piece` for pieces that are in no frame | Fixed at the second attempt: a registration reset the list of 83f8bc4 |
| 6 | All replicas restart while a second process waits for a name | It displaced the running sender or receiver | Fixed: 4456400 |
| 7 | An overloaded sender link, with one piece of up to 640 KB in six and the others near 10 KB | 107 open attempts expired at aa8cc8a, probably because admission does not weigh that sender's bytes | **Open** |
| 8 | An upgrade, then the id of an old run without frames | It could be started again | Fixed: 83f8bc4 |
| 9 | A byte changes in a queued frame of a running receiver without a worker | Its move fails every 2 s without end, despite two intact backups. A restart of the receiver repairs it. | Fixed after the audit, with a cluster test; the auditor has not repeated the case |
| 10 | A client opens its buffer just as the node replaces it | An error instead of a wait | Fixed: f3a803f; the race was not reproduced again |
| 11 | A forced recovery loses an undrain, or a restart after SIGTERM | Every frame on that receiver was discarded undelivered | Fixed: 20a58ec, d0f83fc |
| 12 | Nodes need over 0.6 s to connect after a forced recovery | A frame that they knew became `unknown`, and another was delivered twice | Fixed: d0f83fc |
| 13 | The backlog after a majority loss | One receiver got five frames at once: 60 for a share of 54.5 | **Open**; seen in one run of three |

Findings 1 and 3 to 6 were first suspected by reading, and 11 and 12 came from the random histories. Nearly all lie between
two features that had each been tested alone. The fixed seeds found none of those, because they have no forced recovery, run switch or
change of senders. After each fix except 10, the case was run again and passed.

These cases passed at once: data of e75bf93 with saved and unsaved frames, opened with wiped receivers, a dead owner, an empty
replica, or reordered and removed senders; backups of empty frames, swapped backup files and slots that became too small; swapped
sender directories; run switches during leader and sender restarts; automatic exclusion with a hung worker; descending run ids;
counters that jump back or ahead; one to three of seven receivers whose workers always fail, across a failover; 25 overlapping
restarts of two replicas. Not tried: ledger damage, large buffers, and the two cases that need a stale report.

### Review of changed tests

The range is e75bf93 to bd3d03e. The old scenarios, the stored samples and the cluster tests of process, network and storage faults
have only additions.

| Change | Verdict | Evidence |
|---|---|---|
| Checker: forced drops | Stricter | An outage must cover the time to send. A restarted replica counts as lost for 0.2 s, not 1 s. A slow link no longer excuses every drop. |
| Checker: lost and unreleased frames | Stricter | A loss needs that of every backup, or of a sender within 10 s. The exemption for receivers that never return is gone. |
| Checker: senders may release a frame with a backup | **Less strict** than it could be | With a `pieces_released` record, a release at any time passes. The audit and the simulator check the order. |
| Checker: moved frames | **Less strict** | Any `frame_returned` permits a move, and the former owner counts as occupied until the release, which P6 then accepts. The simulator requires a cause. |
| Checker and simulator: excluded senders | Accepted | The exemptions apply only to frames of runs without that sender. The simulator checks none of its outcomes, which hid finding 5; the checker now rejects `saved`. |
| Audit: moved frames; either of two processes may exit; six deliveries before a failure | **Less strict**; corrected in 57ae461 | It accepted any move, the displacement of a running receiver, and a failure on one receiver. Each is now a defect in `test_audit.py`. |
| Audit: the checker's launcher and rule for forced drops | As strict, but less independent | A mistake in that rule now passes both. The samples of run-queue waits, which showed starvation, are gone, and so is `run restart` between runs. |
| Simulator: failures, losses and releases with backups and moves | Stricter | Each new permission has a check of its evidence. |
| Simulator: a run switch forgets drops over 1,024 ids beyond its boundary, and a frame with only excluded senders' pieces has no deadline | Accepted | Both apply only to the new run series. A readout that saw the drop still forbids a save. |
| Simulator: profiles | Accepted | About a tenth of the seeds now have permanent or worker faults instead. `limit_link` has the same range of times per piece. A replaced disk keeps the restart record in half of the cases, which is the harder one. |
| Simulator: planted bugs | **Less strict** | Six no longer matched the source, and so were no evidence. At the end of this audit, two still seemed not to. Both match when white space is ignored, as `plant_bugs.py` does, and seeds 50 and 70 catch them. |
| Model | Stricter | The ten wrong rules remain, with seven more. |
| Unit tests of the attempt window, backlog pacer, save sequencer, probes, grants and path delays | Removed with their mechanisms; **no equal replacement** for three | Nothing at that level now covers the probe of building receivers by a new leader, the delayed revocation after a sender's restart, or the pacing of a backlog. The unchanged scenarios and simulator checks cover their purpose. Finding 13 is of the third kind. |
| Timeouts and backoffs in `attempt_monitor_test` and `turn_queue_test`; doubled capacities in `DoesNotRevokeWhenOneSenderIsMissingEverywhere` | Accepted | They state the new rules' values exactly, and the last keeps its assertions. |
| `send_scheduler_test`: a queue of 70 ms on a declared link, not 12 ms. `admission_controller_test`: twice the tolerance | **Looser**, in tests that are newer than e75bf93 | The sender's limit by its declared rate was removed, and the queue now alternates between two levels. |
| A second receiver supersedes only a paused first; a crashing frame needs six crashes; a buffer is resized under its producer; the state survives damage to either copy | Accepted: the behaviour changed | Each keeps its other assertions. The running first process has a test of its own. |
| Recovery tests remove the restart records or the nodes' journals | Accepted | That restores the situation which they test; the other one has new tests. |
| `test_frame_survives_workers_that_exit_just_after_their_start` pauses the receiver | Accepted | The frame and the worker then go together, as at a real exit. The assertions are unchanged. |
| Fuzz targets, descriptor count, format versions, alert delivery | Accepted | They follow the product, with equal or stronger assertions. |

### Second review of those changes

A model that wrote none of the product's code followed up the rows above.

| Change | Result |
|---|---|
| Checker: early releases and moves | A release may precede its `pieces_released` record by at most the clock tolerance of 0.25 s. A `frame_returned` needs an earlier fault of that receiver, or a worker that held a frame for 5 s. P6 still counts the former owner as occupied. |
| Checker: `pieces_released` without a backup | It was too strict. Three paused receivers and a wiped sender gave a false violation, because the senders release an incomplete copy. |
| `admission_controller_test` | The explanation above was wrong. In the test's model the queue does not alternate: the duration stays at 0.885 s, which is three quarters of the allowance. The test now bounds 1,000 samples within 0.01 s. |
| The three removed tests without a replacement | New tests cover an inherited attempt of a silent receiver, the window of a backlog, and a resent piece. The delay after a sender's restart no longer exists as a rule. |

## Audit after the last fixes of admission and pacing

Another model, which wrote none of the product's code, fixed these seeds before any run.

| Seed | Covers | Options | Full shape | Small shape |
|---|---|---|---|---|
| 9201 | Permanent failures, rings | `--is-permanent --ring-duration-s 20 --run-duration-s 40` | | |
| 9202 | Lossy faults, two runs | `--is-lossy --run-count 2 --run-duration-s 20` | | |
| 9203 | Compound faults | `--is-compound --is-lossy --episode-period-s 5 --run-duration-s 40` | | |
| 9204 | Refusals | `--stall-start-s 5 --run-duration-s 36` | | |
| 9205 | Limited links, rings, balance | `--ring-duration-s 20 --run-duration-s 66` | Each sender and receiver machine has 100 Mbit/s | `--sender-link-mbit-s 20 --receiver-link-mbit-s 20` |
| 9206 | Overload | `--piece-scale 16` | `--ring-duration-s 20 --overload-mbit-s 200 --overload-sender-count 20 --overload-start-s 0 --overload-duration-s 30 --run-duration-s 30` | `--overload-mbit-s 30 --run-duration-s 36` |

The full shape is `--sender-count 240 --receiver-count 1400` on 43 machines, and the small one is
`--sender-count 6 --receiver-count 80 --period-us 8000` on one. Seeds 9106 and 9108 are repeated with their earlier options.

### Runs at 4a487fc

**At the full shape, four of six seeds pass.** One has two avoidable drops, and one fails by a defect of the audit. No run had wrong bytes,
an unexplained second delivery, an overcommitted receiver, or a lost frame with a surviving copy. Each ran once. The 43 virtual machines
are 3 for replicas, 12 for senders and 28 for receivers, and their tunnels use their own cores. Each small run had 8 quiet cores.
Later commits, starting with f2a3dfb, a253122 and c837e50, are not audited.

| Seed | Full shape: saved | Result | Small shape: saved | Result |
|---|---|---|---|---|
| 9201 | 14,031 of 14,285 | No violation; one frame lost with both copies | 4,983 of 5,000 | No violation |
| 9202 | 13,275 of 14,284 | No violation | 4,320 of 5,000 | **8 outcomes differ from the ledger's** (18) |
| 9203 | 13,673 of 14,285 | **2 avoidable drops** (19) | 4,924 of 5,000 | No violation |
| 9204 | 11,352 of 12,857 | 1,505 correct refusals; **one exit before a worker's release** (20) | 4,310 of 4,500 | No violation; 190 refusals |
| 9205 | All 23,571 | No violation; balance 4.7% | All 8,250 | No violation; balance 1.5% |
| 9206 | 6,198 of 10,714 | No violation; goodput 101% | 3,380 of 4,500 | No violation; goodput 101% |
| 9106 | | | 3,258 of 4,500 | No violation; goodput 108% |
| 9108 | | | 7,278 of 8,250 | **28 avoidable drops, and 8 outcomes that differ** (18); balance 8.2%; one frame lost with every copy |
| 9303 | | | 4,947 of 5,000 | **One drop names the wrong sender** (15) |
| 9305 | All 23,571 | No violation; balance 6.2% | | |

Goodput can exceed 100%, because frames of the interval's end are sent after it. At the full shape it also counts a header for each 1,448 bytes,
although the packets may have 60,000, which overstates it by up to 4%. Only the runs of over 60 s check the balance.

### Rehearsals at 71df8a5

Seeds 9301 to 9306 have the options of 9201 to 9206. They ran before the last fixes, so that the fixed seeds stayed unseen.

| Shape | Seed | Result |
|---|---|---|
| Small | 9301, 9302, 9304, 9305, 9306, 9106 | No violation; goodput 104% and 101% in the last two |
| Small | 9303 | **Finding 15** |
| Small | 9108 | **28 avoidable drops and 26 violations of P1** (18) |
| Small | 617, as in `test_audit.py` | **2 of 15 runs failed** (17), and so did the test on a busy machine |
| Full | 9302 | No violation |
| Full | 9305 | **1,985 drops by full rings** (14). Also **6,044 drops after 46 s, late outcomes and a balance of 38%**: the auditor began to copy files to every machine then, and readouts stalled for up to 0.7 s. |
| Full | 9306 | **Goodput 92.5%** (16), and one drop of finding 15 |

### Findings

| | Finding | Cause | State |
|---|---|---|---|
| 14 | Frames stayed without a backup for up to 29.3 s, and rings of 20 s overflowed | A restarted replica gave older frames the age of its own uptime, and two such replicas led in turn | Fixed: 4a487fc. The same seed now holds a piece for at most 13.9 s. |
| 15 | `missing_piece` names a sender whose piece was 0.88 s late, although the frame then waited for a paused sender, or for bandwidth | `FrameExpiry::create_drop` tests the last piece's lateness before the other causes | **Open** |
| 16 | Goodput of 92.5% with 20 senders behind one link | Assignments varied from 41 to 402 per second, and 321 attempts expired in the queue | **Open**; one full-shape seed of two |
| 17 | With 5,000 packets per second, recovery traffic causes a collapse: up to 365 drops of 1,000 | Both failures began with 20 to 60 revocations in 0.5 s | **Open**: 1 of 40 runs at 201d8c7, two at a time, after the fix in [connection-replacement.md](connection-replacement.md) |
| 18 | A run starts 1.9 s after its first pieces. Readouts get `outside_run`, but the ledger has `scheduler_unavailable`, or `missing_piece` of a sender that had the piece. | The start waited for a majority (9108) or a sender (9202). The leader drops the old frames at once, apparently before every sender has reported. | **Open**; the audit also assumes that runs start on time |
| 19 | Two frames from an outage of all replicas were assigned at an age of 1.1 s, and expired | Their attempts, within the backlog, took longer than the remaining 0.5 s; why is unknown | **Open** |
| 20 | A superseded receiver exited while its paused worker held a frame | That worker had held it for 20.8 s, and so was hung, as documented. The audit's new lower bound lacks this case. | **Open**, in the audit; the check was not changed after the run |

A wrong guess for 17: that only an attempt which started later should overtake one whose receiver reports. With ten runs at once on
8 cores, 24 of 50 failed with that rule and 20 of 50 without it, and it failed a unit test. It was discarded.

### The trial of seed 9101 at the full shape

The author ran it for 64 s before this audit; its records do not identify the commit. It saved 22,631 of 22,857 frames.

- **Nine late exits were an outdated rule of the audit and of `docs/internals/protocol.md`.** A superseded process stays until the ledger releases the frames
  that its workers held. All nine exited with status 4 within 0.2 s of that. The check now permits the exit until 1 s after that release, which is
  later than before, and newly rejects an exit while the worker still holds an unreleased frame. All runs above use this rule, which the auditor wrote.
- **47 unready receivers were a late launch,** 7.6 s before time 0. The launches above took 6.5 to 12.2 s.
- **1,369 frames with backups follow the documented rule.** 1,028 were on healthy receivers with three workers, which need 8 to 13 s per frame.
  The hold limit ignores the number of workers; if it did not, rings would have to be larger. `docs/operations/backups.md` now states the cost.

## A release 8 to 22 ms too early

One run of seed 617 in `./dev test` reported pieces released 8 to 22 ms "before the worker or a backup". Its record was not kept.
The check compared the ledger's wall clock with the clients' monotonic clock within 2 ms, and this machine's wall clock steps.
Such small, similar gaps fit a step, but **the cause is not confirmed**. The check now allows 0.25 s for a backup's time if the
ledger has that backup before the release of the pieces, and still 2 ms in every other case.

## Review of the exit deadline and the clock allowance

A model that wrote neither change reviewed both. It wrote the corrections, which have had no second review.

| Change | Verdict | Correction |
|---|---|---|
| 0.25 s for a backup's time | **Less strict.** A backup of small frames takes 20 to 110 ms, so a sender that released at the assignment passed. | The audit samples the wall clock's offset, and converts the ledger's times. One machine allows 2 ms again. No step occurred in the first four runs, so the cause above is still not confirmed. |
| Exit until 1 s after the ledger's release | As strict as the promise, but too late for a hung worker | The deadline is 1 s after the release or the worker timeout, whichever is first. |
| No exit while a worker holds a frame | Wrong for a hung worker (finding 20) | That bound ends at the worker timeout. |
| Any exit of the name counted | **Too lenient** before these changes too | Each second process needs an exit of its own. |

Two checks became more lenient, each with tests on both sides.

- A frame may be dropped as `outside_run` if a fault delayed its run's start beyond the age of 1.2 s (finding 18, [run-start.md](run-start.md)).
- Seed 964 at the full shape reported four early releases. In each, a rollback had destroyed one piece, and the ledger then released
  the others, as documented. The check now accepts that record's time after such a fault.

## Audit of resumed pieces, measured links and open starts

A model that wrote none of the product's code fixed these seeds before any run, and repeated 9108, 9202, 9203, 9204 and 9306.
The shapes are those of the previous audit. Rehearsals used 9501 to 9508, and the old seeds.

| Seed | Covers | Options |
|---|---|---|
| 9401, 9403 to 9406 | As 9201 and 9203 to 9206 | The same; on one machine, 9405 has links of 10 Mbit/s at the full shape |
| 9402 | Run starts during lossy faults | `--is-lossy --run-count 3 --run-duration-s 12` |
| 9407 | Resumed and very uneven pieces; small shape | `--piece-scale 16 --sender-link-mbit-s 200 --receiver-link-mbit-s 15 --ring-duration-s 20 --run-duration-s 40` |
| 9408 | Restored disks | `--is-restoring --is-lossy --run-count 2 --run-duration-s 20` |
| 9416 | Overload | As 9406. It was added before its first run, because the author had run 9406 once, after the fix of finding 23. |

### Runs at ff881b9

**On one machine, 17 of 18 runs pass. On 43 virtual machines, 2 of 13 do.** No run had wrong bytes, a second outcome, an unmarked second
delivery, an overcommitted receiver, an early release, or a lost frame whose copies the faults had not all hit. The audit takes a
restored disk to destroy every copy on it, so it cannot show that each of seed 9408's 27 and 308 lost frames had no copy left.

Each seed ran once per column. The virtual machines had 4 cores per replica and 2 otherwise, and their hosts took 3 to 17% of their busy time.
Over half of the rest went to work outside the nodes and clients, such as the tunnels, and their readouts stalled for 0.2 to 0.5 s. Drops in the table are the avoidable ones.

| Seed | Small shape | Full shape, one machine | Full shape, 43 machines |
|---|---|---|---|
| 9108 | Passes; balance 3.8% | | **500 drops, 409 late outcomes, 2 wrong names, balance 13.9%** |
| 9202 | Passes | | **436 drops, 330 late outcomes, 1 wrong name** |
| 9203 | Passes | Passes | **13 drops, 12 late outcomes** |
| 9204 | Passes; 198 refusals | | Passes; 1,604 refusals |
| 9306 | Passes; goodput 98.9% | | **Goodput 85.0%, 1 late outcome** |
| 9401 | Passes | Passes, at 26f0001 | Passes |
| 9402 | Passes | Passes | **307 drops** |
| 9403 | Passes | | **35 drops, 17 late outcomes** |
| 9404 | Passes; 192 refusals | | **1 drop, 1 late outcome, 1 late exit** (28); 1,545 correct refusals |
| 9405 | Passes; balance 1.1% | Passes, at 26f0001; balance 4.7% | **2,616 drops, 153 of them by full rings; 2 late outcomes; balance 35%** |
| 9406 | Passes; goodput 95.3% | | **Goodput 86.6%, 1 late outcome** |
| 9407 | Passes | | |
| 9408 | Passes | | **3,403 drops, 254 late outcomes, 40 wrong names** |
| 9416 | **Goodput 79.6%** (24) | | **Goodput 83.4%** |

At 60a47ec, which adds the fix of finding 25, seeds 9108, 9401 and 9408 pass at the small shape. On the 43 machines, 9401 then had
**231 drops** and one late outcome, but no full ring.

The previous audit passed four of six seeds on other machines, so 84ce8c1 also ran on these, once per seed:

| Avoidable drops | 9202 | 9402 | 9405 |
|---|---|---|---|
| 84ce8c1 | 164 | 692 | 2,825 |
| ff881b9 | 436 | 307 | 2,616 |

The first 43 machines had 2 cores per replica and one core per 50 receivers. The one that was sampled had no idle time. **All six runs failed.**
A seventh run, and one at half of the shape, were stopped without a result when the larger machines were requested and ready.

| Seed | Result |
|---|---|
| 9306 | 408 receivers not ready at the start; goodput 77.7%, 24 drops, 1,813 wrong names |
| 9406, 9416 | Goodput 96.5% and 99.6%; 1 and 236 drops also name senders outside the bottleneck |
| 9203 | Receivers not ready; 852 drops, 14 late outcomes, 1 wrong name, 10 late exits. Five second processes took over 3 to 8 s after the last injected fault of the first. |
| 9204 | 1,094 drops, 216 late outcomes, and 556 refusals while some receivers had a slot |
| 9401 | Receivers not ready; 1,359 drops, 1,243 of them by full rings (25); 70 late outcomes, 3 late exits, and one marked second delivery (28) |

### Rehearsals

All were at the small shape, on a machine with a load average of 14 to 120.

| Commit | Result |
|---|---|
| 29501ff | 9202 passes. 9108: **one late exit** (27). 9507: **597 and 115 drops** (21). 24 random cases of a stop or restart near an open start, with a paused or killed sender or leader, pass. |
| a7a2c78 | 9507: **9 drops**, and 4 without the send window. Three runs without faults pass. |
| 8f15575 | Pieces of 1.5 MB in rings, through resets of all connections and sender kills: no wrong byte or checksum error in four runs. One had **8 drops** (22). |
| 153e89f | 9503, 9508 and the case of 22 pass. 9506: **goodput 46%**. |
| 26f0001 | 9306: **goodput 68%**. 9516: **54%**; 57% at 29501ff, 64% at a7a2c78, and 83% without shares of the window (23). Three more runs of 9306 stalled for 2 s beside a full-shape run, and showed nothing. |

### Findings

| | Finding | Cause | State |
|---|---|---|---|
| 21 | Very uneven pieces on links at 30% load were revoked and dropped | An overdue piece was written at once, queued at its receiver's link, and filled the sender's window | Fixed: 4935cd7 |
| 22 | A link declared ten times too slow got no frame, and the drops named all senders | No frame fitted the declared rate, so nothing measured the link | Fixed before 153e89f |
| 23 | Goodput of 46 to 68% at an overloaded sender with uneven pieces | Shares of the send window, and writes that did not count in it, let small pieces pass older ones | Fixed: ff881b9 |
| 24 | Goodput of 79.6%, lost mostly in the first 7 s of an overload | 87 attempts were revoked in the first second, and about 200 expired. The sender seems to report no queue while its backlog is in its sockets. Four overloads of 5 s gave 100 to 116%, and 125 to 146% when writes that TCP holds back counted in the window. | **Open**. Those repeats had at most 32 revocations. |
| 25 | A piece stayed for 28.9 s, although its frame had a backup after 6.6 s | Congestion starved the second backup, and each of 14 elections restarted the wait for it | Fixed: 13350fe. Only its unit test has that many elections. |
| 26 | On virtual machines, backlogs expire, and later frames are shed | After a majority loss, the leader assigns 440 to 540 frames in 0.5 s, and they take 0.6 to 1.1 s. In 9408, 233 receivers reconnect every 4 s. Many drops name the senders of the machine that lost most CPU time. | **Open**. Why the goodput is 83 to 87% there, and why rings filled in 9405, is unknown. |
| 27 | A refused second receiver exited after 7.2 s | Each leader must itself hear the first process for 3 s | The check was wrong: 8f15575, reviewed by another model |
| 28 | A superseded process exited 1.5 s late; a marked second delivery had no fault that the audit accepts | The first exited 0.1 s after the release of a frame that its paused worker probably held unrecorded. In the second, a process that had waited for 16 s replaced a killed one whose worker still ran. | Both fit the documented rules. The checks were not changed after the runs. |

Found by reading, and not measured: both ends compute the checksum of a resumed piece's first part on the event loop. For a restarted
sender at the real size, that is 0.3 to 1.1 GB.

### Review of changed tests

The range is 84ce8c1 to 60a47ec. Changes that are not listed only add cases, or follow a new name or constant with equal assertions.

| Change | Verdict |
|---|---|
| Simulator: receivers that share a link have one host address | **Less strict.** The leader now knows every shared receiver link, so one that several hosts share is no longer simulated. |
| `ASendersQueueDoesNotProtect...` is inverted | **Less strict:** an attempt behind a queued sender is revoked after 564 ms, not 60. Accepted, since the old rule was wrong for uneven pieces (23). |
| Audit: `outside_run` after a delayed start | **Too lenient:** any fault excused any delay. 8f15575 and 153e89f bound the delay. |
| Audit: release after a destroyed piece; exit of a process whose worker is hung | Accepted: both were false alarms. The first also excuses a rollback whose copy had the piece. |
| Simulator: the size of a destroyed stray piece; the fetch of a frame that a synced slot has; an empty first run; `outside_run` as a drop reason | Accepted: each follows a documented behaviour or was a false alarm |
| `AnEarlyStartKeepsTheLowerIds...` is removed | Accepted: tests of a stop, a failover and a continuation replace it |
| `AYoungFrameThatNoLinkCanCarry...` first measures the link | Accepted: its assertions are unchanged |
| `soak.toml` has permanent faults | Stricter |

## Workload and checks in release 0.4.0

### Workload and faults

Pieces are uneven: empty pieces and frames, heavy senders, bursts, and one large piece per frame.
There are three receiver capacities, and one receiver in ten has three workers. One frame per run
crashes every worker. Every run reuses the frame ids. Every 4 s, a fault hits the schedulers, a
sender and two groups of receivers, all within 150 ms.

| Target | Always | Also with `--is-lossy` |
|---|---|---|
| Readout | Reordered, delayed, repeated (with other bytes) and stray pieces; a wrong run id | Skipped, missing, overflowing, oversized and too late pieces; a gap at all senders; a crash |
| Schedulers | A minority: kill, SIGTERM, pause, empty or old disk, crashes during recovery, full, one-way and partial partitions | The majority: kill, pause, partition, old disks. All: kill, crashes during recovery |
| Sender | Up to 0.6 s: kill, SIGTERM, pause, crashes during recovery, partitions | Up to 2.8 s; empty or old disk |
| Receivers | As for a minority; killed workers, a second process with the same name, drain, retirement | All workers paused until the farm is full, if that takes under one fault period |

`--is-compound` replaces these faults, and has one crashing frame per second.

| Target | Always | Also with `--is-lossy` |
|---|---|---|
| One replica, and three groups of receivers | A second fault within 0.12 s of the end of the first; repeated pauses of 20 to 250 ms; 3% packet loss | All replicas fail again during their recovery, or run on old disks before they get the current ones back |
| Senders | Consecutive outages of two senders, up to 0.7 s each | Up to 1.6 and 1 s; a wipe while superseded receivers hold the last copies |

`--is-restoring` instead restarts a sixth of the receivers and one replica on copies that `cp -a` took while
they ran. With `--is-lossy` it also restores eight senders while receivers are wiped, or a majority of the
replicas while receivers are paused, killed or cut off.

`--is-permanent` adds to the first table: 2.5% of the receivers die with their disks, one receiver's workers
hang, and 11 s later a sender reboots. The launcher retires the dead receivers only after the load.

### Checks

| Promise | Check |
|---|---|
| P1 | Each id has one outcome in the ledger. Each readout gets that outcome once, within 2 s of the first piece, or 0.5 s after the end of its own sender's fault or of a majority loss. Each piece is released, after its outcome. A sender that a drop names published no piece, or had a fault. `outside_run` needs a fault that delayed the start of the run beyond the age of 1.2 s, and a start at most 0.7 s after a sender's fault, or 2 s after a majority loss or an election. |
| P2 | The hashes of a frame at acquisition and at release equal the sum of the published pieces' hashes. Only saved frames are delivered, on their owner, and a frame moves only if it crashes workers or its receiver had a fault. A second delivery is marked, and follows a fault that explains it. Of two receivers with one name, the second registers only if the first had a fault, and one exits within 5 s after its frames are fetched or released; a refused one has 4 s from each election in that time. If its worker held a frame at the takeover, it stays until that worker or the ledger releases the frame, or the worker is hung, and may stay for 1 s after either of the last two. |
| P3, P8 | No piece is released before its worker's release, a backup on another receiver, or the ledger's release after the destruction of another piece. A fully published frame is dropped only if the drop is forced; a full ring forces none. The replicas' ledgers are equal. |
| P4 | Assignment numbers are consecutive and within the credit. No receiver has more frames than slots, by the ledger and by the workers' own releases, or gets one while it drains. |
| P5 | Every 60 s window, in steps of 0.25 s. Only a frame's first save counts. |
| P6 | At each refusal, every healthy receiver is full, or was within 0.1 s. |
| P7 | A worker releases each saved frame. A lost frame needs the destruction of its owner's copy and of every backup; without a backup, that of a sender's piece at most 10 s after the owner's. A failed frame needs a file with its content, and must be a crashing frame with three deliveries on each of two receivers, or one whose worker was killed in each of six on two. |
| P9 | The pieces of saved frames, with their TCP headers, fill 95% of the overloaded link. Each drop names a sender behind it, and occurs at most 2 s after the overload. |

### Several hosts

`host` takes the options of `tfb-cluster host`, and those above.

```sh
python3 -m tfb_audit host --hosts 'gpu[1-40]' --host-index 7 --start-time "$START" \
    --secret-file secret --data-directory /var/tmp --output-directory /dev/shm/audit \
    --sender-count 240 --receiver-count 1400 --run-duration-s 90
python3 -m tfb_audit check output/gpu*      # On any machine, with every host's directory.
```

There are no partitions or packet rates. Limit the links from outside, and so the overloaded senders'
host for the stated interval. Content, outcome and credit checks use no clock. Checks that compare the
times of two hosts allow 0.25 s between their clocks. On one machine they allow 2 ms, because the audit
records the wall clock's steps and converts the ledger's times to the monotonic clock.
