# The C and C++ example workers released frames whose result they could not store

**Found by:** An independent tester, a model.

**How it showed:** With their output on a full device, 10 of 10 frames were `reconstructed`, without a result or an
error.

**Cause:** Neither checked its write.

**Fix:** Both exit with 2 before the release.

**Cost:** None.

**Tests:** `test_example_releases_no_frame_whose_result_it_cannot_write`.
