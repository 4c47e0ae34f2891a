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

**Open.**

- Links that become slow during a run leave a base duration that is too short, and the window then keeps too few attempts
  open until that is corrected. Ten simulated shapes gave 98% or more in five of six with 0.29 s per frame or less, 85 to 87%
  with 0.5 s, and 22 to 51% with 0.67 s.
- With the limit from the start, four of ten simulated shapes, all with pieces of at most 1 MB, gave 87 to 94%.
- Where one packet is a whole piece, and the queue holds two, every loss costs a retransmission timeout and shows no
  congestion. The goodput is then 54 to 70%. At 1.17 Mbit/s, control traffic also takes 6% of a link.

**Failed attempts.** Without the senders' window, 83% was saved. Forgetting the measured limit when the base duration is
raised improved two simulated shapes and worsened two.

**Cost.** A cut path shows only after the earlier pieces on its connection stop. Under overload, up to 32 more receivers
are compared for each frame.

**Tests.** `GrantSchedulerTest.APieceIsNotOverdueWhileItsConnectionDeliversAnEarlierOne`,
`LeaderTest.UnderOverloadAnIdleLinkTakesItsTurnEarly` and `test_overloaded_receiver_links_are_used_and_named`. Its later
limit, and `test_overloaded_receiver_links_keep_their_goodput`, are expected failures.
