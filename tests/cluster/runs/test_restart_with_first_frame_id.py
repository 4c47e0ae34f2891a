"""`tfb run restart --first-frame-id` on a running run."""

import pytest
from frame_clients import publish_frames, start_run
from local_cluster import PROGRAM, SCHEDULERS

FIRST_FRAME_ID = 5000


@pytest.mark.parametrize("is_already_excluded", [False, True])
def test_successful_restart_has_the_requested_first_frame_id(operator_cluster, is_already_excluded):
    selection = ["--exclude-senders", "sender-1"] if is_already_excluded else []
    operator_cluster.run_operator("run", "start", "--wait", "--first-frame-id", "0", *selection)
    command = ("run", "restart", "--exclude", "sender-1", "--first-frame-id", FIRST_FRAME_ID)
    result = operator_cluster.run_command(*command)
    first_frame_id = operator_cluster.get_status()["run"]["first_frame_id"]
    assert (result.returncode, first_frame_id) in [(0, FIRST_FRAME_ID), (1, 0)], result.stdout
    assert operator_cluster.run_command(*command).returncode == result.returncode


@pytest.mark.parametrize("is_drained", [False, True])
def test_restart_leaves_a_running_run(operator_cluster, is_drained):
    operator_cluster.run_operator("run", "start", "--wait", "--first-frame-id", "0")
    if is_drained:
        operator_cluster.run_operator("drain", "receiver-*", "--force")
    result = operator_cluster.run_command(
        "run", "restart", "--run-id", 2, "--first-frame-id", FIRST_FRAME_ID, "--timeout", 10
    )
    assert operator_cluster.get_status()["run"]["state"] == "running", result.stderr
    assert result.returncode == int(is_drained), result.stderr


def begin_pending_restart(cluster):
    """Run 2 stays pending until the returned producers have published frame 9 of run 1."""
    producers = start_run(cluster)
    cluster.run_json("run", "stop", "--last-frame-id", 9)
    options = ("--run-id", 2, "--first-frame-id", FIRST_FRAME_ID, "--config", cluster.cluster_file)
    restart = cluster.start_program(PROGRAM, "run", "restart", *options)
    cluster.wait_for_status(lambda status: status["pending_run_id"] == 2)
    return producers, restart


def test_pending_run_starts_without_its_client_and_its_leader(operator_cluster):
    producers, restart = begin_pending_restart(operator_cluster)
    restart.kill()
    operator_cluster.restart_nodes(SCHEDULERS)
    publish_frames(producers, range(10))
    run = operator_cluster.wait_for_status(lambda status: status["run"]["run_id"] == 2)["run"]
    assert (run["state"], run["first_frame_id"]) == ("running", FIRST_FRAME_ID)


def test_stop_cancels_a_pending_run(operator_cluster):
    _producers, restart = begin_pending_restart(operator_cluster)
    assert "pending" in operator_cluster.run_json("run", "start", exit_status=1)["error"]
    operator_cluster.run_json("run", "stop", "--wait")
    assert restart.wait(timeout=90) == 1
    status = operator_cluster.get_status()
    assert (status["run"]["run_id"], status["pending_run_id"]) == (1, None)
