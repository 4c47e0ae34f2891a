# A restart during a failover names healthy senders as down

**Found by:** an independent tester, a model. Release 0.2.0 has the bug too.

**How it showed:** `tfb run restart`, started within about 10 ms of a SIGKILL of the leader, exited with 1 and
"a sender is down: exclude it too", naming all four senders, which were healthy. The run was unchanged, and a repeat succeeded.
With two loops of the command, it happened at 4 of 95 kills (4 of 95 with 0.2.0), and at none of 45 pauses of the leader.

**Cause, by reading:** An elected replica names itself in `get_leader_index` at once, but `Replica::update_term` restarts the
`FarmMonitor` timers only when the first entry of its term is applied. In between, its status has `Liveness::kDown` for the senders
that it did not hear as a follower. `ClusterView::has_leader_status` accepts that status, and `list_next_senders` refuses.

**Test:** `test_restart_during_a_failover_names_no_healthy_sender`, a race. It failed in 6 of 6 runs, and passes without the kills.

**Closed in 0.4.0:** see [operator-requests.md](../operator-requests.md). The test is no longer an expected failure.
