# An unreadable sector in `pieces.buffer` could end every start

**Found.** An independent tester, a model, by reading. It was not run on a failing disk.

**Cause.** The sender reads its buffer through a mapping, where a read error is SIGBUS.

**Fix.** On a disk, a start first reads the header, the tables and the held payloads with `pread`. After
an error, the file is [replaced by its readable bytes](sigbus-on-read-error.md) and
[adopted](moved-sender-discards.md), so a zeroed payload is never delivered.

**Cost.** A start on a disk reads those parts once. The repair needs space for a second buffer.

**Tests.** `UnreadableSectorCostsOnlyItsOwnPiecesAndGivesNoZeros` in
`tests/unit/client/buffer_disk_fault_test.cpp`.
