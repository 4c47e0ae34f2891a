"""A stop without the senders counts the frames that were published before it."""

import time

import pytest
from frame_clients import open_producer, publish_frames, publish_pieces
from local_cluster import SCHEDULERS, SENDERS


@pytest.mark.parametrize("saved_count", [10, 0])
def test_provisional_end_omits_the_frames_after_the_stop(operator_cluster, saved_count):
    cluster = operator_cluster
    cluster.run_json("run", "start", "--wait", "--timeout", 60)
    producers = [open_producer(cluster, name) for name in SENDERS]
    if saved_count:
        publish_frames(producers, range(5000, 5000 + saved_count))
        cluster.wait_for_status(lambda status: status["run"]["first_frame_id"] == 5000)
    for name in SENDERS:
        cluster.kill_node(name)
    cluster.wait_for_status(lambda status: status["senders"]["up"] == 0)
    publish_pieces(producers, range(5000 + saved_count, 5020))
    cluster.run_json("run", "stop", "--timeout", 12)
    cluster.wait_for_status(lambda status: status["run"]["state"] == "stopped")
    time.sleep(2)  # The senders know the stop's time only to within a batch's delivery delay.
    publish_pieces(producers, range(5020, 5030))
    for name in SENDERS:
        cluster.start_node(name)

    report = cluster.wait_for_output(["run", "report"], lambda run: not run["is_end_provisional"])
    assert (report["first_frame_id"], report["end_frame_id"]) == (5000, 5020)
    assert (report["saved"], report["dropped"]) == (saved_count, 20 - saved_count)


def test_frames_are_unknown_if_every_replica_has_lost_the_time_of_the_stop(operator_cluster):
    cluster = operator_cluster
    cluster.run_json("run", "start", "--wait", "--timeout", 60, "--first-frame-id", 0)
    producers = [open_producer(cluster, name) for name in SENDERS]
    publish_frames(producers, range(10))
    for name in SENDERS:
        cluster.kill_node(name)
    cluster.wait_for_status(lambda status: status["senders"]["up"] == 0)
    cluster.run_json("run", "stop", "--timeout", 12)
    cluster.wait_for_status(lambda status: status["run"]["state"] == "stopped")
    for name in SCHEDULERS:
        cluster.kill_node(name)
    publish_pieces(producers, range(10, 30))
    for name in SCHEDULERS + SENDERS:
        cluster.start_node(name)
    cluster.wait_for_status(lambda status: status["has_majority"])

    report = cluster.wait_for_output(["run", "report"], lambda run: not run["is_end_provisional"])
    assert (report["saved"], report["dropped"], report["unknown"]) == (10, 0, 20)
    assert "may have followed its stop" in cluster.run_command("events").stdout
    assert "decisions_lost" not in cluster.run_command("diagnose", "--json").stdout
