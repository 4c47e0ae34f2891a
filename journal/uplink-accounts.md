# Uplink accounts

## Problem

One of two racks got 60% of the bandwidth that its share needs, and up to a third of all frames were dropped, although the other
rack could take every frame. The farm has one window and one mean duration, so the slow attempts made it look overloaded.

## Decision

`UplinkAccounts` limits the open attempts behind a declared uplink, and `TurnQueue` forfeits the turns beyond that limit while another
receiver has credit. The rule is in the last section. It adds no tuning constant.

| Choice | Rejected | Why |
|---|---|---|
| Lateness against other uplinks' saves during the attempt | The members' stated queues | By reasoning: a switch's short queue, or a separate control network, states nothing |
| Most members must be late, and some other uplink mostly timely | Any late attempt | One slow receiver would cost its healthy neighbours their share |
| The limit follows from Little's law | Halving | From 15 open attempts to 2, halving needs three generations of 0.5 s |
| A lone attempt sets the uplink's base delay | Absolute lateness | A distant rack would stay limited |
| A passed turn is forfeited at once | It stays due | Each choice would visit half of the rack |
| A new leader inherits the limits, and counts the open attempts | A start without limits | That needs as long as the onset, about 1 s. Only a unit test covers it |

`HostLinks` stays: a host's link inside a rack is a second resource, and is reserved before any lateness. `ReturnPacer` stays, because only
separate machines showed its gain (`slow-hosts.md`).

## Measurements

Real TCP, on four cores of a busy machine. 80 receivers in two racks, 4,000 frames, one rack limited for 30 s.

| Version | Dropped | p99, ms | Maximum, ms |
|---|---|---|---|
| No accounts, beside seven other clusters | 1,016 | 1,719 | 1,744 |
| No accounts, alone | 0 | 975 | 1,465 |
| A silent revocation clears the receiver's lateness, beside seven others | 2 | 588 | 1,742 |
| It counts as late (chosen), beside three others | 0 | 375 | 968 |
| The same, alone, two runs | 0, 0 | 206, 220 | 609, 529 |

Behind a queue of 100 ms, most revocations are for silence, so the third version noticed the uplink only after 1 s.

## The reference delay

The lower quartile of the other uplinks' delays was the first choice. With all receiver links overloaded in the simulator, and racks of three, it
took chance for a slow uplink, and the forfeited turns left links idle.

| Version | Seeds below 95% goodput |
|---|---|
| No accounts | 1 of 16 |
| Lower quartile | 11 of 16 |
| That, and all members of a small rack must be late | 5 of 16 |
| That quartile, and only attempts that had their receiver to themselves count | 5 of 24 |
| Median (chosen), with or without that condition | 2 of 24 |

The real runs above used the quartile. With two racks, both references come from the one healthy rack.

## With a CPU shortage

700 receivers and 8 senders on two cores, and a tenth of the receivers behind a slow uplink. One run each, so differences of 10 points are noise.

| Case | Dropped |
|---|---|
| The CPU limit alone | 39% |
| Both, uplinks declared | 29% |
| Both, undeclared | 54, 61% |
| The same, with a backoff for each expired attempt that later ones had overtaken | 46% |
| The same, with a backoff for every expired attempt | 62, 64% |

The undeclared case is open. A failed attempt gives its turn back, so the slow receivers stay at the head of the queue. Once the window is small, they get
every assignment for seconds. Forfeiting the turn at a second failure in a row was not tried.

In one such run, the slow tenth got every assignment for 6 s. Limiting the receivers whose latest attempt had expired to a quarter of the open attempts prevented that in two runs,
which dropped 49 and 57%. The runs without it dropped 49 and 55%, on cores whose own limit varied as much, so the change was left out.

## The rules of balance in release 0.4.0

Turns follow stride scheduling: a receiver's turns are `1 / capacity_hz` apart on a virtual clock,
with first turns spread by the golden ratio. Credit gates a turn but does not order turns. A turn
that ends in a revocation, or that passes while the receiver is suspect, remains due for one stride.
Later turns are forfeited in whole strides, so a returning receiver keeps its phase and gets no burst.
Receivers that return together are admitted one after another, because they may share a host.
While most receivers are absent, for up to 1.2 s after an election or a registration, the virtual clock runs at most at twice its usual
rate, so the first to return do not take the backlog. A frame that has time for only one attempt and one retry does not wait.
An attempt that fails for a sender's outage does not make its receiver suspect.

Turns that pass behind a frame of over four times the previous size are made up by shorter strides. While attempts queue,
a receiver with fewer open attempts may take its turns early, by up to 2% of its share, and one that has more than its share of
them plus one is chosen last.

Strides alone leave an error at both ends of a window. So a leader also counts the log's saves of the last 60 s, once it
knows those of 30 s. A turn comes up to one stride early if its receiver would otherwise be a frame short, and waits for up to half a stride if it
would be one too many. A receiver whose paths have failed in that window gets such a turn up to 2 s sooner, for retries.

Receivers with one IP address share a link. Each transfer to them, backups included, reserves it for 1.5 wire times or
until the frame is saved; a revocation extends the reservation. Meanwhile, receivers on idle hosts go first.

An attempt is *late* if it exceeds its wire time, and the delay on other uplinks, by half a wire time and at least 60 ms. If most receivers of a
declared `uplink` are late, its open attempts are limited to what it carries without a queue, and turns beyond that are forfeited while another
receiver has credit. The limit grows with each round of timely saves, and ends after 2 s without lateness.
