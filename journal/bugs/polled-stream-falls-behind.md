# A polled event stream fell behind, and `close()` ended no loop

**Found by:** An independent tester, a model.

**How it showed:** With `read_event(timeout_s=0)` every 5 s, an event came 35 s late. `close()` from another thread did not end `for event in stream`.

**Cause:** Each call consumed one buffered heartbeat, and then found its deadline passed. A read took a closed stream for one to resume.

**Fix:** Only a heartbeat that the read has waited for ends a call. A read or an iterator ends at the first `close()` after its start; a later one
still resumes. Returning at the timeout itself was rejected: programs take `None` for the end of a replay.

**Cost:** A poll that used to return at a buffered heartbeat now waits for the next one, up to 2.1 s.

**Test:** `test_poll_returns_an_event_behind_buffered_heartbeats`, `test_close_ends_the_iteration_of_another_thread`.
