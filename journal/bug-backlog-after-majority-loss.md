# On slow hosts, the backlog of a majority loss expires (open)

**Found by.** Earlier audits and sweeps, by models.

**Symptom.** On 43 small machines, 2 of 14 audits passed. The others had avoidable drops and late outcomes.

**Cause.** Not confirmed. After the outage, the leader assigns several hundred frames within 0.5 s, which then take up
to 1.1 s.

**Fix.** None. It was not attempted, and was not reproduced on one machine.

**Tests.** None.
