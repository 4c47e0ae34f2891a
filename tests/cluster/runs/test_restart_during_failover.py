"""`tfb run restart` while the leader is killed and every sender is healthy."""

import time
from concurrent.futures import ThreadPoolExecutor

FAILOVER_COUNT = 60
COMMAND_COUNT = 6


def test_restart_during_a_failover_names_no_healthy_sender(operator_cluster):
    cluster = operator_cluster
    cluster.run_operator("run", "start", "--wait", "--first-frame-id", "0")
    for index in range(FAILOVER_COUNT):
        leader = cluster.wait_for_status(
            lambda status: status["tolerated_failure_count"] == 1 and status["senders"]["up"] == 2
        )["leader"]
        time.sleep(0.3)  # Exceeds the sender timeout of the restarted follower.
        with ThreadPoolExecutor(COMMAND_COUNT) as pool:
            futures = [
                pool.submit(cluster.run_command, "run", "restart", "--run-id", 1)
                for _ in range(COMMAND_COUNT)
            ]
            time.sleep(index % 5 * 0.001)
            cluster.kill_node(leader)
        for result in (future.result() for future in futures):
            assert result.returncode == 0, result.stderr
        cluster.start_node(leader)
