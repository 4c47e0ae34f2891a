# Holding frames by the leader's backlog

## The problem

With 128 x 128 at 11,245 Hz on limited links, the leader dropped frames although its thread had idle time. The limiter of
[0.4.0](leader-load.md#the-rules-in-release-040) steered the thread to 90%, with its waits for a CPU counted. The limit of any limiter is
to drop nothing below 100%, and to save the whole capacity above it.

My first version kept that controller, and lowered the limit only in a sample with a standing backlog. It passed the unit tests, and dropped 15% in
its first real run, with the thread at 0.75 core and 0.12 of waits. The ledger showed why. These are the assignments per second, in steps of 250 ms:

    22,008  8,836  996  6,092  22,368  2,220  1,892  8,960  19,680  4,216  1,112

A group is on the wire for 250 ms, and most of its cost comes with its reports, saves and releases. So five samples pass before a change of
the limit shows, and each of them halved or doubled it. The unit tests had charged the whole cost at the assignment.

## Options

A model with steps of 1 ms has a fixed load of 0.3, a quarter of a frame's cost at its assignment and the rest up to a delay later, and
random stalls about every 0.7 s. Each cell is the saved share of the lesser of the offered rate and the capacity, and the 90th percentile of the queued work in ms.

| Load, delay, stall | 0.8, 250 ms, 60 ms | 0.92, 250 ms, 20 ms | 0.97, 30 ms, none | 1.3, 250 ms, none | 2, 30 ms, none | 3.3, none, none |
|---|---|---|---|---|---|---|
| 0.4.0 | 95%, 141 | 92%, 66 | 88%, 0 | 87%, 69 | 85%, 0 | 84%, 0 |
| The same, lowered only in a backlog | 96%, 125 | 94%, 116 | 98%, 6 | 88%, 167 | 94%, 5 | 93%, 4 |
| A: no rate limit; 1 kHz while the backlog is older than 15 ms | 100%, 69 | 100%, 47 | 100%, 19 | 98%, 68 | 99%, 29 | 93%, 540 |
| B: A, and a limit of 9/8 of the capacity over 32 samples | 81%, 55 | 95%, 14 | 100%, 4 | 96%, 4 | 96%, 4 | 99%, 4 |
| A, and a limit of twice that capacity | 99%, 71 | 94%, 41 | 100%, 17 | 91%, 45 | 98%, 18 | 99%, 12 |
| A, and a limit that rises by 1 / utilisation in each sample | 95%, 68 | 92%, 42 | 98%, 16 | 87%, 41 | 95%, 13 | 99%, 2 |

Below the capacity, any rate limit costs frames, because it slows the recovery from a stall. Above it, A alone admits in bursts, which delay the
reports. So the leader uses A until held frames have been dropped, and B from then until the limit reaches the offered rate.
[leader-load.md](leader-load.md#admission) had rejected A on paper for those bursts.

The backlog's age is bounded by the time between two steps that left no input unread. Two other signals were rejected without a run. The least echo time
of the senders' statuses needs no help from the I/O layer, but contains the network's, and a leader can have no sender of its own. A threshold of 99% on the
utilisation cannot tell a backlog from many short steps.

A step that reaches its bound of 512 assignments counts as holding frames. Otherwise a leader with few connections would never have unread input, and its
frames would wait until their deadline.
