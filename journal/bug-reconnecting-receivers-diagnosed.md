# `diagnose` named healthy receivers after an outage of the schedulers

**Found by:** A fixer, a model, from an unverified lead.

**How it showed:** After all schedulers were isolated for 2 s, all 12 receivers were `receiver_silent`. After 7 s, one was `receiver_down`.

**Cause:** Replicas reconnect before the receivers do, so the new leader records healthy receivers as absent.

**Fix:** An absence that begins within 1 s of the end of `no_majority`, and ends within 2.5 s of it without a restart, counts for
that finding.

**Cost and limits:** A real pause in that window has no finding. An outage that drops no frame has no `no_majority` finding, and can
still name receivers; so can a slower reconnection. `events` still lists the conditions.

**Tests:** `ReceiversThatReconnectAfterASchedulerOutageAreNotAtFault`, `ASchedulerOutageDoesNotHideAReceiverOutage`.
