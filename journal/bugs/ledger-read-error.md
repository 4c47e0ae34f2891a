# Repair destroyed every record behind an unreadable sector

**Found by.** An independent tester, a model.

**Symptom.** With one sector returning EIO and no peer, the scrub cut the segment from 730,540 to 7,287 bytes, and
25,351 records were gone.

**Cause.** One `pread` read the rest of the file, and its failure was taken for the end of the file.

**Fix.** `read_file_content` reads on after an error, and says what it could not read. A segment with unreadable bytes
is never cut: it is renamed to a salvage file, from which the readable blocks are stored again. The file stays and is
read again while records are missing, so an error that passes costs nothing. The repair of readable damage uses such a
file too, because a crash after its cut had left the later blocks only in `.removed`.

**Rejected.** Zeros in place of the unreadable bytes, followed by the usual cut, would have destroyed the whole ledger
during a short outage of its storage.

**Cost.** A repair writes up to one segment once more. A file with a permanently bad sector stays until an operator
removes it.

**Tests.** `LedgerFaultTest.AnUnreadableSector*`, `RecordsReturnWithoutARestartWhenReadErrorsEnd`,
`ARepairThatEndsAfterItsCutLosesNoIntactBlock` and `AbandonedRecordsDoNotReturnFromAnUnreadableFile`.
