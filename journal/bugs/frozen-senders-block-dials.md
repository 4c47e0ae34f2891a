# Frozen senders kept a receiver from the other senders of their host (partly open)

**Found by:** An independent tester of the [dial window](../dial-window.md), a model. No release had it.

**How it showed:** With two of a host's eight senders paused, a restarted receiver dropped 85 of 320 frames, and the drops named healthy senders.

**Cause:** The kernel accepts a frozen process's connection, so its dial held a position of the window for the handshake timeout of 5 s. An attempt did not dial a sender that waited behind it.

**Fix:** An attempt dials each of its senders that has not yet timed out. The tester's case then dropped nothing. A receiver without an attempt still waits,
about 5 s for every two frozen senders.

**Tests:** `AttemptDialsItsSendersWhileFrozenOnesOfTheirHostFillTheDialWindow`. `KnownIssueReceiverWithoutAFrameDialsARunningSenderLate` is an expected failure.
