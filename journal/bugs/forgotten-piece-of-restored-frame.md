# A sender withheld its piece of a frame whose save was restored

**Found by:** the simulator: `recovery-jobs` seed 61003171.

**How it showed:** A recovery recorded a frame as `unknown`. Another sender returned later and knew of the save, so the log restored it as a
late frame. Every sender still had its piece, but the fetch failed, and the frame was released as `unknown` without a delivery.

**Cause:** A piece with the outcome `unknown` leaves the sender's table and waits for the ledger's answer. One sender was cut off before that
answer. It still held the piece, but reported the fetch as unserved.

**Fix:** A save, in the stream or in a snapshot, returns such a piece to the table if it may have been sent.

**Cost:** One test of an empty map for each save.

**Tests:** `SenderTest.SendsAPieceThatAwaitsTheLedgerIfItsSaveIsRestored`, and the seed.
