# Drops that receivers caused named healthy senders

**Found by.** An independent tester, a model.

**Symptom.** With all receivers paused, 131 drops named senders. With overloaded receiver links, all 464 drops named a
changing subset of four equal senders.

**Cause.** A drop could name only the senders that attempts wait for most, and some sender always is. Any difference
above 3% singled one out.

**Fix.** An attempt whose receiver is silent names no sender that is up. While no attempt is reported at all, a frame
without an attempt names such a receiver instead. A sender stands out only if its lead explains a part of the
attempts' time in queues; otherwise the drop names all senders, which stands for a shared limit. The leader cannot
tell a path that all senders share from the receivers' links.

**Failed attempts.** Comparing the slowest sender with the fastest, against half of the time in queues, failed both
ways: one lucky sender still singled out the others in 35 of 456 drops, and on 25 Gb/s links a real bottleneck was
missed in 3 of 120 `overloaded` seeds. The comparison now uses the median sender.

**Open.** For that reason, an overload of the receivers' links names all senders instead of the receivers, which breaks P9.
`test_receiver_link_overload.py` shows it.

**Cost.** `DropFrames` has one more field, in version 3 of the log.

**Tests.** `DropAttributionTest.SilentReceiversAreNamedInsteadOfSenders` and
`DropAttributionTest.AQueueThatDelaysAllSendersSinglesOutNone`.
