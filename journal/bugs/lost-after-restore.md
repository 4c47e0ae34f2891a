# Frames were lost although the senders' restored buffers had them

**Found.** The audit with seed 9408 ended 27 and 308 saved frames as `lost` after restored disks. Its checker
takes every restore to destroy all copies, so it could not tell whether one had survived.

**Measured.** A model ran the audit twice at 6d040c6, on 4 cores of a loaded machine:

```sh
python3 -m tfb_audit run --output-directory DIR --seed 9408 --is-restoring --is-lossy --run-count 2 \
  --run-duration-s 20 --sender-count 6 --receiver-count 80 --period-us 8000
```

A wrapper of `cp` kept a duplicate of each sender directory that the audit restored. After the run, the
file id of each duplicate was set to 0, so that a producer could list its held pieces. Their bytes were compared
with the digest that the readouts had recorded.

| | First run | Second run |
|---|---|---|
| Saved frames | 4,899 | 4,904 |
| `lost` | 31 | 24 |
| All six pieces were in the restored buffers, with the right digest | 24 | 20 |
| Published too late for some of the copies | 2 | 1 |
| Published too late for all of them | 5 | 3 |

Every lost frame belongs to one of two episodes, at 6 s and 30 s. Each wipes 13 receivers, and restores all
senders from copies that began 0.15 s earlier, while they ran. Every lost frame's owner was wiped, and none had a
backup or a `pieces_released` record. No frame that was unreleased on a wiped receiver was recovered. Restores of
receivers and of replicas lost no frame. In the second run, a worker finished one of the 20 frames as its receiver was wiped.

**Cause.** `has_valid_payloads` rejected a buffer whose file id differs from the one that its running sender
stored. All 12 restored senders of each run logged `buffer_discarded`. The rule was
[older than the payload checksums](../majority-recovery.md#a-copy-is-not-a-snapshot).
So 44 of the 55 frames had an intact copy, which the senders deleted.

**Fix.** The sender adopts such a buffer like [one of another boot](moved-sender-discards.md): it keeps the pieces
whose record is intact and has a payload checksum, which every transfer is compared with. A first version kept the
results of free descriptors. A test that cuts the copy at every changed byte showed that a torn record then gave a new
piece the checksum of an old one with the same sequence number, so they are cleared. The buffer of a killed sender
on a disk, with another boot id, was discarded for the same reason, and is adopted too.

With the fix, one run of the command above, on 3 cores, ended 6 of 4,906 saved frames as `lost`, without any violation.
The records of that run were not kept, so a model repeated it twice, and each run lost 5 frames. All 10 were published
31 to 111 ms after the copies had begun. In the second run, the restored buffers were duplicated again, and searched for the
descriptors and records of its 5 frames: none of the six buffers had any of them, so no copy had survived.

The audit's checker now takes a sender's restore to destroy only the pieces of frames that were saved after the copy began.
Both runs pass with that rule.

**Cost.** None. Pieces of the copy that were never sent are still discarded.

**Not shown.**

- The records of the runs with 27 and 308 lost frames were not examined, and the full shape was not run. They have
  the same seed and faults, so the same cause is likely.
- The [57 frames of the soak](../scale.md) without a worker's record were not examined. They are not `lost` in the ledger, and
  these runs say nothing about them.
- A frame that is saved while the copies are taken may be in all of them, and the checker accepts its loss.

**Also seen.** Both runs violate the audit's P7 check in another way: the frame that crashes every worker was
delivered four times on a receiver without a fault, where the check expects three. It ended `failed` with an intact
file. The audit's worker crashes by `execv`, so it keeps its process id, and it took its next frame within a millisecond. The
store took that for an exit with several frames. A [random process id](abandoned-frame-stalls-receiver.md) changes at `execv`.

**Tests.** `test_frame_must_survive_a_restore_of_a_copy_that_began_after_its_save` in `tests/audit/test_audit.py`,
`tests/cluster/clients/test_adopted_buffers.py`, and
`NonAtomicCopyOfARunningSenderKeepsItsSentPiecesAndYieldsNoOtherBytes` in `tests/unit/client/piece_integrity_test.cpp`.
