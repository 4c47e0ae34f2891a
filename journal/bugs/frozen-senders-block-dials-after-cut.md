# Open: after a cut of their host, frozen senders block the dials that a frame needs

**Found by:** An independent tester, a model. It is a regression from the [dial window](../dial-window.md), and a gap in [an earlier fix](frozen-senders-block-dials.md).

**How it shows:** Eight senders share a host, and two or four that are in no run are paused. The host is cut off for 10 s, and the receivers restart meanwhile. After the cut,
frames were dropped for another 3.2 or 13.2 s, and the drops named healthy senders. Release 0.4.0 had no such drop, nor had runs with one frozen sender or without the restart.

**Cause:** `SenderConnections::request_connection` skips a suspended sender whose dial has timed out, so that a silent host gets few SYNs. The cut makes that true of all of them.
They then wait behind the frozen ones, each of which holds its dial for the handshake timeout of 5 s.

**Fix:** None.

**Test:** `KnownIssueAttemptDialsNoSenderBehindAFrozenOneAfterACutOfTheirHost` is an expected failure.
