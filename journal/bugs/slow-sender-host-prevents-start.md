# A run does not start while a sender host is short of CPU

**Found by:** The benchmark at 600 x 3,000 on separate machines.

**How it showed:** The receivers were not ready 135 s after their launch.

**Cause:** All dials began at once, and timed out in the host's queue. Its senders also closed connections whose proof they had not yet read.

**Fix:** See [dial-window.md](../dial-window.md).

**Tests:** `DialsFewSendersOfASlowHostAtOnce`, `AProofThatArrivedInTimeOutlastsTheHandshakeTimeout`.
