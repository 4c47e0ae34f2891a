# Drops that receivers caused named healthy senders

**Closed in 0.4.0:** see [drop attribution](../drop-attribution.md). What follows is the earlier state.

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
their measured rates. [The first version](sender-overload-names-receivers.md) also named them for the senders' queues.

**Peak rates that are too high.** They hide such an overload if the links become slow during the run, or allow a burst of much of a
frame, and 37 to 79% of the drops still singled out senders. Now no sender stands out while the offered rate would need an attempt for every link,
unless half of the senders pass without a queue. If the receivers also get their assignments late, which no sender's queue
explains, the drops name a receiver. A sender's missing pieces are weighted by time, because the first milestones are closer
together, which hid that the others were quick.

| Tried | Result |
|---|---|
| Naming no node in that state | P1 requires a responsible node, and a real overload of all senders' links looks the same |
| An attempt for every second link | 4 of 400 `overloaded` seeds no longer named their rack of senders |
| Deciding at each check, without a balance over time | Waves of admissions hid a real bottleneck for a moment |
| Only the median sender as evidence | With three slow senders of four, the fourth was named too, as a tester showed. One sender that passes at once now suffices |
| The share of stalled attempts, and the senders' reported queues | They are alike in both overloads |

On links that lose whole pieces, 8 of 8 runs had named healthy senders, and then 4 of 120 on busy cores. A brief stall of the senders
suspends the evidence for 1.7 s, so even a test that only most drops name no sender failed with two pauses of 0.3 s. The cluster test stays an
expected failure that is not strict.

**Open.** If such links do not delay the assignments, the drops name all senders, which stands for a shared limit. No
measurement that we found tells that from an overload of every sender's link: in a small farm, both have an attempt on every link and
a queue in every sender, and a recent rate is lowered by both. `test_overloaded_receiver_links_are_used_and_named` shows it.

**Cost.** `DropFrames` has one more field, in version 3 of the log.

**Tests.** `StalePeakRateTest`, `ReceiverLinkOverloadTest.DropsNameAReceiverAndNoSender`,
`DropAttributionTest.SilentReceiversAreNamedInsteadOfSenders` and
`DropAttributionTest.AQueueThatDelaysAllSendersSinglesOutNone`.

**Superseded** by [drop attribution](../drop-attribution.md), which also replaced these tests.
