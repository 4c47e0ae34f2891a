# A command went on after its client had gone

**Found by.** An independent tester, a model.

**Symptom.** `run/start` with `wait` began a run after the client had closed its connection. 32 such commands made
`run/stop` fail with 429.

**Cause.** The server stopped watching the socket, and the client's retry loop could not be cancelled.

**Fix.** The end of the input cancels the command at its next wait, and keepalives find a dead host. The cancellation is
no timeout, which would make a stop provisional. Stops have further slots, in which a new one displaces the oldest.

**Cost.** TCP does not tell a close from a half-close, so a client that shuts down its sending direction gets 503 for a
command that has to wait.

**Tests.** `test_start_whose_client_has_gone_begins_no_run`,
`test_waiting_commands_block_no_stop_and_end_with_their_clients`.
