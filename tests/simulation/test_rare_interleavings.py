"""The open bugs that only single seeds show. A change can move each to another seed."""

import pytest
from simulator_runs import BrokenPromiseError, run_seeds


def mark_rare_bug(reason):
    return pytest.mark.xfail(strict=False, raises=BrokenPromiseError, reason=reason)


@mark_rare_bug("a requeued frame reserves no extent, so new frames take the free ones")
def test_requeued_frame_gets_an_extent_in_an_overload():
    run_seeds("extents", 2012239, 1, ["liveness:"])


@mark_rare_bug("an attempt on the only receiver stalls until the frame's deadline")
def test_only_receiver_builds_every_assigned_frame():
    run_seeds("extents", 2012812, 1, ["P3:"])


@mark_rare_bug("requeued frames without a copy are found to be lost one at a time")
def test_requeued_frames_without_a_copy_are_released_promptly():
    run_seeds("severe", 43021159, 1, ["liveness:"])


@mark_rare_bug("a spare copy occupies the only slot to which its exhausted frame could move")
def test_exhausted_frame_moves_to_the_receiver_that_claims_a_copy():
    run_seeds("extents", 4010459, 1, ["liveness:"])


@mark_rare_bug("a return's cause can be records_lost or exhausted without that evidence")
@pytest.mark.parametrize("seed", [4011665, 4000019])
def test_returned_frame_has_the_cause_that_its_history_shows(seed):
    run_seeds("extents", seed, 1, ["P2:"])


@mark_rare_bug("a run's only receiver has recovered from a fault, and a frame is still dropped")
@pytest.mark.parametrize("seed", [73100188, 73200302])
def test_run_drops_no_frame_after_its_only_receiver_has_recovered(seed):
    run_seeds("runs", seed, 1, ["avoidable drop:", "P6:"])


@mark_rare_bug("after repeated forced recoveries, a piece without a conflict becomes a file")
@pytest.mark.parametrize(("profile", "seed"), [("recovery", 320816), ("recovery-extents", 1002410)])
def test_sender_quarantines_only_the_pieces_of_conflicting_frames(profile, seed):
    run_seeds(profile, seed, 1, ["which the log can list"])
