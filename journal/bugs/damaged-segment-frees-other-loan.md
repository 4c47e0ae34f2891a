# A flipped segment offset freed another piece's loan

**Found.** An independent tester, a model, flipped one bit in the segment offset of a saved piece,
without any restart. After its release, a queued frame was saved with the bytes of a later one.

**Cause.** The producer read offset, kind, ids and sequence number back from shared memory, and tested
their checksums only at its start. It freed the loan at the flipped offset.

**Fix.** `DescriptorTable` keeps a private copy of each descriptor and segment, and reads the shared
ones only in its constructor. A discarded descriptor no longer frees its segments, which another one of
a copy that was not atomic may have too.

**Rejected.** Testing the checksum at the release detects the damage, but leaves the loan and the
event's ids unknown.

**Cost.** 48 bytes of private memory for each descriptor in use, and 24 for each segment. If a sequence
number is damaged before a sender reads it, that piece stays held until the producer restarts.

**Tests.** `NoFlippedBitMakesARunningProducerFreeAnotherLoanOrChangeAnEvent` in
`tests/unit/client/piece_integrity_test.cpp`.
