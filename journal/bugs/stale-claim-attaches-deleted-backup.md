# A repeated claim attached a backup that its holder had just deleted

**Found by:** seed 72001601 of the simulator's default profile: "receiver-5 deletes a backup of frame 1/1017 that the ledger lists".

**How it showed:** A receiver returned after its retirement, and claimed a backup in two reports. The leader attached it, discarded it as surplus,
and attached it again for the second report. The receiver had deleted the file, so the log counted a backup that did not exist.

**Cause:** A claim was accepted whatever view its report was based on.

**Fix:** The state has the position of each holder's latest discard of an attached backup, and the leader ignores the backup claims of reports from
before it. A holder with open claims reports at once after a deletion. Comparing with every discard could starve the claims of a busy holder.

**Test:** `ClaimArbiterTest.ReportFromBeforeTheDiscardOfAnAttachedBackupDoesNotAttachItAgain`.
