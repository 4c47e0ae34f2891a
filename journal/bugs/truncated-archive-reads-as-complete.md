# A truncated archive gave wrong answers with status 0

- **Found by:** an independent tester, a model.
- **Symptom:** With the last segment truncated or absent, a final run was `stopping` with half of its frames. Without its names file, nodes
  were unnamed, without a warning. An empty `--output-directory` wrote to `./ledger`.
- **Cause:** The record count came from the files that existed.
- **Fix:** An archive stores its range. Lost records or names give status 5. The output directory must be outside the ledger. See [the
  design record](../archive-completeness.md).
- **Cost:** One empty file per archive.
- **Test:** `EveryTruncationOfAnArchiveIsMissingRecords` and the four tests after it.
