"""A stop gives up no frames on evidence that an election or a recovery has lost."""

import signal
import time
from contextlib import ExitStack

import pytest
from cluster_harness import wait_until
from frame_clients import open_producers, publish_empty_pieces
from local_cluster import SCHEDULERS, SENDERS


def stop_after_an_election_with_silent_senders(cluster):
    """Returns the result of the stop."""
    for name in SENDERS:
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    wait_until(
        lambda: (
            len(cluster.select_records("condition_observed", condition="silent", role="sender"))
            >= len(SENDERS)
        )
    )
    # For the leader, this is like the timeout of a cut path's connections.
    for name in SENDERS:
        cluster.kill_node(name)
    time.sleep(1)
    cluster.restart_nodes([cluster.get_status()["leader"]])
    cluster.wait_for_voters()
    start_time = time.monotonic()
    result = cluster.run_json("run", "stop", "--wait", "--timeout", 10)
    assert time.monotonic() - start_time >= 5
    return result


def test_stop_after_an_election_waits_for_senders_that_fell_silent(operator_cluster):
    operator_cluster.run_json("run", "start", "--first-frame-id", 0, "--wait")
    assert stop_after_an_election_with_silent_senders(operator_cluster)["nodes"] == SENDERS
    assert not operator_cluster.run_json("run", "report")["is_final"]


def test_stop_of_an_open_start_without_its_senders_is_provisional(operator_cluster):
    operator_cluster.run_json("run", "start", "--wait")
    stop_after_an_election_with_silent_senders(operator_cluster)
    assert not operator_cluster.run_json("run", "report")["is_final"]


@pytest.mark.parametrize("frame_count", [10, 0])
def test_planned_end_survives_a_pause_after_a_forced_recovery(operator_cluster, frame_count):
    cluster = operator_cluster
    cluster.run_json("run", "start", "--wait")
    with ExitStack() as stack:
        publish_empty_pieces(open_producers(stack, cluster), range(frame_count))
        cluster.wait_for_output(["run", "report"], lambda report: report["saved"] == frame_count)
    # In this order, no other replica is elected, so the forced one has the newest log.
    leader = cluster.get_status()["leader"]
    for name in sorted(SCHEDULERS, key=lambda name: name == leader):
        cluster.kill_node(name)
    cluster.remove_restart_records()
    for name in SENDERS:
        cluster.kill_node(name)
    cluster.run_json("replica", "recover", "--name", leader, "--force")
    for name in SCHEDULERS:
        cluster.start_node(name)
    cluster.wait_for_voters()
    for name in SENDERS:
        cluster.start_node(name)
    cluster.wait_for_status(lambda status: status["senders"]["up"] == len(SENDERS))
    result = cluster.run_command("run", "stop", "--last-frame-id", 19, "--wait", "--timeout", 5)
    assert result.returncode == 3, result.stdout + result.stderr
    with ExitStack() as stack:
        publish_empty_pieces(open_producers(stack, cluster), range(frame_count, 20))
        cluster.run_json("run", "stop", "--last-frame-id", 19, "--wait")
    assert cluster.run_json("run", "report")["saved"] == 20
