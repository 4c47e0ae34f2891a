# A metrics scrape ended a replica that had learned of a sender's removal by a snapshot

**Found by:** An independent tester, a model.

**How it showed:** The replica exited with 1 and a range error, if it returned within a minute of drops that named the
removed sender.

**Cause:** The recent drops name senders by id. A new sender list cleared them only as a log entry, and before the drops
of the same entry were added.

**Fix:** A snapshot with other senders clears them too, and an entry with a sender list adds none.

**Cost:** None.

**Tests:** `CommittedStateTest.*`
