# Replicas restored from copies repeated the positions of the lost history

**Closed in 0.4.0:** [epochs](../history-summaries.md) replace the order by positions and clocks.
Tested by `LogThatReachesTheSamePositionInTheSameTermLacksTheLostPoint`. What follows is the earlier state.

**Found by:** An independent tester, a model.

**How it showed:** The replicas were copied, recovered in term 35 and saved frames. Restored from those copies, they
recovered in term 35 again. Once the new log was long enough, a receiver that returned late freed its five saved frames,
or deleted their backups, and no loss was recorded.

**Cause:** A position was the term and a count, so the new log seemed to have the node's position.

**Fix:** A term's positions start at an offset that grows with the wall clock, faster than the decisions at 357 Hz. The
lost positions then lie in a gap, which starts the restoration. After a wrap of the offset, with a clock that is behind,
or after a much higher frame rate, they lie ahead instead, and are missed if the new term passes them before the node
returns. The first fix used a random offset. A second tester, a model, then saw a late sender stop the new run in 5 of
11 runs, because the restoration takes a higher position for a later one. An id of the recovery in every journal, buffer
and file name would be exact, but changes all those formats.

**Cost:** One field in the first entry of a term.

**Tests:** `test_late_owner_keeps_its_frame_although_the_log_has_repeated_its_term` and `PositionOffsetTest`.
