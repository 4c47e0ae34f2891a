# Frames waited for receivers whose data paths were cut

**Found by:** An independent tester of [late turns](../late-turns.md), a model. No release has it.

**How it showed:** With the data paths to 12 of 24 receivers cut, the p99 latency was about 855 ms, against 230 to 340 before that change. A pause of all replicas for 1.1 to 1.3 s then
dropped 3 to 8 frames, in five of five runs, against none. With 6 of 24 cut, the latency did not rise.

**Cause:** A failed attempt returns its turn, so each cut receiver becomes late. `FrameAssigner::must_keep_attempt` then kept two of its attempts until half of the drop age,
as for a stalling host, although this receiver runs and reports the missing senders.

**Fix:** While its receiver reports missing senders, an attempt is kept only for the longest ordinary timeout, 240 ms. The cut then had a p99 of 250 ms. The tester's two scenarios with pauses passed
four runs each, against none of one each before. Two of those runs dropped one frame, which the checker does not count as avoidable.

**Failed attempt:** Not keeping such an attempt at all. It dropped nothing in those scenarios, but `simulation_delayed_hosts` missed a share, with 300 revocations instead of 130.

**Not built:** Keeping an attempt if its receiver has declared recent stalls. In one of the two scenarios the receivers stall just before the cut, and a first stall is declared only after its end.

**Open, as its cost:** A running receiver cannot tell a cut path from one with a long delay. With five episodes in which only a host's data paths have up to 750 ms of delay, 22 and 139 receivers
miss their share again in eight simulations of each share, where the long attempts had left 1 and 3. Of 32 `slow-hosts` seeds, 5 fail instead of 4. A frame matters more than the balance.
The evidence that would tell the two apart is the late arrival of a revoked attempt's piece, which no report has.

**Tests:** `KeepsNoAttemptOnALateReceiverThatReportsAMissingSender`. `simulation_known_issue_share_behind_delayed_data_paths` shows the cost.
