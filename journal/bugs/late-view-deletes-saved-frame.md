# A late receiver deleted saved frames that a restored log had in transfer

**Found by:** an independent tester, a model. Release 0.2.0 has it too.

**How it showed:** All replicas were restored from copies taken during a run, and the senders' data directories were lost. A paused or
isolated receiver returned within 1.7 s after another one had shown the loss. It deleted two or three saved frames that no worker had got.

**Cause:** The loss was already recorded, so no restoration read this receiver. Its first view listed the frames as unsaved.
`ViewJournal::find_orphaned_frames` kept such a key only if an earlier view had orphaned it, so the slot was cleared.

**Fix:** Only a view that lists the key as saved, and not as a conflict, takes a frame back. The first view is no exception.

**Cost:** The log's attempt for that key gets no slot until a worker has released the orphaned frame. If the senders still have the
pieces, the log can save the frame again, and workers get it twice.

**Test:** `copies_test.cpp`: `SavedFrameIsDeliveredIfARestoredLogListsItAsInTransfer`.
