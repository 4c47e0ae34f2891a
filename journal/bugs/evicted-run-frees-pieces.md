# A restarted sender freed the pieces of a forgotten run

**Found.** An independent tester, a model, filled the run catalog, continued a run with a low id,
and restarted a sender while its frames were pending. The sender released their pieces, and frames
were lost with a receiver.

**Cause.** The buffer had only the run id that the readout had stamped. Once the catalog had evicted
the series, nothing mapped it to the frame's run.

**Fix.** Before each transfer, the sender stores the frame's run id in the piece's record. No frame
is saved without a transfer, so no saved piece depends on the catalog. A piece whose bytes changed
is now reported under that id too; under the stamped one, it was not found.

**Rejected.** Keeping runs with unreleased frames in the catalog would let one waiting frame hold a
whole series, and would change how an old log replays.

**Cost.** Two stores for a piece that was stamped with another run of its series. The format is
unchanged.

**Tests.** `tests/unit/client/stored_run_id_test.cpp`, and
`tests/cluster/runs/test_run_catalog_eviction.py`.
