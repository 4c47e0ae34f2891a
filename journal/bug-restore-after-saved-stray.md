# A saved stray id makes a restored buffer report duplicates (open)

**Found by:** An independent tester, a model.

**How it showed:** After a frame with a wrong, high id was saved, the queued pieces of a restored `pieces.buffer` got
`duplicate_piece`, although their frames were saved. Release 0.2.0 reports `saved`.

**Cause:** By reading: the highest sent id stands for the sender's position, both in the state's version and in the
[restored key](bug-restored-buffer-reports-duplicates.md).

**Fix:** Not attempted.

**Tests:** `KnownIssueRestoredKeyIsThatOfASavedStray` is an expected failure.
