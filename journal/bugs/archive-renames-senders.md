# An archive renamed the senders of an old run

**Found by:** An independent tester, a model.

**How it showed:** With senders reordered at the upgrade, and a later archive up to a run of 0.1.0, that run's report
and drops named the wrong senders.

**Cause:** A run of 0.1.0 has no sender list of its own; its names come from registrations, which the archive removed.
`SenderHistory::translate_id` then used the next list, which belonged to another cluster file.

**Fix:** The archive leaves each node's latest registration and the latest list in `INDEX.names`, and copies that file
into the next archive. Where the file is absent, as on a replica with a new disk, only a list that directly follows the
record counts, and otherwise the name is `sender#N`. Offline reports now also name the receivers after an archive.

**Cost:** One new file in the ledger directory.

**Tests:** `ArchivedRunTest.ArchivedRegistrationsStillNameTheNodes` and `ASenderWhoseRegistrationIsGoneGetsNoOtherName`.
