# A frame is deleted if a recovery loses a save that its receiver never received

**Closed in 0.4.0:** the receiver [claims](../copy-claims.md) the frame. It is delivered if a node knows of the save, and otherwise written to a file.
Tested by `FrameWhoseSaveNeverArrivedSurvivesARestartAndIsDeliveredOnceListed` and `SlotBecomesAFileIfNoNodeKnowsOfASave`. What follows is the earlier state.

**Found by:** an independent tester, a model, in seeded random restores and forced recoveries.

**How it showed:** The readouts saw a frame as `saved` 2 ms before its receiver was killed. All replicas were then restored from older copies,
and all senders lost their data directories. The receiver returned with the frame in a slot, and neither delivered nor quarantined it.

**Cause:** The receiver's journal lists the frame as unsaved, because the view with the save had not arrived. `ViewJournal::find_orphaned_frames`
keeps only saved frames, so the first view of the recovered log clears the slot. The restoration ignores a receiver's unsaved frames too, so
by the code a receiver that is present for the recovery loses it as well. No remaining node can tell this frame from one whose attempt was revoked.

**Measured:** The tester's record lacks the receiver's journal, and one rerun of the seed missed the interval. A directed run stopped the only receiver at `before_ack`,
cut the replicas' packets to it, resumed it, and killed it after a readout saw `saved`. One restore with empty senders and a forced recovery
then lost the frame in 3 of 3 runs. Without the cut, it was delivered in 3 of 3.

**Not fixed.** Neither option was built:

| Option | Risk |
|---|---|
| Treat complete, unsaved frames as orphaned | Workers get frames that were never saved, and that the recovered log may drop or save elsewhere. |
| Quarantine them | Recoveries write files of frames that are not lost. Each such slot blocks a new attempt with its key until the file is written. |
