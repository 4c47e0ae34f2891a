"""Replicas that answer heartbeats, but cannot sync consensus.log."""

import contextlib
import subprocess
import time

from cluster_harness import wait_until
from local_cluster import RECEIVERS, SCHEDULERS

DETECTION_TIME_S = 3


@contextlib.contextmanager
def block_log_syncs(cluster, name):
    """Submits a command, and yields when a sync of the log of replica `name` is blocked."""
    trace_file = cluster.directory / f"{name}.trace"
    log_file = cluster.get_data_directory(name) / "consensus.log"
    tracer = cluster.start_program(
        *("strace", "-f", "-o", trace_file, "-p", cluster.nodes[name].pid, "-P", log_file),
        *("-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=600s"),
        stderr=subprocess.PIPE,
    )
    try:
        assert b"attached" in tracer.stderr.readline()
        options = ("--config", cluster.cluster_file, "--timeout", 30)
        cluster.start_program(cluster.get_program(), "drain", RECEIVERS[0], *options)
        wait_until(lambda: "fdatasync(" in trace_file.read_text())
        yield
    finally:
        tracer.kill()
        tracer.communicate()


def poll_statuses(cluster):
    """Yields statuses for 5 s after DETECTION_TIME_S, so that an election cannot hide a value."""
    time.sleep(DETECTION_TIME_S)
    deadline_s = time.monotonic() + 5
    while time.monotonic() < deadline_s:
        yield cluster.run_json("status", exit_status=None)


def test_only_replica_reports_no_majority_while_its_disk_is_blocked(unstarted_cluster):
    cluster, name = unstarted_cluster, SCHEDULERS[0]
    cluster.replace_in_cluster_file("scheduler-[0-2]", name)
    cluster.replace_in_cluster_file("[11-13]", "11")
    cluster.generate_keys()
    cluster.run_operator("bootstrap", "--name", name)
    cluster.start_node(name)
    cluster.start_node(RECEIVERS[0])
    cluster.wait_for_status(lambda status: status["receivers"]["ready"] == 1)

    with block_log_syncs(cluster, name):
        assert not any(status.get("has_majority") for status in poll_statuses(cluster))
    cluster.wait_for_status(lambda status: status["receivers"]["draining"] == 1)


def test_follower_with_a_blocked_disk_is_no_spare_replica(operator_cluster):
    cluster = operator_cluster
    name = cluster.list_followers()[0]
    with block_log_syncs(cluster, name):
        assert all(status.get("tolerated_failure_count") != 1 for status in poll_statuses(cluster))
        cluster.wait_for_status(lambda status: status["has_majority"])
        findings = cluster.run_json("diagnose", exit_status=None)["findings"]
        assert ("disk_blocked", [name]) in [(found["cause"], found["nodes"]) for found in findings]
    cluster.wait_for_status(lambda status: status["tolerated_failure_count"] == 1)
