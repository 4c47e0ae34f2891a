# With paced frames, a sender with a cut data link was excluded late or never

Found by an independent tester, a model, with frames that take 0.3 s on the wire.

**Cause.** An attempt stalls when one piece is overdue, and can be revoked while the other pieces are still being paced. The
exclusion counted every missing piece, so all senders seemed to fail, and a shared fault ends every failure.

**Fix.** An attempt counts only against the senders that the receiver reports as overdue, if it reports any. A piece that
arrives still ends a sender's failure. One that is missing but not overdue does not, because two cut senders would then
end each other's.

That alone made a failure of the whole data network look like one of the few senders that were overdue first. Another tester,
a model, saw healthy senders excluded. So such an attempt is no evidence until half of its pieces have arrived.

**Cost.** The time counts only if an attempt gets that far at least once per drop age.

**Tests.** `ExclusionTest.PiecesThatAreStillPacedDoNotHideACutDataPath` and `SharedCutOfPacedPiecesExcludesNobody`.

**Open.** Until the exclusion, 36 to 73% of the tester's drops named all senders. By reading, a frame without an attempt names the
senders whose pieces are missing most often, and paced pieces count as missing too. No fix was attempted.
`KnownIssueDropsOfPacedFramesNameSendersWithoutACutLink` is expected to fail.
