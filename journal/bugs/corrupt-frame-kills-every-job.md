# A frame that killed its job killed every replacement

**Found by.** An independent tester, a model.

**Symptom.** With `retire_after_s`, a frame that exhausted the memory of its job was still pending after 16 jobs. Under one name it failed
after 8.

**Cause.** The assignment after a retirement reset all delivery counts, so that the next owner would offer an exhausted frame.

**Fix.** It keeps `refetch_count`, which counts the offers that may end with their receiver. The losses of workers are still reset.

**Cost.** A healthy frame moves on as exhausted if 4 times `max_delivery_count` successive owners are retired while they offer it.

**Tests.** `ExhaustedCountsTest.RetirementResetsTheLossesButKeepsTheRefetches`.
