# Late turns stay due

## Problem

Every run on 33 virtual machines broke the balance. We read the ledger of one with 12 violations. All were on one host of 100 receivers,
on which almost every attempt was revoked for 6 s, five or six times for each receiver.

- **Four receivers saved 16 frames for a share of 18.96.** Their turn was over one stride late, so two turns were forfeited.
- **Eight saved 21.** They made up two turns just after the episode. The window that began there needed a later turn to wait for a whole stride,
  and a turn waited for half of one at most.

A share of 18.96 needs 18 frames, so it tolerates a turn that is 3 s late. No later turn repairs the window that ends in a longer gap.
So the attempts of a late receiver must also succeed. Stalls of 30% of the time had broken nothing on one machine: they rarely make
a turn that late. The simulator shows the bug with denser stalls or longer delays on one host.

Five rules decided what became of a missed turn: one stride of grace, a deficit for a failed path, another for a large frame, a deferral
after a late turn, and an exception for the turns of a crowded host. A stall of the receiver itself had no rule.

## Design

`TurnSchedule` replaces the five. It does not ask why a turn was missed.

| Rule | Reason |
|---|---|
| A turn stays due for 12 s | The count of a window differs from its share by the change of the lateness. More than twice the tolerance cannot be made up without breaking a later window. The lateness is in the log, so it survives a failover |
| A receiver that is down, restarted, out of service or full forfeits its turns as before | P5 excludes it. `BalanceWindow` also leaves it out of the load, as the checker does |
| It makes up one turn in 2 s, and gets up to four times its rate while it is over 1.5 s late | A host that runs for 30% of the time needs over three times its rate |
| In any 2 s, it gets at most 1.5 turns above its share | Dense stalls are made up in full, and one long stall gives no burst |
| The attempt of a turn that is over 1.5 s late is revoked only at half the drop age | Its loss would cost the share. A receiver that has saved nothing, [reports missing senders](bugs/attempts-kept-on-cut-receivers.md), or has lost two such attempts in a row, keeps the ordinary timeout |
| A turn that would be one too many for a window waits for as long as that lasts | It stays due meanwhile |
| The attempts that one silence ends are one failure, and a save ends the wait for retransmissions | Five attempts in one stall gave a backoff of 810 ms, which outlasted the next period in which the host ran |

## Results

`tfb-simulate --seed-count 8 farm --senders 2 --receivers 70 --receivers-per-link 10 --piece-bytes 10000 --declared-ratio 0 --duration-s 110`,
with `--rate-hz` 14.07 and 22.1, for the full shape's shares of 12.06 and 18.95. Each cell has both. The seeds were also used for the design.

| Disturbance | Unbalanced receivers before | After | Mean maximum latency before and after, ms, at 18.95 |
|---|---|---|---|
| One host paused for 60% of the time, for 300 ms at the median | 6, 11 | 0, 0 | 261, 543 |
| The same for 80% | 16, 53 | 0, 0 | 313, 776 |
| Five delays of a host's paths, of up to 360 ms | 0, 0 | 0, 0 | 133, 137 |
| The same of up to 750 ms | 41, 145 | 1, 3 | 327, 454 |
| All hosts paused for 30% of the time, for up to 450 ms, and senders for 10% | 0, 2 | 0, 0 | 743, 756 |
| The same for up to 1.2 s | 40, 25 | 24, 1 | 1,574, 1,522 |

The last row dropped 20 frames before and 15 after. The runs after the change also have other fixes of that day. Unused seeds that fail,
without and with this change alone: the same 2 of 100 for `real-size`, and 1 and 0 of 40 for `overloaded`.

On real processes, 8 x 280 ran at 71 Hz for 80 s on four busy cores. Each of 16 groups of receivers was paused for 70% of the time, for up to 700 ms.

| Seed | Violations before | After | p99 and maximum before, ms | After |
|---|---|---|---|---|
| 1 | 102; 36.5% off | 0; 8.4% | 678, 1,185 | 708, 1,463 |
| 2 | 0; 8.5% | 0; 8.5% | 735, 1,219 | 720, 1,247 |

On 33 separate machines, three runs of the full shape with this and the day's other changes stayed within 9.0%. One run without them had 86 violations,
on machines with more steal. With every machine also paused for 30% of the time, the balance still broke: 113 violations, against 141 before.
That run had 28 elections and 522 drops, and its receivers were both above and below their shares. It was not traced.

## Open

- **The last row.** In the three seeds that we read, the backlog of a sender's stall raised a window's share to 12.23 or more, for which 11 frames
  no longer suffice. `BalanceWindow` cannot know that in advance. Aiming for 12 would leave every turn 0.3 s of lateness; that was not tried.
- **Default seed 8400799** has no stall. A share of 11.21 tolerates 1.1 s of lateness, and a turn came one frame period, 0.24 s, after that.

## What failed

- **The replicated condition `silent` as the sign of an absence.** One unanswered probe sets it, so every stall forfeited turns. That version left
  60 unbalanced receivers in the table, of 339 before; 29 remain.
- **A long attempt for any receiver that is late now.** In a backlog the virtual time races, and a dead receiver's punctual attempt became late.
  The lateness at the assignment counts instead.
- **Only the limit of 2 s, without a rate.** After a stall, one of eight receivers got 24 consecutive frames, and none 2 s later.
- **Two turns above the share of 2 s.** `balance` seed 1077 then had a burst, of five frames for a share of 1.97.
- **Forgetting a receiver's assignments at its restart.** One of 2,500 unused default seeds, 320002269, then had a burst. No other failed.

## Costs

- A frame on a host that keeps stalling can take 0.85 s before its retry, where it took about 0.25.
- The leader keeps 8 bytes for each assignment of the last 2 s.
- The simulator's check for bursts now allows a receiver that stalls, and counts as healthy, the frames of its longest stall so far in addition.
  With stalls of 0.7 s in each second, P5 needs 11 frames in each remaining 0.3 s. The check's last windows end with the load, and no order of turns met both.
  Receivers that do not stall, and all profiles but `slow-hosts`, have the former bound.
