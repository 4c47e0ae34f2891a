"""Prometheus finds the jobs through the API."""

import urllib.request

from api_process import ApiProcess
from cluster_harness import TIMEOUT_S, wait_until
from isolated_host import run_on_isolated_host
from local_cluster import CLUSTER_FILE, SCHEDULERS, LocalCluster

JOB_GROUP = """
[[receiver_group]]
job_names = "receiver-job-*"
job_count = 1
metrics_port = 9300
data_directory = "data/{{name}}"
slot_bytes = 4096
capacity_hz = 100
"""


@run_on_isolated_host
def test_targets_have_a_job_until_it_leaves(tmp_path):
    cluster = LocalCluster(tmp_path, CLUSTER_FILE + JOB_GROUP)
    cluster.start_cluster()
    api = ApiProcess(cluster, ["viewer", "operator"])
    cluster.start_node("receiver-job-7")
    (entry,) = wait_until(lambda: api.operator.run_query("targets"))
    assert entry["labels"]["node"] == "receiver-job-7"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{entry['targets'][0]}/metrics", timeout=TIMEOUT_S) as response:
        assert b'node="receiver-job-7"' in response.read()
    assert "has no jobs" in cluster.run_command("config", "targets").stderr
    cluster.stop_node("receiver-job-7")
    wait_until(lambda: api.operator.run_query("targets") == [])
    for name in SCHEDULERS:
        cluster.kill_node(name)
    expected = [{"targets": [], "labels": {"__meta_tfb_jobs": "outdated"}}]
    wait_until(lambda: api.operator.run_query("targets") == expected)
