# A killed `ledger archive` blocked its repeat

**Found by:** A fixer, a model, from an unverified lead.

**How it showed:** After a SIGKILL just after the rename of the copy, the repeat said that the output exists.

**Cause:** The copy of an unfinished command looked like any other ledger.

**Fix:** The copy has a file `INDEX.pending` until the command ends. A repeat with the same range compares every record with the
replica's, and continues. Accepting any equal archive was rejected: the manual promises to refuse a directory with a ledger.

**Cost and limits:** A repeat reads both ledgers once more.

**Tests:** `InterruptedArchiveTest`.
