# Sent pieces of a restored buffer were reported as duplicates

**Closed in 0.4.0:** [a journal of outcomes](../repeated-pieces.md) replaces this mechanism and its tests.

**Found.** An independent tester, a model, restored `pieces.buffer` alone from a copy with five queued
pieces, which had been saved and released since. Each got `duplicate_piece`.

**Cause.** The [test for a repeated piece](repeated-piece-reported-saved.md) assumed that
`sender.state` is as old as the buffer.

**Fix.** The buffer records the version of the state file. Unless the two agree, the buffer may be a
restored copy, and its own records decide: a piece can be a repeat only in the series of runs, and up to the highest frame, that a sender
had last sent before it. That key is stored in the buffer, and holds until those pieces are released. A state file that is
behind the buffer counts as lost.

**Failed attempts.** The first fix turned the test off for one process if the buffer's version was behind. That
missed a lost `sender.state`, a copy from 0.2.0 and a second restart. The second took the highest key of all records, which
a stray piece or an earlier run with a higher id raised. After such a run, releases also left the state's version unchanged.
The third took the latest sent record, which a late piece lowered.

**Cost.** Three words that were padding. While a restore is possible, the repeat of a frame whose record has been reused
can get `saved`.

**Tests.** `tests/cluster/clients/test_repeated_pieces.py`, and `RestoredKeyTest` in
`tests/unit/client/piece_integrity_test.cpp`.
