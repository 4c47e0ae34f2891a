# Sent pieces of a restored buffer were reported as duplicates

**Found.** An independent tester, a model, restored `pieces.buffer` alone from a copy with five queued
pieces, which had been saved and released since. Each got `duplicate_piece`.

**Cause.** The [test for a repeated piece](bug-repeated-piece-reported-saved.md) assumed that
`sender.state` is as old as the buffer.

**Fix.** The buffer records the version of the state file, in a word that was padding. If it is behind
at the start, a missing checksum proves nothing, and the piece gets its frame's outcome.

**Cost.** At the first start after a restore, a piece that was repeated while the sender was down gets
`saved`: nothing tells the two apart.

**Still open.** The restored pieces get `duplicate_piece` if `sender.state` is lost too (an expected
failure), or if the sender restarts again before it has registered.

**Tests.** `tests/cluster/test_repeated_pieces.py`, and
`OnlyABufferThatIsOlderThanTheStateCountsAsRestored` in `tests/unit/client/piece_integrity_test.cpp`.
