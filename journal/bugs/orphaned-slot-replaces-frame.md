# A lost run's slot was taken for the new run's frame with its key

**Found by:** an independent tester, a model.

**How it showed:** All replicas were restored from copies, and the next run took a lost run's id. A late receiver still had the lost
run's frames in slots, because its quarantine disk was full or a worker held one, and was assigned the new frames with those keys.
Six saved frames ended `failed`, with the old bytes in their files. After a restart of the receiver, workers got the old bytes instead.
If a worker held the old frame, its release counted for the new one, which was never delivered.

**Cause:** A view that listed the key removed the orphan and conflict marks from the slot and the journal. The slot could not be
cleared, so the new frame was built in a second one. At the save, the first slot counted as listed again, by its key alone.

**Fix:** A frame stays orphaned if its key is a conflict, or if it was orphaned before and the view lists the key as unsaved. A listed frame with
that key gets no slot until the orphaned one is gone and the journal has recorded that. Its attempt times out and is retried. A stored slot
that a worker released while no receiver process ran is not reported as the listed frame's release either.

**Rejected:** Two slots with one key, told apart by the orphan mark. The buffer stores only the key, so neither a restarted receiver nor
its copy server could tell them apart.

**Cost:** A blocked attempt occupies one credit until it is revoked as `receiver_silent`, after 0.6 s in the tester's script. With the only other
receiver drained, six blocked attempts took all credit, and 11 later frames were dropped as `no_credit`. Without another receiver, the
blocked frame can be dropped too.

**The copy server:** It sent the old slot's bytes if the backup with that key was absent or unreadable. This was found by reading the code, and shown
by a unit test only. It now ignores a slot whose key is a conflict, and reads the conflict from the journal, so also before a restarted process has a view. Other orphaned
slots are still served, because they can be the last copy of a frame that the log has given to another receiver.

**Test:** `copies_test.cpp`: `FrameIsNotBuiltUntilTheConflictingFrameWithItsKeyIsQuarantined` and the five tests after it;
`copy_server_test.cpp`: `ConflictingSlotIsNoCopyOfTheFrameWithItsKey`.
