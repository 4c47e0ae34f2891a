# Early releases that could not be explained

**Found by:** The checker, in earlier scenario runs.

**How it showed:** Three runs reported that senders had released pieces before the frame had a backup or was
reconstructed. Their records were deleted.

**Cause:** Not confirmed for those runs. The checker compared the ledger's wall clock with the readouts' monotonic
clock, so a forward step of over 0.25 s flagged every later frame with a backup; a synthetic run with a step of 45 s
shows that. An independent tester, a model, paused a whole small cluster of 0.2.0 for 2 to 11 s around the start of
backups, and its own checker found no early release.

**Fix:** The checker bounds the time of `pieces_released` by the publication of the frame that the log saved before it,
which needs no wall clock. The wall clock still applies, less the steps that the launcher measured. A failing run keeps
its raw records, and `report.json` lists every violation.

**Cost:** A failing run needs 23 bytes of disk per piece.

**Tests:** `test_log_order_decides_an_early_release_after_a_clock_step`, `test_report_lists_every_violation`, and the
kept record in `tests/cluster/harness/test_launcher_lifecycle.py`.
