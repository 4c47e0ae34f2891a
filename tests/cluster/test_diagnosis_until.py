"""`tfb diagnose --until` for a time in an outage of the schedulers."""

import json
import subprocess
import time
from datetime import UTC, datetime

from cluster_harness import wait_until
from operator_cluster import PROGRAM, SCHEDULERS
from test_known_issues import check_known_issue, mark_known_issue


@mark_known_issue("the records that show an outage are later than its end")
def test_until_in_an_outage_reports_no_majority(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(6000)
    wait_until(lambda: cluster.select_records("frame_saved"))
    for name in SCHEDULERS:
        cluster.kill_node(name)
    time.sleep(3)  # Above the frame deadline, so that frames are dropped.
    until_time = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%f")[:-3] + "Z"
    for name in SCHEDULERS:
        cluster.start_node(name)
    cluster.wait_for_status(lambda status: status["has_majority"])
    wait_until(lambda: cluster.select_records("frames_dropped", reason="scheduler_unavailable"))

    command = [PROGRAM, "diagnose", "--json", "--until", until_time, "--timeout", "30"]
    result = subprocess.run(
        [*command, "--config", cluster.cluster_file], stdout=subprocess.PIPE, check=False
    )
    causes = [finding["cause"] for finding in json.loads(result.stdout)["findings"]]
    check_known_issue("no_majority" in causes, expected=True, defective=False)
