# A run accepted a dead sender after an election

Found by an independent tester, a model. A waiting `run restart --include` or `run start --wait` succeeded at
a change of leader, and then every frame was dropped.

**Cause.** For 180 ms after an election every sender counted as up. That is right for retries, and wrong for a
command.

**Fix.** The commands need a recent status of each sender; see `bug-retire-unheard-receiver.md`. The client's
own check also waits while a sender is unknown, so it no longer calls a healthy one down.

**Cost.** The refusal for a dead sender comes up to 1.2 s after an election.

**Tests.** `CommandEvidenceTest.NewLeaderDoesNotIncludeADeadSender` and `NewLeaderStartsNoRunWithADeadSender`,
and `tests/cluster/operator/test_commands_in_outages.py`.
