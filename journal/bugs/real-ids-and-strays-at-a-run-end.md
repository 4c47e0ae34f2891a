# Real ids and strays are confused at the end of a run

**Closed:** [the run bounds](../run-bounds.md) fixed the rows that are marked as new. No protocol can tell a single far frame from a stray, so [an inferred bound is marked](inferred-bounds-unmarked.md).
Tested by `NonAdjacentFramesAfterAJumpAreInTheRun` and `test_isolated_frame_is_delivered_and_reported_outside_the_run`. What follows is the earlier state.

Found by a sweep of 72,000 simulator seeds from 12,000,001. Each failure below was traced. All come from the histories that
[cannot be told apart](stray-sets-boundary.md), so neither the source nor these checks changed.

| Seeds | What happens | Expected failure |
|---|---|---|
| 12,011,233, 12,012,237, 12,047,244, 12,055,412 | A stop follows one saved frame after a jump, and ends below it | `test_run_ends_above_a_saved_frame_after_a_jump` |
| 12,024,114, 12,039,994, 12,046,213 | The same with a restart. The next run inherits the frame. | The same, for a stop |
| 12,011,353 | A restart follows the only frame of a run with an open start. The next run inherits it. | `test_start_settles_after_a_single_frame` |
| 12,008,635, 12,030,915 | A jump follows the first frame | `test_run_starts_at_a_saved_frame_before_a_jump` |
| 12,014,955, 12,070,313 | A drop beyond a boundary [is void](outcomes-in-two-runs.md). In the first, a stray piece is dropped in an outage, and the real frame with its id is saved in the next run: that readout gets both outcomes, one for each piece. | A unit test |
| 12,006,674 | **New:** three saved frames after a jump are not adjacent, so each counts as a stray. That holds for up to 15. | A unit test |
| 12,061,103 | **New:** the frame after the jump is still in transfer at the stop. It is dropped beyond the end as `missing_piece` without a sender, so it is not delivered. | A unit test |
| 12,052,134 | **New:** a saved stray lies less than 0.3 s of frames above the last frame, so it counts as real. `--last-frame-id` below it is refused, and the simulated operator repeats the request forever. | A unit test |

With the failed check removed for an experiment, the five seeds with an inherited frame and 12,014,955 passed every other check to
their end.

In 20,000 further seeds from 13,000,001, four fail, also with the checker from before
[its correction](checker-uses-next-runs-senders.md): 13,010,215 and 13,017,635 with a restart after a jump, and 13,009,133 and 13,017,633 with
void drops. In 13,009,133 the only remaining readout had published the ids, but its restarted sender had not reported them yet.

These changes were considered, and not built:

| Change | Why not |
|---|---|
| Take two frames within the usual gap for adjacent ones | Two such strays would then set a boundary far ahead, and an exclusion would never take effect. The present answer loses no saved frame. |
| Drop a frame beyond the end as `outside_run` | The frame is still not delivered, and `diagnose` would report `run_started_late` instead of `run_stopped`. |
| Let the simulated operator omit a refused `--last-frame-id` | The simulator would no longer notice a far stray that prevents a stop. |
