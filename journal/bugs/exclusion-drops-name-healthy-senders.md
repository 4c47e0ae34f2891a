# The last drops before an exclusion named healthy senders

Found by an independent tester, a model, in the first fixes of run control. After the exclusion of a sender
with a cut data link, the old run's last 170 drops named all the others.

**Cause.** The bottleneck was sought among the senders of the latest run.

**Fix.** A complete frame of a continued run names the excluded senders that a receiver cannot reach or waits
for.

**Test.** `ExclusionTest.LastDropsOfTheOldRunNameTheSenderWithoutDataPaths`.
