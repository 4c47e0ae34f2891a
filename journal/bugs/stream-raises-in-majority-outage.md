# The Python event stream raised an error in a long majority outage

**Found by.** An independent tester, a model.

**Symptom.** After 33 s without a scheduler majority, `for event in events` raised `OperatorError`. In 0.4.0 it waited.

**Cause.** A server without a leader ends its streams, and its 503 counted against `retry_timeout_s`.

**Fix.** A resumption sends `Accept: text/event-stream`, like an `EventSource`, and takes the `retry` reply as an empty
stream. It then resumes at the next URL. Accepting any 503 was rejected: a proxy also sends it for a dead server.

**Cost.** As in 0.4.0, a stream is silent while no server reaches a leader.

**Tests.** `test_established_stream_outlasts_retry_timeout_and_alternates_between_servers`,
`test_established_stream_raises_no_error_without_a_leader`.
