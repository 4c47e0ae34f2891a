# Every retry of a frame returns to the receiver that has just failed it

**Found by:** The simulator's `extents` profile, seed 6100297.

**How it showed:** A receiver with a slow link lacked all three pieces of a frame. The attempt was revoked six times, each time in favour of that same
receiver, until the frame was dropped beside healthy ones.

**Cause:** One of the three senders had been down half a second earlier. An outage of any missing sender excused the receiver, so it began no backoff and kept the earliest turn.

**Fix:** An outage excuses the receiver only if every missing sender has had one. The seed then passed, but it has [a second cause](rare-drops-with-extents-and-jobs.md), which is open.

**Test:** `AnOutageOfOneSenderDoesNotExcuseAReceiverThatLacksOtherPiecesToo`.
