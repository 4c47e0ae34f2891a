# A sender whose path became long cost frames

**Found by.** Repeated runs of `test_sender_whose_path_becomes_long_drops_no_frame`, by a model.

**Symptom.** With 200 ms of delay each way to one sender, a quarter to a third of the runs dropped 1 to 12 frames, after 35
to 120 revocations. Release 0.2.0 has it too.

**Cause.** That sender's decisions arrived in bursts, one round trip apart. An attempt whose piece came with a burst looked
punctual, so the leader revoked those that the sender had not even heard of. Each retry went through the same stream, and
the timeout, a quarter of the frame's slack, soon fell below the round trip.

**Fix.** A status says up to which position its sender has applied the log. A stalled attempt lags only from the time at
which one of its missing senders has confirmed it. In 12 runs, none dropped a frame, there were at most 10
revocations, and the highest latency was 990 ms. Without the fix, 7 of 21 runs dropped frames.

**Failed attempts.** Attempts that were assigned before their frame was complete were left out of the comparison: 3 of 9
runs still dropped frames.

**Cost.** One more field in each status. A cut path to a distant sender shows one round trip later.

**Tests.** `RetryTest.AnAttemptStaysUntilItsMissingSenderHasTheAssignment`, and the test that found it.

## A second cause

The test later failed again, in 4 of 30 runs on a busy machine, and in none of 40 with 0.3.0. A receiver dials a sender
whose probe has had no answer for 320 ms, and the new round trip is 400 ms. The handshakes ended 0.8 s later and replaced
working connections, with their pieces in flight. The ledger showed it: the stalled attempts were on exactly the receivers
that had built the first delayed frames. We had first suspected the send window.

The dial now ends if the old connection answers first, at the cost of one `handshake_rejected` in the sender's log.

| 30 runs each | Runs with drops | Revocations | Highest latency |
|---|---|---|---|
| Before | 4 | 7 to 55 | 1,426 to 1,724 ms |
| After | 0 | 0 to 13 | 944 to 1,170 ms |
