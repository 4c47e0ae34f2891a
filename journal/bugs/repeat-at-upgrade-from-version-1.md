# At an upgrade from 0.1.0, a repeated piece gets its frame's outcome

**Closed in 0.4.0:** [a journal of outcomes](../repeated-pieces.md) replaces this mechanism and its tests.

**Found by:** A developer, a model, while fixing [the same defect](repeated-piece-reported-saved.md) for later buffers.

**How it shows:** A readout of 0.1.0 repeats released frame ids while its sender is down, and the next sender is of this
release. The repeats get `saved` instead of `duplicate_piece`, as in 0.1.0. No wrong bytes are delivered. The upgrade
procedure avoids it, because it stops the run and the readouts before the senders.

**Cause:** A buffer of version 1 records nothing about a piece until its outcome.

**Why no fix is possible:** Two histories leave the same evidence. In one, frames 5 and 6 were released, and 5 was published
again. In the other, 5 was sent and then retried, 6 was released, and the sender ended before 5 was saved. Both have a piece 5
without a result, 6 as the highest released frame in `sender.state`, and both frames saved in the log. The descriptor of a
first piece 5 would differ, but the repeat reuses it. Reporting `duplicate_piece` would be wrong for the second history, which
needs no mistake of the readout.
