# `tfb.Operator` stayed with a server that had lost the schedulers

**Found by.** An independent tester, a model.

**Symptom.** Its stream was silent, and each `stop_run` got 503 although the second server was healthy. Two threads that
failed together never reached the second server.

**Cause.** The server sent heartbeats whatever its reader's errors. The client raised a command's 503 before it changed
the URL, and each failure advanced one shared index.

**Fix.** A server ends its streams after 3 s without a leader. The client asks `ready` before a command if it has
several URLs, goes on after a 503 unless a leader marked it `is_deferred`, and prefers a current reply to an outdated
one. Each call has its own index.

**Cost.** One more request per command with several URLs. A stream raises in an outage that exceeds `retry_timeout_s`.

**Tests.** `test_stream_ends_without_a_leader`, and `tests/clients/test_operator_client.py`.
