# A paused receiver counted false checksum mismatches

**Found by:** An independent tester, a model.

**How it showed:** A receiver pauses just after it has begun a frame with a piece of 256 KiB. The frame is retried elsewhere, saved and
released, and the readout reuses the memory. The receiver resumes and counts a `piece_checksum_mismatch`: 3 in 5 pauses, in each of two runs.

**Cause:** `sendfile` still references the pages of the released piece.

**Fix:** The receiver counts the mismatch of a piece of that size when the sender begins it again, on the next connection. The sender has
then held the piece all the time, so its memory was not reused. Smaller pieces, and all copies between receivers, are copied into the socket.

| Rejected | Why |
|---|---|
| Hold the piece until TCP acknowledges it | A paused receiver would block the readout's ring. On one host, the receive queue references the pages too |
| Reset the connection at the end of a transfer | The receiver can still read what it has queued |
| Count only if the attempt is in the next view | The views can lag behind the senders' decisions |

**Cost:** A corrupt large piece is counted only as discarded if its transfer ends before the reconnect. One that the sender finds corrupt
itself is logged there, as `piece_corrupt`.

**Tests:** `LargePieceMismatchTest`.
