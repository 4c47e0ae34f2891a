# Open: a readout is told `outside_run` for a frame that the run then gets

**Found by:** an independent tester, a model.

**How it shows:** Senders return one by one after a stop without them. The first ones report `outside_run` for ids that the final
report has as `missing_piece`. Either way, the frame is dropped.

**Cause:** A sender discards the pieces beyond the provisional end as soon as it learns of the stop, and the end moves only when
most senders have returned.

**No fix is possible:** A sender returns with a piece beyond the provisional end, and the others stay down. If they return with that
id too, the frame is the run's, and `missing_piece` is right. If their readouts had stopped earlier, or the next run starts first,
it is not, and `outside_run` is right. The sender's inputs are equal until then, which may be never, and the piece's outcome is due 2 s
after its publication. Keeping the piece would also block the readout's ring. Both answers tell the readout that no frame was saved.

**Test:** No expected failure can exist, because the right and the wrong case have the same input.
