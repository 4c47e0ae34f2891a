# Far above the CPUs' capacity, few frames are saved (open)

**Found by.** Earlier audits and sweeps, by models.

**Symptom.** Such runs saved 7 to 28% of the frames, with repeated elections, late outcomes and drops that named
healthy senders.

**Cause.** Not confirmed. Statuses and heartbeats probably wait in the run queue; see
[long-wire-times.md](long-wire-times.md).

**Fix.** None. It was not attempted.

**Tests.** None.
