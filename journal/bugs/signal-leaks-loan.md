# A Python signal handler made `publish_loan` leak the loan

**Found by:** An independent tester, a model.

**How it showed:** A readout caught its handler's exception and repeated the call, which raised "the loan is published already".
Nothing was published, and the memory was lost. After 512 such interruptions the region was used up.

**Cause:** The loan gave up its memory before the call read the producer's handle. That is a Python property, at whose start a handler can run.

**Fix:** The handle is read first, so no Python function starts between the loan's end and the native call.

**Cost:** None.

**Tests:** `test_interrupted_loan_is_published_or_can_be_published_again` interrupts the call at every possible point.
