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
