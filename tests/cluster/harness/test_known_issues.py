"""Open defects. Each test fails only with KnownIssueError, so a set-up error is a real failure."""

import time

import pytest
from cluster_harness import wait_until
from test_sender_buffers import (
    consume_until_final,
    publish_frames,
    start_run,
    wait_for_outcomes,
)


class KnownIssueError(Exception):
    pass


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def check_known_issue(actual, *, expected, defective):
    """A result other than `expected` and `defective` is another defect, and fails the test."""
    if actual == defective:
        raise KnownIssueError(f"expected {expected}, got {actual}")
    assert actual == expected


def test_piece_of_another_run_is_counted_before_a_planned_end(operator_cluster):
    cluster = operator_cluster
    producers = start_run(cluster)
    cluster.run_json("run", "stop", "--last-frame-id", 19)
    wait_until(lambda: producers[0].get_run().end_frame_id == 20)
    publish_frames(producers, range(10))
    time.sleep(3)  # Discards within one frame deadline of a run's start are never counted.
    assert producers[0].publish_piece(1000, 10, [])
    assert wait_for_outcomes(producers[0], 1) == {10: "outside_run"}
    publish_frames(producers, range(10, 20))
    assert consume_until_final(cluster) == list(range(20))

    piece_count = cluster.run_json("run", "report")["discarded_pieces"]["outside_run"]
    assert piece_count == 1
