# A repeated piece was reported as saved at the upgrade

**Found by:** An independent tester, a model.

**How it showed:** A readout repeated ten released frame ids with other bytes between the stop of a 0.2.0 sender and the
start of the new one. Each got `saved`.

**Cause:** A buffer of 0.2.0 has no state version, and its 0 was taken for [a
restore](bug-restored-buffer-reports-duplicates.md).

**Fix:** A buffer that no sender of this release has opened does not count as restored.

**Cost:** The sent pieces of a restored copy from 0.2.0 can get `duplicate_piece`.

**Tests:** `BufferWithoutAStateVersionDoesNotCountAsRestored` in `tests/unit/client/piece_integrity_test.cpp`.
