# A sender could be excluded while all data links were down

**Found by:** An independent tester, a model.

**How it showed:** With paced frames, one sender's data link failed, and those of all others 1.2 to 2.3 s later. In 5 of
15 runs a sender was excluded, once one without an earlier fault. Release 0.2.0 excluded none in 3 runs.

**Cause:** The arrivals that show [a minority's cut](paced-cut-sender-not-excluded.md) counted for ever. They had
to: a trace showed that from 2 s after the cut, every attempt ends before any piece is complete, so the leader had no
newer evidence.

**Fix:** A receiver's report of a stall lists the pieces that have begun and are on time. A sender's time now advances
only up to the latest arrival, and begins again if attempts have stalled for the drop age without one. The collected
arrivals are void once one of their senders is overdue too. None of 7 staged cuts then excluded a sender. Two attempts
without the new field failed: counting only up to the median sender's latest complete piece, and up to anybody's. With
each, three cut senders of eight were never excluded.

**A second trigger:** Another tester, a model, saw the same with unpaced frames, whose old attempts keep their complete pieces
until they end. Only a change of an attempt's progress now counts as an arrival (`PiecesThatArrivedBeforeASharedCutDoNotCountDuringIt`).

**Cost:** Up to one id per sender in the report of a stalled attempt.

**Tests:** `ExclusionTest.SharedCutAfterASingleOneExcludesNobody`, `SenderThatStaysCutAfterASharedCutIsExcluded` and
`CutSenderIsExcludedIfAttemptsEndBeforeAnyPieceIsComplete`.
