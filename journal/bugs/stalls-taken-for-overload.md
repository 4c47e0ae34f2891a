# Stalls of hosts were taken for an overload

**Found by.** Runs on separate machines, and then with stopped processes on one machine, by a model.

**Symptom.** With hosts that stall for up to 0.3 s, a run of the full shape dropped 180 frames, and most drops named healthy nodes.

**Cause.** The window took the stalls for a queue, and its own expiries confirmed that.

**Fix.** See [the design](../overload-evidence.md). No frame is shed any more. A few can still expire after several retries, which is open: `KnownIssueFramesAreDroppedOrLateIfAllHostsStall`.

**Tests.** `tests/unit/scheduler/assignment/overload_evidence_test.cpp`, `AnExpiryBesideSavesBeginsNoOverload`,
`NoFrameIsAssignedEarlyJustAfterMostSendersWereSilent`.
