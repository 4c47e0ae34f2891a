# Short stalls of the schedulers hid a dead sender

**Found by:** An independent tester, a model.

**How it showed:** The replicas were paused for 0.3 s of every 0.5 s, and a sender was killed. All drops were
`scheduler_unavailable` and named no sender, although the stalls alone dropped nothing. Release 0.2.0 named the sender.

**Cause:** Since [stalls add up](medium-leader-stalls-name-senders.md), their sum took precedence over any missing piece.

**Fix:** The sum does not excuse a sender that stayed silent while the leader ran for the sender timeout. One long stall
still does, because it can close healthy connections.

**Tests:** `DropAfterSeveralShortStallsNamesTheSenderThatHasExited`.
