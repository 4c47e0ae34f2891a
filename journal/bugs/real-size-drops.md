# Frames of the real size are dropped after a second delay (open)

**Found by.** Earlier audits and sweeps, by models.

**Symptom.** 25 of 1,900 new `real-size` seeds fail in release 0.2.0, and 26 in two builds with the other fixes of
flow control.

**Cause.** In 16 traced seeds, most frames had a 25 Gb/s link or a late retry, and met a second fault or a backlog.
[long-wire-times.md](../long-wire-times.md) lists the kinds.

Of 19 failures in 2,000 later seeds, 12 vanished with an unrelated change. The other 7 had no common cause: retries that met a
second fault, chains of `slow_transfer` revocations, and a fault during a sender's outage.

**Fix.** None. A second attempt beside the first would cover several of them, and was not built. With the later fixes of flow
control, 12 of 1,200 further seeds fail, and 17 before, which is within the noise.

Of 14 failures in 2,000 still later seeds, all had 25 Gb/s links:

| Seeds | Mechanism |
|---|---|
| 4 | A receiver that was set to fail at a point of its next attempt. The checker counts from when that was set; in the one seed that we timed, no retry fitted after the failure |
| 3 | The retry went to another receiver of a rack with lossy or cut paths, which shows only in an attempt |
| 4 | `slow_transfer` revocations, mostly in a sender's backlog, whose retries were no quicker |
| 3 | A second, independent fault, or a retry that met the backlog of the first |

**Failed attempt.** Predicting a retry's speed by the median of the open attempts, instead of the best later one, gave 13 failures
instead of 14 in those 2,000 seeds. Counting from the moment of a set failure left 14 as well, after a reshuffle. Neither was kept.

**Tests.** `test_real_size_frames_survive_tolerated_faults`, as an expected failure.
