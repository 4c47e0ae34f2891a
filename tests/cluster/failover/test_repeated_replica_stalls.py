"""All replicas stall three times, which together exceeds the frame deadline."""

import signal
import time

from local_cluster import SCHEDULERS


# KnownIssueBacklogIsNotAssignedInAShortGapBetweenReplicaStalls shows the drops, which are a race.
def test_run_finishes_after_repeated_stalls_of_all_replicas(operator_cluster):
    operator_cluster.start_run(400)
    operator_cluster.wait_for_status(lambda status: status["frames"]["saved"] > 0)
    for _ in range(3):
        for signal_number, duration_s in ((signal.SIGSTOP, 0.7), (signal.SIGCONT, 0.002)):
            for name in SCHEDULERS:
                operator_cluster.nodes[name].send_signal(signal_number)
            time.sleep(duration_s)

    # Only the frames of the stalls, which last 2.1 s at 100 Hz, can be dropped.
    assert operator_cluster.finish_run(400)["saved"] >= 400 - 210
