# A misplaced piece buffer of release 0.2.0 can be delivered (open; no protocol can detect it)

**Found by:** an independent tester, a model. It is the rest of [buffer-of-other-sender.md](buffer-of-other-sender.md).

**How it shows:** A `pieces.buffer` that only release 0.2.0 or earlier has used is put into another sender's directory. Its pieces are
delivered as that sender's if the frame has no digest: it is unsaved, or its receiver lost it before the upgrade.

**Why no fix exists.** Take two clusters of that release whose readouts A and B publish the payloads (x, y) in the first and (y, x) in the
second. In both, the receiver loses the frame. In the second, an operator exchanges the two buffers. That release stores no digest in the
log and no name in a buffer, so nothing that it has stored about the frame tells the two clusters apart. The file ids show at most that
a buffer is a copy, as they do after a sender's own backup is restored in the first. Any procedure therefore acts alike in both: it
delivers wrong bytes in the second, or withholds a saved frame's last copy in the first. Stored data must open whole, so the frame is delivered.

Equal checksums of two senders' pieces are no evidence either: empty and dark pieces have them, and an exchange causes none.

**What remains of the unsaved case.** A sender never sends a recovered piece of an unsaved frame that is older than the expiry age
(`SenderTest.DoesNotSendAnExpiredPieceAfterARestart`). So the copy and the start of the new release must follow the publication within 1.85 s.

**A declaration was considered.** The sender could withhold such pieces until an operator confirms the owner. No copy, and no file that
was moved within its file system, proves its owner, so every upgrade with held pieces would need that step, and would block its ring without
it. Instead the sender logs `buffer_owner_assumed` when it takes over such a file with pieces. A worker sees only a possible redelivery.

**Other defaults were considered.** Each acts alike in the two clusters above, so it only moves the loss to the one that did nothing wrong:

| Default for an ownerless buffer | Result in a correct upgrade |
|---|---|
| Serve a piece only for a frame with a digest, and write the others to files | No frame of release 0.2.0 has a digest once its receiver has lost it, so exactly the last copies would be withheld. |
| Refuse to start until the owner is declared | The documented upgrade fails on every sender with held pieces. An operator who has mixed up the files declares the wrong owner too. |

**Test:** `PieceBufferTest.BufferWithoutAnOwnerBelongsToTheSenderOfItsDirectory` fixes the choice. No expected failure can exist, because the
right and the wrong case have the same input.
