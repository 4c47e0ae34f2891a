# `tfb.Operator` waited on a connection that the server had dropped

**Found by.** An independent tester, a model.

**Symptom.** After a network outage of 10 s, a waiting command was cancelled, and its call blocked for its whole
`timeout`. 0.4.0 completed it.

**Cause.** The server drops a silent client after 7 s, and its reset was lost in the outage. The client sent nothing
that could cause another.

**Fix.** The client enables TCP keepalive, and repeats the command with its `request_id` after the reset. Its 127 probes
span the request's timeout; with a few probes, a long outage would end a call that 0.4.0 completed.

**Cost.** The repetition begins up to 1/127 of the timeout, or 1 s, after the outage: 29 s at most. It has a whole
`timeout` again.

**Tests.** `test_command_is_repeated_if_the_reset_of_its_connection_is_lost`.
