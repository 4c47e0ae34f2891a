# The run after the exclusion of a cut sender drops complete frames

**Fixed since;** see [the run bounds](../run-bounds.md). Release 0.2.0 has it too after `--exclude`; it does not exclude such a sender automatically.

**Found by:** an independent tester, a model.

**How it showed:** One of four senders lost its paths to the receivers, but not to the schedulers, and was excluded, automatically or
by `tfb run restart --exclude`. The next run then dropped up to 1.2 s of frames, although all its nodes were healthy.

| Receivers | Rate | Drops of the next run, in three runs |
|---|---|---|
| 6 | 100 Hz | 86, 87 and 91 as `no_credit` |
| 100 | 50 Hz | 0, 33 and 35 as `no_bandwidth` |
| 200 | 200 Hz | 0, 8 and 239 as `no_bandwidth` |

The `no_bandwidth` drops name healthy senders.

**Cause, from the ledger and by reading:** The old run has 1.7 s of frames left that need the excluded sender. They are complete,
because it still reports its pieces. `FrameAssigner::assign_frames` keeps assigning and retrying them ahead of the next run's frames, so
they occupy the slots and the window until they expire.

**Fix:** Not attempted.

**Test:** `test_run_after_the_exclusion_of_a_cut_sender_drops_no_frame` is a strict expected failure. It passes if the sender is
isolated from the schedulers too.
