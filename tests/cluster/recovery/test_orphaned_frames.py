"""A receiver has the only copy of a frame whose save a forced recovery has lost."""

import subprocess

import pytest
from cluster_harness import TIMEOUT_S
from decision_loss import (
    deliver_frame,
    force_recovery,
    restart_until_registered,
    save_frame,
    start_run_at_zero,
    start_without_new_receiver,
    stop_survivor,
    wait_for_nodes,
)
from local_cluster import RECEIVERS, SCHEDULERS, SENDERS

import tfb


@pytest.fixture
def cluster(unstarted_cluster):
    start_without_new_receiver(unstarted_cluster)
    return unstarted_cluster


def expect_drain_timeout(cluster, name):
    output = cluster.run_json("drain", name, "--wait", "--timeout", 2, exit_status=3)
    assert output["nodes"] == [name]


@pytest.mark.parametrize("action", ["drain", "drain_late_receiver", "terminate"])
def test_drain_waits_for_an_orphaned_frame(cluster, action):
    stop_survivor(cluster)
    start_run_at_zero(cluster)
    owner = save_frame(cluster)
    with tfb.FrameConsumer(cluster.get_data_directory(owner)) as consumer:
        consumer.acquire_frame(TIMEOUT_S).abandon_frame()  # The owner knows of the save.
    for name in RECEIVERS[:-1] + SENDERS:
        if name != owner or action == "drain_late_receiver":
            cluster.kill_node(name, wipes_disk=name != owner)
    force_recovery(cluster)
    if action == "drain_late_receiver":
        expect_drain_timeout(cluster, owner)
        cluster.start_node(owner)
    cluster.wait_for_status(lambda status: status["receivers"]["up"] == 1)
    if action == "terminate":
        cluster.nodes[owner].terminate()
        with pytest.raises(subprocess.TimeoutExpired):
            cluster.nodes[owner].wait(2)
    else:
        expect_drain_timeout(cluster, owner)
        cluster.restart_nodes(SCHEDULERS)
        cluster.run_operator("drain", owner, "--timeout", "30")  # After the election.
        expect_drain_timeout(cluster, owner)
    deliver_frame(cluster, owner)
    if action == "terminate":
        assert cluster.nodes[owner].wait(10) == 0
    cluster.run_operator("drain", owner, "--wait")


def test_drain_waits_for_a_receiver_whose_return_from_retirement_is_lost(cluster):
    owner = RECEIVERS[1]
    cluster.kill_node(owner)
    cluster.wait_for_status(lambda status: status["receivers"]["up"] == 2)
    cluster.run_operator("retire", owner, "--timeout", "30")
    stop_survivor(cluster)
    cluster.start_node(owner)
    wait_for_nodes(cluster)
    cluster.run_operator("drain", RECEIVERS[0], RECEIVERS[2])
    start_run_at_zero(cluster)
    assert save_frame(cluster) == owner
    with tfb.FrameConsumer(cluster.get_data_directory(owner)) as consumer:
        consumer.acquire_frame(TIMEOUT_S).abandon_frame()  # The owner knows of the save.
    for name in RECEIVERS[:-1] + SENDERS:
        cluster.kill_node(name, wipes_disk=name != owner)
    force_recovery(cluster)

    exit_status = cluster.run_command("drain", owner, "--wait", "--timeout", 5).returncode
    cluster.start_node(owner)
    deliver_frame(cluster, owner)
    assert exit_status == 3


def test_repeated_retirement_ends_the_wait_of_a_drain_after_a_recovery(cluster):
    name = RECEIVERS[1]
    cluster.kill_node(name)
    cluster.wait_for_status(lambda status: status["receivers"]["up"] == 2)
    cluster.run_operator("retire", name, "--timeout", "30")
    stop_survivor(cluster)
    force_recovery(cluster)

    assert cluster.run_command("drain", name, "--wait", "--timeout", 2).returncode == 3
    cluster.run_operator("retire", name, "--timeout", "30")
    cluster.run_operator("drain", name, "--wait")


def test_drain_of_a_dead_receiver_completes_without_lost_decisions(cluster):
    cluster.kill_node(RECEIVERS[0])
    cluster.restart_nodes(SCHEDULERS)
    cluster.run_operator("drain", RECEIVERS[0], "--wait")


def test_orphaned_frames_of_two_recoveries_are_delivered(cluster):
    owner = RECEIVERS[0]
    for name in RECEIVERS[1:-1]:
        cluster.kill_node(name)
        cluster.run_operator("retire", name, "--timeout", "30")
    with tfb.FrameConsumer(cluster.get_data_directory(owner)) as consumer:
        frames = []
        for run_id in (1, 2):
            # The first recovery loses the whole run, and the second only the frame.
            if run_id == 1:
                stop_survivor(cluster)
            start_run_at_zero(cluster)
            if run_id == 2:
                stop_survivor(cluster)
            save_frame(cluster, run_id=run_id)
            frames.append(consumer.acquire_frame(TIMEOUT_S))
            for name in [owner, *SENDERS]:
                cluster.kill_node(name, wipes_disk=name != owner)
            force_recovery(cluster)
            for name in SENDERS:
                cluster.start_node(name)
            if run_id == 2:
                cluster.run_operator(
                    "run", "stop", "--last-frame-id", "0", "--readout-ended", "--wait"
                )
            cluster.start_node(owner)
            cluster.wait_for_status(lambda status: status["receivers"]["up"] == 1)
        restart_until_registered(cluster, owner)
        for frame in frames:
            frame.abandon_frame()
    for _ in frames:
        deliver_frame(cluster, owner)
