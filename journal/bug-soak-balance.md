# Receivers missed their share in a long soak (open)

**Found by.** Earlier audits and sweeps, by models.

**Symptom.** One hour on separate machines had 45 violations of P5, by 10 to 16%. The checker reported a deviation of
155,929% for a window that an outage nearly filled.

**Cause.** Probably revocations on a host that had lost CPU time, which forfeit turns.

**Fix.** None. [bug-stalling-receiver-share.md](bug-stalling-receiver-share.md) removes one such cause, but the soak
was not repeated.

**Tests.** None.
