# Measured speed

## Problem

At 98% real utilisation, `status` showed only the declared capacity, and no alert fired. The release rate cannot replace it: while the
farm keeps up, it repeats the assigned rate.

## Options

| Source of a frame's processing time | Result |
|---|---|
| The receiver's view of held slots | Rejected by reading: an acquisition sends no signal, so the receiver sees it up to 1 s late |
| Offer to release, at the receiver | Rejected by reading: it includes the wait in the queue, which grows with the load |
| **The worker stores its own times in the slot** | Chosen. It costs two clock readings and two small writes per frame |

The number of workers is declared. The most frames seen held at once is only a lower bound: three of eight workers in steady use would
look like a full node. With exact intervals, more concurrent frames than declared are a fact, and the speed is then unknown.

## The estimate

The farm's capacity is a sum of inverse means, each of about 17 frames, so an error common to all receivers does not average out.
With exponential processing times, the inverse of a mean of 17 is 6% too high, which would hide 98% behind 92%.

| Estimator, 4,000 saturated receivers | Sum over the truth |
|---|---|
| A window of 60 s, corrected by the samples' variance | 0.90 |
| A fixed number of frames, corrected likewise | 0.95 |
| The same, once the test no longer recorded the frame that spans its end, which is longer than the others | Within 2% |

The first row had that error of the test too. A window in time was still dropped, because its sample count depends on the samples, so
the right correction would depend on the load.
