import tempfile
from functools import partial

import pytest

pytest.register_assert_rewrite("cluster_harness", "job_cluster", "operator_cluster")


@pytest.fixture
def run_scenario(tmp_path):
    """Runs a small cluster with the given events, and requires that every promise holds."""
    from cluster_harness import run_passing_scenario

    return partial(run_passing_scenario, tmp_path)


@pytest.fixture
def operator_cluster(tmp_path):
    """A running cluster whose nodes are all ready, before its first run."""
    from operator_cluster import OperatorCluster

    cluster = OperatorCluster(tmp_path)
    try:
        cluster.start_cluster()
        yield cluster
    finally:
        cluster.stop_cluster()


@pytest.fixture
def job_cluster(tmp_path, monkeypatch):
    """Running schedulers and senders, whose receivers are batch jobs."""
    from job_cluster import JobCluster

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = JobCluster(tmp_path)
    try:
        cluster.start_cluster()
        yield cluster
    finally:
        cluster.stop_cluster()


@pytest.fixture
def run_with_saved_frame(tmp_path, monkeypatch):
    """Starts a cluster of the given type, with `buffers` on tmpfs, and saves frame 0."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    clusters = []

    def start_cluster(cluster_type):
        clusters.append(cluster_type(tmp_path))
        clusters[-1].save_frame()
        return clusters[-1]

    with tempfile.TemporaryDirectory(dir="/dev/shm") as buffer_directory:
        (tmp_path / "buffers").symlink_to(buffer_directory)
        yield start_cluster
        for cluster in clusters:
            for child in cluster.children:
                child.kill()
                child.wait()
