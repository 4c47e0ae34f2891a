"""All replicas stall three times, which together exceeds the frame deadline."""

import signal
import time

import pytest
from known_issues import KnownIssueError
from local_cluster import SCHEDULERS


@pytest.mark.xfail(raises=KnownIssueError, reason="a race: the backlog is not assigned in a gap")
def test_backlog_is_saved_between_repeated_stalls_of_all_replicas(operator_cluster):
    operator_cluster.start_run(400)
    operator_cluster.wait_for_status(lambda status: status["frames"]["saved"] > 0)
    for _ in range(3):
        for signal_number, duration_s in ((signal.SIGSTOP, 0.7), (signal.SIGCONT, 0.002)):
            for name in SCHEDULERS:
                operator_cluster.nodes[name].send_signal(signal_number)
            time.sleep(duration_s)

    if dropped_count := 400 - operator_cluster.finish_run(400)["saved"]:
        raise KnownIssueError(f"{dropped_count=}")
