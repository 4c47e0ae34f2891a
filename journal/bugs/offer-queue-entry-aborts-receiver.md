# An invalid entry of the offer queue aborted the receiver

**Found by.** An independent tester, a model, by reading.

**Symptom.** A write to the frame buffer, which workers have open, could end the receiver with a failed assertion.

**Cause.** `collect_acquisitions` asserted on a value from that file.

**Fix.** It restores the entry from the slot that has the offer's sequence number.

**Test.** `SharedRegionTest.InvalidEntryOfTheOfferQueueIsRepaired`.
