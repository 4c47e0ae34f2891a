# A failed frame's file was written from a corrupt slot

**Symptom.** An independent tester, a model, found it. One bit flipped in a slot whose workers then
exited. The senders freed their intact pieces, and the file could not be replayed. A slot that a worker
had damaged was also offered again unverified.

**Cause.** Only a restart and a move verified a slot.

**Fix.** A receiver verifies a slot before each write of its file, and before each possible redelivery.
It fetches a corrupt frame again.

**Cost.** A redelivery waits for one pass over the frame, off the event loop.

**Test.** `test_corrupt_slots.py`; `slot_verification_test.cpp`; `copies_test.cpp`:
`CorruptFrameIsFetchedAgainInsteadOfFailing`.
