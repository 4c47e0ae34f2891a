# The HTML report had three wrong figures

**Found by:** An independent tester, a model.

**How it showed:** An archive's export had the first part of the next run, whose report showed 300 of 602 frames. Slots
stayed occupied after their frames had moved. A drop listed five of seven senders, with no sign of more.

**Cause:** The export ignored the archive's end, the report kept no owner for a frame, and the list was cut.

**Fix:** The export omits the runs that start at the archive's end or later, a save frees the former owner's slot, and
the list counts the omitted senders.

**Cost:** None.

**Tests:** `test_archived_run_is_read_from_the_archive`, `test_moved_frame_frees_the_slot_of_its_former_owner` and
`test_drop_says_how_many_senders_it_does_not_list`.
