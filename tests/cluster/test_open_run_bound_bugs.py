"""Real frames that the bounds of a run leave out, as expected failures."""

import time
from contextlib import ExitStack

import pytest
from cluster_harness import wait_until
from operator_cluster import SENDERS

import tfb


class RunBoundError(Exception):
    """The only failure that these tests expect."""


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=RunBoundError, reason=reason)


def require_bound(is_correct, run):
    if not is_correct:
        raise RunBoundError(run)


def wait_for_outcome(producer, frame_id, outcome):
    wait_until(
        lambda: (frame_id, outcome) in [(e.frame_id, e.outcome) for e in producer.poll_events()]
    )


def save_frames(producers, frame_ids):
    for frame_id in frame_ids:
        for producer in producers:
            producer.publish_piece(1, frame_id, [])
        wait_for_outcome(producers[0], frame_id, "saved")


@pytest.fixture
def producers(operator_cluster):
    """One for each sender, in a run with an open start."""
    operator_cluster.run_json("run", "start", "--wait")
    with ExitStack() as stack:
        directories = map(operator_cluster.get_data_directory, SENDERS)
        yield [stack.enter_context(tfb.PieceProducer(path)) for path in directories]


@mark_open_bug("a single first frame may be a stray one, so the start waits for a second")
def test_start_settles_after_a_single_frame(operator_cluster, producers):
    save_frames(producers, [5000])
    time.sleep(2.5)  # The start is due 1.7 s after the frame.
    run = operator_cluster.get_status()["run"]
    require_bound(run["first_frame_id"] == 5000, run)


@mark_open_bug("a first frame before a jump of over 1,024 ids is taken for a stray one")
def test_run_starts_at_a_saved_frame_before_a_jump(operator_cluster, producers):
    save_frames(producers, [77, 5000, 5001, 5002])
    run = operator_cluster.wait_for_status(lambda status: status["run"]["first_frame_id"])["run"]
    require_bound(run["first_frame_id"] == 77, run)


@mark_open_bug("a last frame after a jump of over 1,024 ids is taken for a stray one")
def test_run_ends_above_a_saved_frame_after_a_jump(operator_cluster, producers):
    save_frames(producers, [0, 1, 2, 5000])
    run = operator_cluster.run_json("run", "stop")["run"]
    require_bound(run["end_frame_id"] == 5001, run)


@mark_open_bug(
    "a stall of all readouts beyond the frame deadline looks like a pause of the detector"
)
def test_inclusion_begins_above_the_frames_of_a_stall(operator_cluster, producers):
    save_frames(producers, range(10))
    operator_cluster.run_json("run", "restart", "--exclude", SENDERS[1])
    time.sleep(2)  # The detector takes the frames 10 to 209, which the readout has not published.
    run = operator_cluster.run_json("run", "restart", "--include", SENDERS[1])["run"]
    require_bound(run["first_frame_id"] > 209, run)
