# Replacing connections behind a shared queue

`test_recovery_traffic_fits_a_sender_host_with_a_limited_packet_rate` (6 senders that share 5,000 packets/s) failed in
3 of 25 runs, with up to 431 of 1,000 frames dropped. In both ledgers that were kept, the backlog after a sender's restart
led to 55 to 90 revocations within a second; in the one examined further, nearly all missed all six senders. Each cancellation
replaced the connections whose probes had been unacknowledged for 20 ms, and 46 to 80 receivers then dialed the saturated host.

| Option | Result |
|---|---|
| Replace after 20 ms | 3 of 25 runs fail; 3 of 4 at 4,500 packets/s |
| Wait 640 ms if more than one sender is missing | 0 of 14 fail; 4 of 4 at 4,500 packets/s, with 0 to 10 `broken_path` reports in 10 s instead of up to 60 |
| Wait 640 ms if most senders are missing and several probes are unacknowledged (chosen) | 0 of 4 fail; one recovered from 49 revocations in a second. It still reports a cut rack at the first cancellation |

On quiet 8-core machines, 2 of 15 runs failed before the change and 1 of 30 after it, so the collapse is not eliminated.
These samples are too small to prove the gain; the choice rests on the mechanism. At 4,500 packets/s frames are dropped
with hardly any replacement, so the test has under 10% of headroom. Two batches, in which every run failed, were void: other load starved the schedulers of CPU.

## The control traffic was the missing headroom

With six senders the batch period is 1 ms, and a long round trip stretched it to 4 ms at most. The statuses alone then took
1,500 of the host's 5,000 packets/s while it was congested. The period now stretches to twice `batch_period` at any farm
size, as it already did at the full shape. At 4,700 packets/s, ten runs at once: 6 of 10 failed before, and 0 of 10 after.
Ten runs at 4,000 packets/s and twenty at 5,000 passed too.
