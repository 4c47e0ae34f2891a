# A stall of reconstruction excluded a sender that most receivers reached

**Closed in 0.4.0:** see [drop attribution](../drop-attribution.md).
Tested by `DropsOfAFullFarmDoNotBlameASenderWithTwoCutPaths`. What follows is the earlier state.

Found by an independent tester, a model. Two of 12 receivers did not reach a sender, which cost no frame. When the workers
paused, that sender was excluded, and all later frames lacked its piece.

**Cause.** In a full farm, only the receivers with the broken path have free slots, so they get every attempt. Two such
receivers and no saved frame counted as proof that the sender's data link was cut.

**Fix.** Stalled attempts count only while over half of the receivers could take a frame: they are not full of saved frames,
and their workers have no fault.

**Cost.** A sender whose data link is cut during such a stall is excluded only after it.

**Test.** `ExclusionTest.CutPathsOfTheOnlyReceiversThatAreNotFullExcludeNobody`.

**Open.** The frames that expire on those two receivers still name the sender, although the full farm would have dropped them as
`no_credit` anyway. If the paths fail after the farm has filled, the leader sees the same reports as for a sender whose whole link is
cut: the full receivers use none of their connections. Those two receivers are then healthy, and `no_credit` would break P6. A fix
needs a path test from the full receivers, and was not built.
