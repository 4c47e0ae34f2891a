# Drops that receivers caused named healthy senders

**Found by.** An independent tester, a model.

**Symptom.** With all receivers paused, 131 drops named senders. With overloaded receiver links, all 464 drops named a
changing subset of four equal senders.

**Cause.** A drop could name only the senders that attempts wait for most, and some sender always is. Any difference
above 3% singled one out.

**Fix.** An attempt whose receiver is silent names no sender that is up. While no attempt is reported at all, a frame
without an attempt names such a receiver instead. A sender stands out only if its lead explains a part of the
attempts' time in queues; otherwise the drop names all senders, which stands for a shared limit.

**Failed attempts.** Comparing the slowest sender with the fastest, against half of the time in queues, failed both
ways: one lucky sender still singled out the others in 35 of 456 drops, and on 25 Gb/s links a real bottleneck was
missed in 3 of 120 `overloaded` seeds. The comparison now uses the median sender.

**Receivers' links.** Behind them, one sender's window is often the tightest, so even a single healthy sender stood out. The
drops now name the receiver with the oldest attempt if the offered frames need about all the time of the usable links at
their measured rates. [The first version](bug-sender-overload-names-receivers.md) also named them for the senders' queues.

**Open.** A peak rate that is far too high hides such an overload, and the drops still name senders: if the links become
slow during the run, or allow a burst of much of a frame. A recent rate cannot replace the peak, because a path that all
senders share lowers it too. `test_overloaded_receiver_links_are_used_and_named` shows it.

**Cost.** `DropFrames` has one more field, in version 3 of the log.

**Tests.** `ReceiverLinkOverloadTest.DropsNameAReceiverAndNoSender`, `DropAttributionTest.SilentReceiversAreNamedInsteadOfSenders` and
`DropAttributionTest.AQueueThatDelaysAllSendersSinglesOutNone`.
