# A farm on one host stopped building

**Symptom.** An independent tester, a model, found it. One receiver was down with a saved frame. The
senders waited for a backup on another host, and every frame was dropped once the ring had wrapped.

**Cause.** The [rule for hosts](bug-backups-on-owner-host.md) had no end if no other host existed.

**Fix.** Without another host in service, a sender's overflow releases the frames that have a local
backup. Releasing after a fixed time would drop nothing, but would expose saved frames to that host's
loss also where the senders have room.

**Cost.** The frames of that overflow are still dropped, which release 0.2.0 avoided, and the released
frames do not survive the loss of that host's disk.

With rings of 20 s, the drops fell from 101 of 101 later frames to 2. `tfb config check` warns of such a
farm, and `test_one_receiver_host.py` is an expected failure.

**Test.** `copy_policy_test.cpp`: `FarmOnOneHostReleasesAFrameOnlyWhenASenderOverflows`.
