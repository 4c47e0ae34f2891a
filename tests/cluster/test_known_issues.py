"""Open defects. Each test fails only with KnownIssueError, so a set-up error is a real failure."""

import sys
import time

import pytest
from cluster_harness import wait_until
from operator_cluster import RECEIVERS, SCHEDULERS, SENDERS
from test_sender_buffers import (
    consume_until_final,
    open_producer,
    publish_frames,
    publish_pieces,
    restart_nodes,
    start_run,
    wait_for_outcomes,
)

import tfb


class KnownIssueError(Exception):
    pass


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def check_known_issue(actual, *, expected, defective):
    """A result other than `expected` and `defective` is another defect, and fails the test."""
    if actual == defective:
        raise KnownIssueError(f"expected {expected}, got {actual}")
    assert actual == expected


@mark_known_issue("a producer notices the deletion of its buffer only every 0.1 s")
def test_piece_published_just_after_a_deletion_is_refused_or_saved(operator_cluster):
    cluster = operator_cluster
    other_producer = start_run(cluster)[1]
    # The producer's periodic check can fall between the deletion and the publication.
    for frame_id in range(1, 20, 2):
        with open_producer(cluster, SENDERS[0]) as producer:
            # A producer's first publication checks the file.
            publish_frames([producer, other_producer], [frame_id - 1])
            cluster.kill_node(SENDERS[0])
            (cluster.get_data_directory(SENDERS[0]) / "pieces.buffer").unlink()
            try:
                assert producer.publish_piece(1, frame_id, [])
                break
            except tfb.TfbError as error:
                if "deleted or replaced" not in str(error):
                    raise
            finally:
                cluster.start_node(SENDERS[0])
    else:
        return
    wait_until(open_producer(cluster, SENDERS[0]).is_sender_running)
    publish_pieces([other_producer], [frame_id])

    outcome = wait_for_outcomes(other_producer, 1)[frame_id]
    check_known_issue(outcome, expected="saved", defective="missing_piece")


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


@mark_known_issue("the interpreter runs a handler between the builtin next and the assignment")
def test_interruption_after_the_builtin_next_counts_as_no_delivery(operator_cluster):
    def raise_after_next(_frame, event, function):
        if event == "c_return" and function is next:
            raise InterruptedError

    operator_cluster.start_run(4, consumer_indexes=[1, 2, 3])
    frames = iter(tfb.FrameConsumer(operator_cluster.get_data_directory(RECEIVERS[0])))
    sys.setprofile(raise_after_next)  # The exception removes it.
    with pytest.raises(InterruptedError):
        next(frames)

    with next(frames) as frame:
        check_known_issue(frame.is_possible_redelivery, expected=False, defective=True)


@pytest.mark.xfail(raises=KnownIssueError, reason="a restarted replica has no time of a drop")
def test_status_shows_a_recent_drop_after_a_restart_of_all_schedulers(operator_cluster):
    producers = start_run(operator_cluster)
    start_time = time.monotonic()
    for producer in producers:
        producer.skip_frame(1, 0)
    operator_cluster.wait_for_status(lambda status: status["frames"]["dropped"] == 1)
    restart_nodes(operator_cluster, SCHEDULERS)

    status = operator_cluster.wait_for_status(lambda status: status["frames"]["dropped"] == 1)
    if time.monotonic() - start_time >= 2:
        pytest.skip("the restart took longer than a drop stays active")
    check_known_issue(len(status["active_drops"]), expected=1, defective=0)
