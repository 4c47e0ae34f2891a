# An owner's fetch from slow disks never finished

**Symptom.** An independent tester, a model, found it. With 8 s per read, 2 of 3 runs had no delivery
within 150 s. Release 0.2.0 needed 39 to 59 s.

**Cause.** A holder refused requests for a file that its 5 s timeout had marked as unreadable, and the
timeout of the owner's attempt stopped growing at 15 s.

**Fix.** A holder tries such a file anyway, and the owner's timeout doubles with each stall, up to 80 s.
The first change alone failed its one run; with both, three runs delivered after 24 s.

**Cost.** After repeated stalls, the owner turns to another source later.

**Test.** `copy_policy_test.cpp`: `OwnersFetchFromASlowDiskGetsEverMoreTime`.
