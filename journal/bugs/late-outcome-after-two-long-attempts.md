# Open: a frame with two long attempts is reported late

**Found by:** A [run on separate machines](../separate-machines-after-stalls.md) whose senders' and receivers' hosts stalled.

**How it shows:** One frame lost its first attempt after 0.75 s, and its second took 0.6 s. Its outcome reached a readout after more than 2 s.

**Cause:** An outcome near the drop age has 0.3 s to reach the readouts, which a sender's stall can use up.

**Fix:** None.

**Test:** `KnownIssueOutcomeIsLateIfOnlySendersAndReceiversStall` is an expected failure. It has the symptom with longer and more frequent stalls.
