# A failover stopped building for good

Found by an independent tester, a model, in four ways. After one drop below an open start, or 36,000 stray ids
of one readout, the outcome history grew without bound. From the next election on, every frame was dropped.

**Cause.** The history merged only its oldest span, and gave up at the first hole; a hole below the start
never closes. The tracker then refused ids far from its settled end, which each election reset to the run's
first frame.

**Fix.** Merging skips holes. The tracker has no rule about the history any more, and a new leader restores
the position from the outcomes. Stray spans cannot merge, so the leader records at most 8,192 that are far
ahead; the sender expires further ones by itself.

Forgetting old stray drops was rejected: such an id could then get a second outcome.

**Cost.** Stray ids beyond that number have no ledger record. Strays that most senders publish are always
recorded, so they can still grow the history, but they no longer stop building.

**Tests.** `FullTablesTest` in `tests/unit/scheduler/state/full_tables_test.cpp`, and
`test_long_history_survives_a_failover_and_a_restart`.
