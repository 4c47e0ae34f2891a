# Thousands of fetches from backups starved each other

**Found by:** The developer, a model, once holders had more than 256 backups.

**How it showed:** After the retirement of a receiver with 4,000 backed-up frames, 2,158 and 3,431 were still
undelivered after 15 s.

**Cause:** Every fetch dialed at once. A holder kept 16 handshakes, and closed the oldest for each new one, so few
completed.

**Fix:** A receiver has two connections to each source, and its fetches take turns. A holder keeps 256 handshakes, and
queues 256 requests for its 16 threads.

**Cost:** Up to 512 more descriptors on a holder.

**Tests:** `FetchesFromOneSourceTakeTurns` in `tests/unit/copies/copy_server_test.cpp`.
