# A farm on one host stopped building

**Closed in 0.4.0:** the estimate and its tests are deleted, and [a ring is declared](../declared-rings.md).

**Symptom.** An independent tester, a model, found it. One receiver was down with a saved frame. The
senders waited for a backup on another host, and every frame was dropped once the ring had wrapped.

**Cause.** The [rule for hosts](backups-on-owner-host.md) had no end if no other host existed.

**Fix.** Without another host in service, the senders release the frames that have a local backup when a ring
is nearly full, or at an overflow. A sender infers the former from the offsets of its pieces: since the oldest held one, they
have passed three quarters of the region, and wrapped at most once. The overflow alone, the first fix, still dropped 2 frames.

Releasing after a fixed time would suit every ring, but would expose saved frames to that host's loss also where the
senders have room, as they do with loans.

**Cost.** One map entry per held piece. The released frames do not survive the loss of that host's disk.

**A ring that is smaller than its buffer.** A sender takes the length of the latest lap for the ring's size. An allocator
also returns to low offsets, so loans never count, and a lap only if the readout went on for 5 s while its first half was free.
At first one such piece in a lap of 10 s sufficed. An independent tester, a model, lost saved frames that way: after a pause, the
first loan precedes the poll that frees the previous burst (`TakesNoBurstsOfAnAllocatorForARing`).

**Open, and no fix is possible.** Until a sender has seen it wrap, a small ring publishes exactly what a large one does. Releasing
then would give up P7 for the large one, so the small one still drops the frames of one overflow, which release 0.2.0 avoided.
`tfb config check` warns of such a farm.

**Open after that failed attempt.** A ring of loans, or one with a lap below 5 s plus twice the hold time, is never learned, and a
restarted sender learns again. The original report, a ring that is counted in loans, is such a case. The other way round, a
readout's own allocator that polls less often than every 5 s can be taken for a ring. The offsets cannot tell these apart; the
readout would have to declare its ring.

**Test.** `ring_monitor_test.cpp`; `copy_policy_test.cpp`: `FarmOnOneHostReleasesAFrameOnlyWhenASenderOverflows` and
`NearlyFullRingReleasesAFrameOnlyIfNoOtherHostCanTakeItsBackup`; `test_one_receiver_host.py`.
The `KnownIssue…` tests of `ring_monitor_test.cpp` are expected failures.
