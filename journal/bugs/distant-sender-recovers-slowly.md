# After a partition, a sender on a very long path keeps losing frames for seconds

**Fixed**: see [path round trips](../path-round-trips.md). What follows is the state before that.

**Found by:** an independent tester, a model.

**How it showed:** 3 senders fed 12 receivers at 100 Hz. One sender was partitioned from the receivers for 2.5 s, and a `delay` event
on those paths began meanwhile. The delay alone dropped nothing.

| Delay in each direction | Frames published after the partition were dropped for | With 0.2.0 |
|---|---|---|
| 150 ms | 3 to 9 s in 5 runs | 1 to 6 s in 4 runs |
| 250 ms | The rest of the run, up to 15 s, in 4 of 4 | The rest of the run, in 1 of 1 |

**Cause:** Not established. Frames are assigned while young, and their attempts lack that sender's piece for 0.8 to 1.5 s. The sender keeps
logging `handshake_rejected`, so the receivers keep dialing. `PathRepair::record_cancellation` replaces a connection whose probe is unacknowledged
after 20 ms, whatever its round-trip time. Each handshake may then delay further attempts until they are cancelled too.

**Fix:** None. One attempt was insufficient and was left out: `record_cancellation` added the connection's `tcpi_rtt` to the probe timeout.
With 250 ms, drops still continued until the end of both 10 s runs. With 150 ms, two runs dropped 208 and 425 frames, the latter until
about 2 s after the partition. So that timeout is at most a part of the cause.

An untested lead: every new assembly calls `Dialer::restart_dialing`, which abandons a socket that still awaits its SYN-ACK, and keeps only
the oldest one. Each receiver gets a frame every 120 ms here, and the round trip takes 500 ms. That fits the sender's message
"the peer closed the connection without proving the key".

**Test:** `test_building_resumes_after_a_partition_of_a_distant_sender` is an expected failure. It is a race, so it is not strict.
It failed in 4 of 4 runs. One run with both events 1.5 s earlier had resumed within 4 s.
