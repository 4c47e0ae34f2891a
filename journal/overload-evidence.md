# A stall is no overload

**Problem.** On hosts that stall, the leader shed frames as `no_bandwidth` although every link and CPU was mostly idle. A trace of the
estimates showed one chain in each collapse:

1. A few stalls in a row raised the mean duration by half of the allowance, which counted as a queue.
2. The rate became open attempts over that duration, 55 to 86 Hz of an offered 100, and the window shrank.
3. The samples that would have corrected it were discarded, because some sender had been silent for 180 ms.
4. The backlog aged, attempts expired, and each expiry raised the mean again. The rate fell to 28 Hz.

The shape of all figures below is `tfb-simulate farm` with 16 senders, 120 receivers, 100 Hz, 1 kB pieces and a leader kill, for 15 s. Senders and
receiver hosts stall for 30% of the time and replicas for 15%, for 77 to 690 ms. That is harsher than any promise, so some drops are forced.
The CPU overload is a real cluster of 160 senders and 200 receivers at 357 Hz, on one core for 11 of 16 s, on a busy machine.

## Decision

`AdmissionController` remains the only judge of an overload, and its evidence changes.

- Each sample says how much of it was a **stall**: the wait for a commit beyond `replica_timeout`, and the longest silence of a sender or pause of
  the leader. The mean of that belongs to the base duration. It widens the window, and is no queue.
- A silence of **most** senders is no stall. Hosts stall independently, so a common silence means a shared resource.
- An **expiry** is an assumption, not a measurement. It cannot begin an overload while other attempts are saved.

## Options

| Version | Drops in 24 seeds, of 36,192 | Of them `no_bandwidth` | CPU overload: late outcomes in each run |
|---|---|---|---|
| Before | 4,751 | 854 or more | 0, 0, 3 |
| Stalls in the base duration; the window's cap and the end of early assignment need half of the senders silent, not a quarter | 317 | 0 | 571, 0 |
| The same with a quarter | 336 | 0 | 0, 0, with 58 and 150 expired attempts |
| A quarter also ends a stall | 844 | 163 or more | Not run |
| The third row, and no early assignment for 0.4 s after most senders were silent (chosen) | 417 | 0 | 0, 0, with no expired attempt |

Before, the three runs had 13, 0 and 46 expired attempts. The differences between 317 and 417 are within the noise of these seeds.

What failed:

- **The senders' statement of a CPU queue as the evidence of saturation.** Under mere stalls, some sender stated one half of the time, so the collapse
  returned in 4 of 24 seeds. In a real overload, most senders stated it only 1.4 to 3.5 s after its start.
- **Excusing every silence, and deleting the cap on the window while statuses are overdue.** A CPU's queue grows with the window, so this ran away:
  188 attempts were open, and 508 outcomes were late.
- **Keeping the samples that span an outage,** with the stall subtracted. After a sender's pause in a link's overload, they opened the window: of
  100 `overloaded` seeds, 6 failed instead of 3. That version also had the next two changes.
- **Ignoring every expiry that does not exceed the mean.** The count of open attempts then stayed high, and a farm whose least window is too slow saved nothing.
- **Requiring that three quarters of the attempts have queued.** It gained nothing measurable under stalls. With weaker expiries, one overload saved 96% instead of 107%
  of what its link carries in the measured interval.

## Revocations: tried, and not kept

With the shedding gone, one real run of the full shape still dropped one frame, and its 14 slowest frames all had a revocation. The dropped one lost its first
attempt after 348 ms and its second after 499 ms, each within 60 ms of its host's return. The timeouts did follow the senders' silences, but from zero in each term,
and such a run has an election every 2 s.

A mean of the stall time over four drop ages was added to the inherited estimates. Three times that mean was the *stall margin*. A timeout was at least that long, if a
retry kept as much time. An attempt that lacked a sender's piece was replaced only by a retry that had that margin. The factor was twice `kLagMargin`,
because the mean lacks the receiver's stalls.

The simulator shows little of this. With stalls of 48 to 435 ms for 30% of every host's time, 40 seeds had these drops as `transfer_timeout`. The mean was short and not inherited,
it was added to the timeout, and the retry's test applied to silent receivers too:

| Factor for the timeout, and for the retry | Drops | Revocations |
|---|---|---|
| None | 19 | 913 |
| 1.5 and 1 | 27 | 879 |
| 3 and 1.5 | 16 | 765 |
| None, and no revocation while the log is blocked | 20 | 914 |
| 3 and 2.5, with that rule | 11 | 757 |

The rule about the log was removed. So was the retry's test for a silent receiver: if that one is dead, a retry with little time is the frame's only chance.

The full shape ran for 70 s with stalls of up to 0.3 s for 30% of every host's time, a leader kill and a rack's loss, on a busy machine:

| Version | Seeds | Result |
|---|---|---|
| Before all changes | 1 | No drop |
| Stalls are no queue | 2 | 1 drop as `transfer_timeout` |
| The margin added to the timeout | 1, 2, 3 | No drop; 2 outcomes after 2 s in seed 2 |
| The margin as the least timeout | 1 to 5 | 3 and 2 drops as `scheduler_unavailable` in seeds 1 and 2, each with late or wrong outcomes; the others pass |

No run shed a frame. The margin shows no clear gain, and two seeds of the test suite failed with it, so it was not kept. Near the deadline, the timeout still falls to 60 ms:
one frame had four attempts, three of them within 0.2 s.

## Cost

On the same unused seeds, before and after: 3 and 4 of 100 `overloaded` seeds fail, with a mean goodput of 1.018 both times.
So do 1 and 2 of 200 `real-size` seeds, and none of 600 default ones.
A receiver's stalls are not subtracted; they delay few attempts, so they move the mean little.

## Stolen CPU time

`production.toml`, compressed to 36 s with all its faults, ran while a real-time loop took a tenth of each of 32 CPUs in bursts with a median of 50 ms.
It dropped nothing before these changes, or with them and the stall margin (one run each). A later series under such a load did drop frames: 208, 19 and 0 before, and 0, 11 and 0 at `20ea8708`. So that case is still open.
