# `tfb diagnose` omitted the faults before a step back of the leader's clock

**Found by:** An independent tester, a model.

**How it showed:** After a step of -60 s, the diagnosis had no finding, although `tfb events` listed the fault.

**Cause:** A regression of [ages on the leader's clock](ages-use-operator-clock.md). The period ended at the later of the present and the last
record's time, and each new record had the earlier clock.

**Fix:** Without `--until`, the diagnosis also reads the records with later times, unless a record from before the period follows them. So a wrong
future time leaves the diagnosis after one period. A drop counts as ongoing only near the present, in either direction.

**Test:** `DiagnosisHasTheDropsBeforeAndAfterAClockStepBack`, `DiagnosisOmitsAFutureTimeFromBeforeItsPeriod`.
