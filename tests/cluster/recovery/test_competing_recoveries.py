"""Two forced recoveries, of which only one has served."""

import signal

import pytest
from cluster_harness import wait_until
from known_issues import KnownIssueError
from local_cluster import RECEIVERS, SCHEDULERS


# See journal/bugs/clock-selects-abandoned-recovery.md.
@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="wall clocks order the recoveries")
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
    if abandoned not in exited_names and "a forced recovery continued from" in log_file.read_text():
        raise KnownIssueError(f"{exited_names=}")
    assert exited_names == [abandoned]
    cluster.wait_for_status(lambda status: status["receivers"]["draining"] == 1)
