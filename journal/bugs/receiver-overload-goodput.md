# Goodput is low when the receivers' links are the bottleneck (partly open)

**Found by.** An independent tester, a model.

**Symptom.** Twenty links that carry 70% of the load, with uneven frames of 0.29 s each, gave a goodput of 77 to 85%.
P9 promises 95%. In the simulator, links on which a frame takes 0.5 s gave 37%.

**Cause.** A piece was overdue by the declared schedule alone. On a link that is slower than declared, or undeclared, every
attempt that waited behind another was therefore probed, reported as a cut path, and often revoked. Also, in a strict
order of turns some links had four attempts, whose last expired, and others none.

**Fix.** A piece is not overdue while its connection delivers an earlier one. While attempts queue, a first attempt goes
to a shorter queue among the turns within a lead, which is limited to 2% of a share. The lead alone gave 90 to 91%. With
both, four runs gave 97, 96, 96 and 92%, and the simulated links 99%.

Peak rates that are too high, from bursts or from before a limit, also give a base duration that is too short. The window then had
1.7 attempts per link, and left links idle. While those links [may be the limit](drops-name-healthy-senders.md), it holds two per
link, if they drain within half of the drop age. Three simulated limits that begin during the run went from 85, 86 and 65% to 99, 99
and 93%.

**Open.**

- The last of those has 0.8 s per frame, which leaves no time for a second attempt per link.
- On real links, one sender's send window can stay too small for seconds, and its pieces then hold up idle links. Ten runs of the
  tester's shape on busy cores gave 87 to 97%, and three before 88 to 93%.
- With the limit from the start, four of ten simulated shapes, all with pieces of at most 1 MB, gave 87 to 94%.
- Where one packet is a whole piece, and the queue holds two, every loss costs a retransmission timeout and shows no
  congestion. The goodput is then 54 to 70%. At 1.17 Mbit/s, control traffic also takes 6% of a link.

**Failed attempts.** Without the senders' window, 83% was saved. Forgetting the measured limit when the base duration is
raised improved two simulated shapes and worsened two.

**Cost.** A cut path shows only after the earlier pieces on its connection stop. Under overload, up to 32 more receivers
are compared for each frame, and attempts can queue for 0.85 s instead of 0.43 s.

**Tests.** `GrantSchedulerTest.APieceIsNotOverdueWhileItsConnectionDeliversAnEarlierOne`,
`StalePeakRateTest.WindowHasTwoAttemptsPerLink` and `LeaderTest.UnderOverloadAnIdleLinkTakesItsTurnEarly`.
`test_overloaded_receiver_links_keep_their_goodput` is a strict expected failure: 20 runs on busy CPUs dropped 500 to 836 frames, where 308 are allowed.
