# One thread limited a sender of many small pieces

**Found by:** A scenario that was written to load the leader.

**How it showed:** Two senders of 16 KiB pieces at 11 kHz, to 1,400 links of 5.7 Mbit/s, saved a third of the frames. Most of the rest were dropped as `no_bandwidth`.

**Cause:** Only pieces from 256 KiB went to worker threads. These pieces are 12 packets each, which took the event loop more than one core.

**Fix:** If the loop has no idle time and over 16 connections have bytes due, the workers write small pieces too, in batches. See [cost-per-packet.md](../cost-per-packet.md).

**Cost:** Such a sender uses several cores.

**Tests:** `BusySenderTest.WorkersWriteTheSmallPiecesOfManyReceivers`.
