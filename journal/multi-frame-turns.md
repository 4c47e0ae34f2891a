# Several frames in one turn

**Problem.** The highest loss-free rate was 1,800 Hz, 0.9 times that of ZeroMQ. Twice ZeroMQ leaves 33 µs
per piece on 32 cores, and raw TCP alone takes 28. No tuning of our own code closes that gap: a piece on
a connection that was last used 1,400 frames ago pays for a packet, its acknowledgement, and cold socket
state on both sides. Its 4 KiB are the smaller part.

**Idea.** The static baselines must send consecutive frames to different receivers; a scheduler need
not. At 4,000 Hz a share is 171 frames per window, so the balance bound has room for turns of five
frames. A sender then corks five pieces into one packet train, and the receiver's wake-ups, reports
and views are shared too. At the real rate a share is 15 frames, and nothing changes.

## The prototype

A constant turn length, single runs of 8 s on a quiet 32-core virtual machine. On it ZeroMQ held
1,600 Hz and fell behind at 2,000.

| Rate | Frames per turn | Limit on open attempts | Readout batches | Sum of process times, µs per piece | p50 / maximum, ms |
|---|---|---|---|---|---|
| 3,000 Hz | 4 | | 2 ms | 33 | 43 / 521 |
| 3,000 Hz | 4 | | 5 ms | 27 | 34 / 66 |
| 4,000 Hz | 4 | | 5 ms | 25 | 73 / 270 |
| 4,000 Hz | 4 | 400 | 5 ms | 25 | 88 / 171 |
| 4,000 Hz | 6 | | 5 ms | 24 | 45 / 163 |
| 4,000 Hz | 6 | 400 | 2 ms | 25 | 57 / 124 |
| 5,000 Hz | 6 | | 5 ms | 22 | 93 / 204 |
| 5,000 Hz | 6 | 500 | 5 ms | 22 | 89 / 250 |

No run lost a frame. Longer readout batches would have saved 1 to 2 µs, but in the load generator, so
the emulator stayed at 2 ms.

## What went wrong in the real version

The first real version (`bd75fa3`) took the length from the measured rate and left one credit unused. We
had concluded from the table that the limit on open attempts was needless. That version then lost most
frames at 4,040, 4,535 and 5,090 Hz. The ledger showed about 9,000 turns of one frame in each run:

- Open attempts held the credit, so turns became shorter just when CPU time was scarce.
- The rate was measured on assigned frames. Once frames expired unassigned it fell below 1 kHz, and a
  new leader had no rate at all. It is now measured on arriving frames.
- The first use of five slots per receiver stalled the first second
  ([buffer-page-faults.md](buffer-page-faults.md)).

The limit is now the frames of 120 ms. A slow network could turn it into a limit on throughput, so a
frame older than 0.7 s ignores it. The first two fixes came together (`878fde5`) and were not measured
separately.

Using all six slots held 4,040 Hz in one run where five did not, before those fixes. It was not kept:
every receiver would be full once per turn, and the checker would then exclude all of them from P5.

## What it costs

- A count can be one turn from its share, so a turn is at most 4% of a share. A window that is mostly
  without frames has a smaller share, and can miss the bound.
- The simulator's test for a burst, 3 frames in 2 s, failed in 7 of 8 seeds at a high rate, while P5
  held. Above 1 kHz it now allows one turn.
- Frames that follow each other are a larger incast, so they count together against the burst limit.

Above its limit the cluster still collapses: the frames reach 0.7 s, the limit lifts, and the saturated
replicas lose their terms.

With the three fixes it held 4,534, 5,089 and 4,534 Hz in three searches, against 2,020 Hz for ZeroMQ.
