# A forced recovery forgot runs, continuations and open starts

**Found by.** An independent tester, a model.

**Symptom.** A lost `run restart` left a run that rejected every piece. A whole lost run was absent, and its id was
accepted again. A lost open start became a start at frame 0, with 1,000,000 drops of frames that never existed.

**Cause.** A journal's checkpoint had only the latest run, and no event shows that a start is open or has settled at its
announced id.

**Fix.** A checkpoint also has the catalog of runs and the last 32 runs, and takes outcomes from the latest runs first,
whatever their ids. The stream of decisions says with each entry whether the start is open. The restoration repeats each
series in order, and reserves the ids of runs that it knows nothing else of.

**Also found.** The new seeded test showed that a sender which was not registered, but had seen a lost position, was
never served again. It now asks for a snapshot.

**Cost.** One byte for each entry of the stream. Checkpoints have version 3; those of 0.2.0 are read. A continued run
that no sender saw gets the senders of the last run of its series.

**Tests.** `SeededForcedRecovery.*`, which runs the three state machines on the simulator's network, and checks the
final ledger against the clients; `DecisionJournal.ReadsASegmentOfRelease020Whole`.
