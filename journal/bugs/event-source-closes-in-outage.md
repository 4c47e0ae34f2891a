# A browser's event stream ended permanently in a short outage

**Found by.** An independent tester, a model.

**Symptom.** After 12 s without a scheduler majority, an `EventSource` was closed and got no later event. In 0.4.0 it
continued.

**Cause.** A server without a leader ends its streams, and answered the reconnection with 503. For an `EventSource`, any
status but 200 is final.

**Fix.** A request with an event id and `Accept: text/event-stream` gets an empty stream with a `retry` field instead of
503.

**Cost.** Such a client reconnects every second during an outage.

**Tests.** `test_resuming_event_source_is_told_to_retry_without_a_leader`.
