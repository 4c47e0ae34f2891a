# `outage_observed` counted a pause of the senders, or was missing

**Found by:** The [history check](../history-check-0.4.md), and two independent testers, models.

**How it showed:** The senders were paused for 4 s, and all replicas restarted 0.7 s later: 4,969 ms were recorded for 0.3 s. With a stopped calibration's senders
switched off, an outage of 1 s had no record.

**Cause:** A sender reported only the start of its gap in the batches. The leader awaited half of the senders of all partitions, also of the idle ones.

**Fix:** The status also has the gap's end, and how much of it was the sender's own pause. The leader ignores a gap that an earlier leader has ended, and a restarted
replica counts only time in which a sender was running. Only the senders of active runs are awaited.

If most senders are cut off until all replicas have restarted, they cannot tell that time from an outage. While the log lists half of them as absent, the leader
therefore writes an entry every 300 ms, and a restarted replica begins the outage at the label of the last one.

**Cost:** Two bytes in a status, and those empty entries. In that case the duration is up to 300 ms too long, and depends on two replicas' wall clocks.

**Tests:** The last four of `OutageObserverTest`, and `SenderTest.StatusSaysWhichPartOfAGapInTheBatchesWasItsOwnPause`.
