# Open: a paused receiver counts false checksum mismatches

**How it showed:** A receiver pauses just after it has begun a frame with a piece of 256 KiB. The frame is retried elsewhere, saved and
released, and the readout reuses the memory. The receiver resumes and counts a `piece_checksum_mismatch`: 3 in 5 pauses, in each of two runs.

**Cause:** `sendfile` still references the pages of the released piece.

**Tests:** None.
