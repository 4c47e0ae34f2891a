# With paced frames, a sender with a cut data link was excluded late or never

**Closed in 0.4.0:** a [path test](../run-bounds.md#cut-senders) finds the other cut senders.
Tested by `PathTestFindsTheCutSendersThatAreNeverOverdueFirst`. What follows is the earlier state.

Found by an independent tester, a model, with frames that take 0.3 s on the wire.

**Cause.** An attempt stalls when one piece is overdue, and can be revoked while the other pieces are still being paced. The
exclusion counted every missing piece, so all senders seemed to fail, and a shared fault ends every failure.

**Fix.** An attempt counts only against the senders that the receiver reports as overdue, if it reports any. A piece that
arrives still ends a sender's failure. One that is missing but not overdue does not, because two cut senders would then
end each other's.

That alone made a failure of the whole data network look like one of the few senders that were overdue first. Another tester,
a model, saw healthy senders excluded. So such an attempt is no evidence until half of its pieces have arrived.

With 3 of 8 senders cut, hardly any attempt got that far, and a third tester, a model, saw no exclusion in 30 s. So the pieces of
all attempts since the first stall count together: once half of the senders have delivered one, every stalled attempt is evidence.

**Cost.** The time counts only from then. That evidence could become [stale](staged-cut-excludes-sender.md).

**Tests.** `ExclusionTest.PiecesThatAreStillPacedDoNotHideACutDataPath`, `SharedCutOfPacedPiecesExcludesNobody`,
`CutMinorityIsExcludedAlthoughEveryAttemptStallsEarly` and `CutMajorityIsNotExcludedAlthoughTheOthersDeliver`.

**Several cut senders** were then excluded one by one, the last after 9 to 18 s with a delay of 3 s (five runs with 3 or 4 cut
senders): each continuation started the count again, and hid the attempts of the previous run. Neither does now, and the last
went after 4.1 to 7.2 s. `CutSendersOfPacedFramesAreExcludedTogether` shows it, with the rotating order of real pieces.

**Open.** A sender's time begins only when it has been the first overdue one of two attempts, so six cut senders of 32 took 8 to 13 s.
An earlier start would count the time of a healthy sender whose turn has not come. The receivers' own tests of their connections take
1 to 3 s, and reach few senders.

**Drops.** Until the exclusion, 36 to 73% of the tester's drops named all senders: a frame without an attempt named the
senders whose pieces are missing most often, and paced pieces count as missing too. It now names the
[cut senders](window-stays-small-after-data-cut.md) first. `DropsOfPacedFramesNameOnlyTheSenderWithTheCutLink` shows it.
