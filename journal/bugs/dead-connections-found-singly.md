# Dead connections to a live sender are found one attempt at a time

**Fixed** in two steps: see [path round trips](../path-round-trips.md) and [path-isolation.md](../path-isolation.md). What follows is the state before both.

**Found by:** an independent tester, a model.

**How it showed:** The packets of one sender's established data connections were discarded, as by a stateful firewall that has lost
its table. New connections worked throughout, and all nodes ran. With 200 receivers at 40 to 50 Hz, 20 to 31 frames were dropped,
and 81 with 600 receivers. Release 0.2.0 dropped 25 and 113 with 200 receivers. The drops are reported, but avoidable.

**Cause, by reading:** `PathRepair` replaces a connection with an unacknowledged probe only when its attempt is cancelled. That
receiver then has a working connection, but is in its backoff and gets no retries. The retry goes to a receiver whose connection is
still dead, and uses up the retry budget.

**Fix:** The first step dialed a replacement after 320 ms, when the leader had often revoked the attempt. That dial now begins 20 ms after the probe.

**Tests:** `test_frames_are_saved_if_only_the_established_connections_fail`, `ReplacesABrokenConnectionWithinTheAttempt`.
