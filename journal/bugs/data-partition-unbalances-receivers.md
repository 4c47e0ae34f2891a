# The backlog of a sender's data partition piles on a few receivers

**Fixed:** see `../returning-receivers.md`. It was a regression: release 0.2.0 stayed within the bound in all nine runs of 66 s, and this code in none of ten.

**Found by:** an independent tester, a model.

**How it showed:** 3 senders fed 100 receivers at 30 Hz, which gives a share of 18 frames a minute. After 59 s, one sender lost its
paths to the receivers. In one run, 9 receivers got the whole backlog within 0.1 s after they had healed, up to 6 frames each. P5 allows 10%.

| Fault | Worst deviation in 60 s | With 0.2.0 |
|---|---|---|
| Partition from the receivers for 4 s | 22.6, 22.9, 23.8% | 8.4% in three runs |
| The same for 2.5 s | 12.7, 12.7, 13.6% | 7.2, 8.3% |
| The same for 3.3 to 6.2 s, beginning after 20 to 56 s | 10.9 to 15.7% in four runs | 3.2 to 9.4% |
| The same for 1 s | 6.5% | 6.6% |
| Isolation from all nodes for 4 s | 7.7% | Not run |

**Cause, by reading, not bisected:** During the partition, revoked and expired attempts put most receivers into their backoff, or
give them a broken path. `TurnQueue::choose_by_turn` then falls back to the earliest trusted receiver, however far ahead its turn is.
`FrameAssigner::must_await_receivers` paces a backlog only after an election.

**Traced:** The window stays open during the cut, so about 50 attempts are stalled at its end. The first save has over 30 of them
revoked within 20 ms. Their receivers get no frame for about 0.3 s, which matches `kReconnectTime`. Retries prefer the few receivers
that have saved since, and their turns advance the virtual time.

**Attempts, both left out:** Each applied for 1.2 s after a cut that outlasted the drop age, while under half of the receivers were trusted.

| Attempt | Excess in the test, frames (limit 1.8) | Worst deviation in 60 s, one run each |
|---|---|---|
| Assign at twice the frame rate, as after an election | 2.4 in three runs | Not run |
| That, and hold the virtual time | 2.4, 4.4 | 17.1% after 4 s, 14.0% after 2.5 s |

Neither restores P5, and both delay frames near their deadline. The second ran on busy CPUs. The oldest frames cannot wait for
0.3 s, so a fix probably has to involve fewer receivers in the cut.

**Test:** `test_backlog_of_a_data_partition_is_spread_over_the_farm` failed before the fix. It passed if the sender is isolated
from the schedulers too. It measures the excess within 11 s instead of a whole window: 4.4 to 6.4 frames in eight runs. Release 0.2.0
has a smaller excess, but also failed it in three of eight runs, with 2.4 to 3.4 frames, and in both runs with a partition after 1 s.
