# Frames never left an owner whose slots nobody could reach

**Symptom.** An independent tester, a model, found it. A receiver lost its worker and its data link, or
[its address](changed-copy-address.md). Its six frames had two backups each, but a move was cancelled every 2 s, without end.

**Cause.** A move always copied from the owner's slot.

**Fix.** After each cancellation, the owner's moves use the next source: each holder, the senders, and the slot again. The owner
must still confirm the move, so no frame is delivered twice. The count is per owner, so its further frames lose no time.

**Cost.** `BeginMove` and `FrameMove` gain a field.

**Test.** `stalled_fetch_test.cpp`: `MoveFromAnUnreachableOwnerTriesTheBackupAndTheSenders`.
