# Goodput is low when the receivers' links are the bottleneck (open)

**Found by.** An independent tester, a model.

**Symptom.** Twenty links that carry 70% of the load, with uneven frames of 0.29 s each, gave a goodput of 77 to 85%.
P9 promises 95%.

**Cause.** The window holds about two attempts per link. In a strict order of turns, some links had four, whose last
expired, and others none. That explains only a part: attempts also expire behind one other, probably after lost
packets, which was not confirmed.

**Fix.** Partial. While attempts queue, a first attempt goes to the shortest queue among the turns within a lead,
which is limited to 2% of a share. Without it, two runs gave 86 and 88%. With a lead of 2% of the offered share, one
run gave 91%. The lead was then scaled to the share that is carried, to keep P5 in a severe overload; that also gave 91%. In 120
`overloaded` seeds, 9 failed with and without it.

**Cost.** Under overload, up to 32 more receivers are compared for each frame.

**Tests.** `LeaderTest.UnderOverloadAnIdleLinkTakesItsTurnEarly`. `test_receiver_link_overload.py` is an expected
failure. It also fails because the drops name all senders instead of the receivers.
