# Complete frames were refused after an exclusion

Found by an independent tester, a model. In a farm with 48 slots, 68 frames of the next run were dropped as
`no_credit` while every worker was idle.

**Cause.** The early attempts of the frames that waited for the dead sender held every slot until their drop
age.

**Fix.** If over half of the slots are in use, the continuation revokes the attempts that wait for an excluded
sender. No new early attempt waits for one, and the boundary counts those slots as free. The frames are not
dropped at once: they are still built if the sender returns in time.

**Cost.** None.

**Tests.** `ExclusionTest.AttemptsThatWaitForTheExcludedSenderYieldTheirSlots`.
