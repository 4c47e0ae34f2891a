# An overload of the senders' links named healthy receivers

**Found by.** An independent tester, a model, in the first fix of [the opposite case](drops-name-healthy-senders.md).

**Symptom.** With all four senders' links at 70% of their load, the drops named one receiver after another after 15 to
48 s. They also kept naming receivers after an overload had moved from those to the senders.

**Cause.** A link's time per frame was the base duration, which can be raised to include the senders' queues. One such
moment sufficed, because the result renewed itself. The simulator then showed a third cause: declared links at 86% of
their rate counted as overloaded.

**Fix.** That time is at most 1.5 times the measured wire time. The result ends when the load falls below a quarter of the
links' time. A declared rate gets no margin.

**Failed attempts.** The least base duration ever seen hid a real overload of the receivers' links, because the first frames
fit a burst. The senders' reported queues are as long in both cases. Requiring half of the links to be busy failed at the
start of a sender overload.

**Cost.** Undeclared links at over 75% of their rate could still be named for a sender's overload. They now get that margin only
while no sender stands out, so it takes an overload of most senders.

**Tests.** `ReceiverLinkOverloadTest.LinksThatHaveShownSpareCapacityAreNotNamed`, `UndeclaredLinksThatCanCarryTheLoadAreNotNamed` and
`ReceiverLinkOverloadTest.DeclaredLinksThatCanCarryTheLoadAreNotNamed`.
