# Trusting a piece buffer after a restart

**Problem.** A sender computed a piece's checksum anew for every transfer, so bytes that had changed in the buffer
arrived as valid. A backup that was written back into the same file did that: its descriptors were older than its
payloads. One flipped bit could also release a piece, or change its frame id or outcome.

| Option | Verdict |
|---|---|
| The producer hashes each payload | A second pass over 9 MB, in a call that must not block |
| The producer hashes samples of it | Misses a change between the samples |
| Detect the restore by the file's times or attributes | Writes through a mapping change the times too, and tmpfs has no user attributes in Linux 6.1 |
| Store the checksum of the first transfer | Chosen; it costs no pass. Alone, it leaves pieces that were never sent. |
| Keep the sender's records *after* the region | Chosen too. Memory is reused only after a release, so a sequential copy that has a new payload also has that release. |

A saved frame's piece without a stored checksum is never sent. Descriptors, results, run announcements and overflow
ranges have their own checksums. Loaning, publishing and polling a piece took 1.0 to 1.3 us afterwards on a busy
machine; the earlier figures were 0.6 to 1.1 us.

`sender.state` wrote its two copies in turn, so damage to the newer one silently restored the older state. Both are
now written each time. A sender that has lost its files treats every frame as possibly saved until its first snapshot.

**Forgotten outcomes.** A larger history only moves the limit, since stray ids can fill any size. The sender now
keeps such a piece and asks its replica, which reads the ledger on another thread. With 17,000 stray ids and a
restart, two saved frames were `unknown` before, and none is now. That run showed two more faults. The strays used up
the sender's quota in the leader's tracker, which dropped 204 to 287 healthy frames; ids near the newest frame are now
exempt. And up to 3,935 strays expired as `scheduler_unavailable` beside working schedulers; they are now `missing_piece`.

**Discards.** A repeated id is no frame of the run, so no drop can account for it. Senders report cumulative totals,
and the ledger gets the increases. The live fraction uses the minimum over the senders, because a frame of which any
sender accepts a piece has an outcome already.

**A mistake.** The rule for saved pieces without a checksum was merged before the transport stored any. For a few
minutes a restarted sender gave up all second copies. Only a test with real processes noticed.

## Detailed behaviour

The cases behind the rules of docs/reference/buffer-format.md, as of release 0.4.0.

### Replacing a buffer

A node replaces a buffer to change its dimensions:

1. It refuses if the new file could not hold what only the old one records, and otherwise marks the old file.
2. It saves that content in the sparse file `NAME.previous`, and deletes the old file.
3. It waits up to 3 s if it needs the space, which is free once the clients have closed the old file.
   A consumer or monitor does so in its next call. A receiver then always frees the slots that no worker
   holds. The region of a piece buffer is freed once no producer has it open, by the sender or by the closing producer.
   Freed ranges read as zeros, and each page that is read takes space again, or raises SIGBUS if there is none.
4. It creates the new file with the saved content, and deletes `NAME.previous`. After a crash or an
   error, the next start repeats this step.

### Untrusted piece buffers

| The file is | The sender |
|---|---|
| From another boot, or a copy (with another inode number or birth time) from a sender that was running or killed | Keeps the pieces that have a payload checksum, and logs the number of the others. A power loss or a copy that was not atomic may have left those with other bytes. A file of version 1 has no checksums, and is replaced. |
| Deleted or renamed while the sender runs, alone or with its directory | Notices within 0.2 s, writes it again with the held pieces, and registers again. It also checks at SIGTERM, after which it has 5 s to write the file. Without space for a second file, it [writes a sparse one](bugs/deleted-buffer-needs-double-space.md). |
| On a disk, with an unreadable sector in its tables or in a held piece | Keeps it as `pieces.buffer.damaged`, and treats its readable bytes like a file of another boot. |
| Of version 1, which ends with the region and has no checksums | Upgrades it in place. While a readout with the old library has it open, the sender replaces it if it holds no piece, and otherwise refuses to start. |

A file is from another boot if its boot id differs, no producer has it open, and it is not the last
sender's own file on tmpfs. So a container with its own boot id keeps the buffer. Times are those of the
machine's `CLOCK_MONOTONIC`, without the offset of a time namespace.
