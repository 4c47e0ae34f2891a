# The HTML report showed restored frames as unknown

**Found by:** An independent tester, a model.

**How it showed:** After a forced recovery, the page had 40 reconstructed and 60 unknown frames, and `tfb run report` 100 and 0.

**Cause:** The page ignored the `result` of `frame_records_lost`. It also counted such records beyond the run's end, and not for the run that inherits them.

**Fix:** They count like releases, within the run's bounds.

**Test:** `test_restored_frames_count_with_their_results`.
