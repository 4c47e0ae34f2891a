# `retire` accepted running receivers after an outage

Found by an independent tester, a model, four times. A command that waited through a restart of the replicas
retired healthy receivers, and their frames were reconstructed twice.

**Cause.** "Not up" was taken for "stopped". A new leader held commands for 30 ms, and receivers need 200 ms
or more to return.

**Fix.** `FarmMonitor` has a third answer, unknown. A node is down only after a silence that no election,
stall or reconnection explains. `retire`, `abandon`, `drain`, `run start` and `run restart` are deferred while
a node that they depend on is unknown, and the client repeats them. A longer fixed delay would have held every
command, and still have taken a closed connection for an exit.

**Cost.** `retire` waits 1 s after a receiver's exit, and 3 s after its silence or an election.

**Tests.** `CommandEvidenceTest` in `tests/unit/scheduler/leader/command_evidence_test.cpp`, and
`tests/cluster/operator/test_commands_in_outages.py`.
