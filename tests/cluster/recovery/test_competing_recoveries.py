"""Two forced recoveries, of which only one has served."""

import signal

import pytest
from cluster_harness import wait_until
from local_cluster import RECEIVERS, SCHEDULERS


def test_abandoned_recovery_with_a_later_time_ends_no_serving_replica(operator_cluster, tmp_path):
    cluster = operator_cluster
    abandoned, survivor, replacement = SCHEDULERS
    for name in SCHEDULERS:
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    for name in SCHEDULERS:
        cluster.kill_node(name, wipes_disk=name == replacement)
    # This order writes the same logs as the opposite one with a clock that is ahead on `abandoned`.
    for name in (survivor, abandoned):
        cluster.run_json("replica", "recover", "--force", "--name", name)
    log_file = tmp_path / "serving.log"
    with log_file.open("a") as log:
        for name in (survivor, replacement):
            cluster.start_node(name, stderr=log)
    cluster.run_json("drain", RECEIVERS[0], "--timeout", 30)

    cluster.start_node(abandoned)
    exited_names = wait_until(
        lambda: [name for name in SCHEDULERS if cluster.nodes[name].poll() is not None]
    )
    assert exited_names == [abandoned], log_file.read_text()
    cluster.wait_for_status(lambda status: status["receivers"]["draining"] == 1)


@pytest.mark.parametrize("is_paused", [False, True], ids=["killed", "paused"])
def test_returning_majority_of_an_earlier_recovery_ends_no_serving_replica(
    operator_cluster, is_paused
):
    cluster = operator_cluster
    serving, *returning = SCHEDULERS
    for name in SCHEDULERS:
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    for name in SCHEDULERS:
        cluster.kill_node(name, wipes_disk=name == returning[1])
    cluster.run_json("replica", "recover", "--force", "--name", returning[0])
    for name in returning:
        cluster.start_node(name)
    cluster.wait_for_status(
        lambda status: sum(replica["role"] == "follower" for replica in status["replicas"]) == 1
    )
    cluster.run_json("run", "start", "--run-id", 2, "--wait", "--timeout", 30)
    cluster.run_json("run", "stop", "--wait", "--timeout", 30)
    for name in returning:
        if is_paused:
            cluster.nodes[name].send_signal(signal.SIGSTOP)
        else:
            cluster.kill_node(name)
    cluster.run_json("replica", "recover", "--force", "--name", serving)
    cluster.start_node(serving)
    cluster.run_json("drain", RECEIVERS[0], "--timeout", 30)
    cluster.run_json("run", "start", "--run-id", 3, "--wait", "--timeout", 30)

    for name in returning:
        if is_paused:
            cluster.nodes[name].send_signal(signal.SIGCONT)
        else:
            cluster.start_node(name)
    wait_until(
        lambda: (
            cluster.nodes[serving].poll() is not None
            or all(cluster.nodes[name].poll() is not None for name in returning)
        )
    )
    assert cluster.nodes[serving].poll() is None
    cluster.wait_for_status(lambda status: status["receivers"]["draining"] == 1)
