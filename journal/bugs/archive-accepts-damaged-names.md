# `ledger archive` accepted a damaged names file

**Found by:** an independent tester, a model.

**How it showed:** After one flipped bit in `INDEX.names`, the next archive succeeded, and had `receiver#0` instead of `recv-0`.

**Cause:** `read_archived_names` returns an empty list for a damaged file. That suits queries, but the command stored the list.

**Fix:** The command refuses a file that exists and cannot be decoded, before it changes anything. An absent file stays valid,
because a replica with a new disk has none.

**Cost:** The operator must replace the file or move it away, as the error says.

**Test:** `ArchiveTest.RefusesADamagedNamesFileUntilItIsRemoved`.
