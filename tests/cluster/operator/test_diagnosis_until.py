"""`tfb diagnose --until` for a time in an outage of the schedulers."""

import json
import subprocess
import time
from datetime import UTC, datetime

from cluster_harness import wait_until
from local_cluster import PROGRAM, SCHEDULERS


def format_current_time():
    return datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"


def test_until_in_an_outage_reports_no_majority(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(6000)
    wait_until(lambda: cluster.select_records("frame_saved"))
    healthy_time = format_current_time()
    time.sleep(0.5)
    for name in SCHEDULERS:
        cluster.kill_node(name)
    time.sleep(3)  # Above the frame deadline, so that frames are dropped.
    until_time = format_current_time()
    for name in SCHEDULERS:
        cluster.start_node(name)
    cluster.wait_for_status(lambda status: status["has_majority"])
    wait_until(lambda: cluster.select_records("frames_dropped", reason="scheduler_unavailable"))

    command = [PROGRAM, "diagnose", "--json", "--until", until_time, "--timeout", "30"]
    result = subprocess.run(
        [*command, "--config", cluster.cluster_file], stdout=subprocess.PIPE, check=False
    )
    (finding,) = [
        item for item in json.loads(result.stdout)["findings"] if item["cause"] == "no_majority"
    ]
    duration = datetime.fromisoformat(until_time) - datetime.fromisoformat(finding["start_time"])
    assert finding["is_active"]
    assert duration.total_seconds() > 2.5
    earlier = cluster.run_json("diagnose", "--until", healthy_time, "--timeout", 30)
    assert "no_majority" not in [item["cause"] for item in earlier["findings"]]
