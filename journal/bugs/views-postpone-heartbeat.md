# Views postponed a receiver's heartbeat

**Found by.** The lead developer, a model, while storing a sample of release 0.2.0.

**Symptom.** A healthy receiver whose view changed more than once a second, with nothing to report, became `silent`
after 3 s, and its backups were replaced.

**Cause.** Each view set the next report to one heartbeat period from then.

**Fix.** The period counts from the last report.

**Cost.** At most one report per second and receiver.

**Tests.** `ReceiverTest.ViewsDoNotPostponeTheHeartbeat`.
