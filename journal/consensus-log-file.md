# The consensus log on disk

**Problem.** Every assignment waits for a sync, and every 8 s a snapshot of up to a few megabytes
must reach the same disk without delaying those syncs.

| Option | Verdict |
|---|---|
| Segments plus a snapshot file | Not built. Loading must reconcile the two after a crash, above all after an installed snapshot that discards the log. |
| One file: checkpoint, records, zeros. A second thread writes the next one, and a rename replaces it. | Chosen. Loading is one pass with the function that the simulator uses as its disk. It costs writing each block twice. |

`fallocate` was not used: the first write to an unwritten extent changes metadata, which
`fdatasync` must then commit.

Time from `submit_write` to its completion, for 6,000 writes of 200 bytes at 1,000/s, on ext4 on a
shared virtual disk, three alternating runs:

| Load | p50 ms | p99 ms | max ms |
|---|---|---|---|
| No snapshots | 0.37, 0.35, 0.36 | 0.80, 0.79, 0.78 | 3.1, 3.1, 2.1 |
| A 3 MB snapshot each second | 0.36, 0.35, 0.36 | 0.91, 0.80, 0.84 | 5.7, 24.0, 6.1 |

The writer thread still copies the state, renames the file and syncs the directory, once per
checkpoint. We did not find out which of these, or which other user of the disk, took the 24 ms.
A commit needs only a majority of disks, so the replicas' snapshot intervals differ by 3% each, which
keeps them from compacting together. That gain is not measured.

## Limits and failures in release 0.4.0

### Limits

| Limit | Value |
|---|---|
| Terms | Below 2^27. An election uses 1, a recovery 17, a forced recovery 2^20. |
| Snapshot interval | 8,192 entries (3% more for each further replica) or 16 MiB |
| Log in memory | About one and a half intervals. Compaction waits for the ledger, so the log grows while the ledger cannot sync. |
| Message | 256 KiB of entries or snapshot, or one larger entry |
| Snapshot | 256 MiB; it is queued whole, so a replica link's 64 MiB queue is the lower limit |
| Entries sent to a follower and not yet synced | 1,024 |
| Replica count | It may grow if all nodes restart, with the new replicas listed last. A count lower than the log's is refused, and so is another position of a replica, which its file `replica_index` records. |

### The file `consensus.log`

Integers in headers are 64-bit little-endian. Payloads are the types of `src/consensus/storage.h`,
encoded by `src/base/codec.h`.

| Part | Content |
|---|---|
| File header | `TFBRAFT\n`, format version (2; version 1 has only the latest forced recovery and no list of recoveries, and is read) |
| First record | A checkpoint: `StoredConsensusState` |
| Further records | One `StorageWrite` each |
| Remainder | Zeros |

A record is its payload's size, the payload's XXH3-64, and the payload.

One thread appends all waiting writes and calls `fdatasync` once. It overwrites zeros, so no
file-system metadata changes. After a compaction, or when three quarters of the zeros are used,
another thread writes a new checkpoint and 1 to 64 MiB of zeros to `consensus.log.new`, which then
replaces the log by a rename. The disk needs room for both files.

| Problem | Behaviour |
|---|---|
| Torn, corrupt or unreadable record | The log ends before it, as on an old disk. The replica logs a warning and keeps the file as `consensus.log.damaged`. |
| Corrupt magic number or checkpoint | The same, as on an empty disk |
| No byte is readable | The replica exits with the file and the cause, and changes nothing. |
| An unknown format version | The replica refuses to start. |
| Full disk or I/O error | The replica exits with the file and the cause. The file is preallocated, so a full disk has this effect only when the log needs more space. |
