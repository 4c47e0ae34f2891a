# Restarted senders gave a provisional end that was too low, or a billion too high

**Found by:** an independent tester, a model.

**How it showed:** The senders were cut off, the run was stopped, and they restarted before they returned. Two wrong ids in the outage
set the end to 1,000,000,002 instead of 200. An earlier piece with an unused run id left it at 100. With every second id, it was
1,025 instead of 2,499.

**Cause:** A restarted sender guessed its readout's position from its stored ranges of expired pieces. Those have no order of
publication, include other runs, and are cut off at 4,000 bytes.

**Fix:** The guess is gone. `sender.state` has the last range of the [`ReadoutHistory`](provisional-end-covers-later-frames.md),
before the other ranges.

At first that history followed a far jump only after 16 ids, so that two wrong ids just before the stop would not count either. An
independent tester, a model, then lost bursts of 10 ids, 2,000 apart, from the report. It follows a jump at the second id again: two
wrong ids of most readouts count only if they are the last before the stop, and [look like](stray-sets-boundary.md) such a burst.

**Cost:** One more range in `sender.state`. Its reason is `unknown`, which release 0.2.0 skips, so the version stays.

**Tests:** `ProvisionalStopTest.RestartedSenderReportsTheReadoutsLastIdWhateverItHasExpired` and
`OlderPiecesInTheBufferDoNotHideTheExpiredOnes`; `ReadoutHistoryTest.FollowsShortBurstsThatAreFarApart`.
