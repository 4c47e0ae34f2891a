# One slow uplink of receivers makes the whole farm drop frames

**Fixed.** Release 0.2.0 has it too.

**Found by:** an independent tester, a model.

**How it showed:** 4 senders offered 100 frames/s to receivers with declared links, on which a frame takes 80 ms. The shared uplink
of some receivers became slow. The others had the links and the capacity for the whole load. Frames were dropped as `no_bandwidth`
until the run ended, and the drops named healthy senders, which breaks P9.

| Receivers behind the uplink | Uplink, and their load | Piece | Dropped frames | With 0.2.0 |
|---|---|---|---|---|
| 30 of 60 | 10 and 16 Mb/s | 10 kB | 16, 33, 40, 41% | 36, 39% |
| 20 of 80 | 6 and 8 Mb/s | 10 kB | 16, 27% | 4% |
| 20 of 80 | 30 and 40 Mb/s | 50 kB | 35% | 33% |

If the same receivers are isolated instead, the others take their frames. With unlimited receiver links, the launcher's `limit_link`
costs at most a few frames.

**Cause, by reading:** `AdmissionController` has one window and one mean duration for the farm, and `TurnQueue` knows only the links
that receivers share by IP address. Attempts behind the uplink still succeed now and then, so their receivers keep getting turns.
In one run they took 0.8 s, and those of the healthy receivers 0.4 s, probably behind them in the senders' `SendWindow`. The farm
then looks overloaded, and `FrameAssigner::must_shed` drops frames.

**Fix:** For declared uplinks, see [uplink-accounts.md](../uplink-accounts.md). The senders' windows and undeclared uplinks followed in
[path-isolation.md](../path-isolation.md).

**Tests:** `test_other_receivers_take_the_frames_of_a_slow_uplink`, `ASlowUplinkOfSomeReceiversDelaysNoOtherPiece`, `ReceiversThatKeepFailingGetFewAttempts`.
