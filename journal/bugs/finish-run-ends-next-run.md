# `finish_run` of one run ended the next

**Found by:** Three independent testers, models.

**How it showed:** The readouts declared their last frame, and `run restart` continued the run. The next run got a planned end. In the next pause
of the detector, its remaining frames were dropped before they were published.

**Cause:** The sender reported the declaration for the whole series, and the producer withdrew it only for an equal run id.

**Fix:** [A declaration belongs to one run](../run-declarations.md). A later piece with any id of the series [withdraws it](withdrawn-declaration-returns.md),
and the leader forgets the reported ones at a continuation.

**Cost:** Readouts that end before a restart's boundary must name the new run, or its planned end waits for `--readout-ended`.

**Tests:** `tests/unit/sender/end_declaration_test.cpp`.
