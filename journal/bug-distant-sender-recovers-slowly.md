# After a partition, a sender on a very long path keeps losing frames for seconds

**Open.** Release 0.2.0 has it too.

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

**Fix:** Not attempted.

**Test:** `test_building_resumes_after_a_partition_of_a_distant_sender` is an expected failure. It is a race, so it is not strict.
It failed in 4 of 4 runs. One run with both events 1.5 s earlier had resumed within 4 s.
