# A late sender revived a lost run, whose frames then waited for deleted backups

**Symptom.** An independent tester, a model, found it. Two of three senders had lost their journals, so the holders delivered
and deleted the backups of a lost run. The third then restored it, and its frames waited for `holders` for ever. If another run
had ended meanwhile, the old one was also running again.

**Cause.** The [wait for the senders](lost-run-blocks-restoration.md) does not show that no journal is left.

**Fix.** The backups of a run that counted as lost are not restored from a journal. A holder that still has its file reports
it, and the log takes it back; otherwise the frame ends as `unknown`. A run that is restored after a later one has begun is
stopped at its last known frame.

**Cost.** None; the later run [stays the latest](late-journal-rewrites-continued-run.md).

**Test.** `restoration_plan_test.cpp`: `ARunThatIsRestoredAfterALaterOneIsStoppedAndAwaitsNoDeliveredBackup`.
