# An overload of the senders' links cost healthy receivers their share

**Found by.** An independent tester, a model. The lead of [receiver-overload-goodput](receiver-overload-goodput.md) caused it.

**Symptom.** With all senders' links at 70% of their load, one of eight equal receivers saved 187 frames for a share of 234.

**Cause.** Behind the senders' queues, the receivers' measured rates differ by chance, so the preference for a short
queue always passed over the same receiver. Whenever that one was then too slow for a frame, the virtual time jumped
to the others' turns, and it forfeited their lead.

**Fix.** A receiver goes early only if it has fewer open attempts for its capacity. A lead does not become the virtual time
while the earliest receiver has an open attempt. The counts were then 233 to 234, and 239 to 241 with uneven pieces.

**Failed attempts.** Allowing a lead only while the receivers' links are known to be overloaded would lose it where a
burst hides that. Holding the virtual time for idle receivers too changed the turns of mixed links, which no lead had passed over,
and `overloaded` seed 4 then dropped frames for 2.1 s after its overload.

**Tests.** `LeadTest.AHigherRateAloneTakesNoTurnEarly` and `LeadTest.AReceiverThatIsTooSlowForOneFrameForfeitsNoLead`.
