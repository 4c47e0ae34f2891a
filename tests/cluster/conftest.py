import tempfile
from functools import partial
from pathlib import Path

import pytest

# The fixtures import the harness later, because only then are its assertions rewritten.
pytest.register_assert_rewrite(
    *(path.stem for path in Path(__file__).with_name("harness").glob("*.py"))
)


@pytest.fixture
def run_scenario(tmp_path):
    """Runs a small cluster with the given events, and requires that every promise holds."""
    from cluster_harness import run_passing_scenario

    return partial(run_passing_scenario, tmp_path)


@pytest.fixture
def operator_cluster(tmp_path):
    """A running cluster whose nodes are all ready, before its first run."""
    from local_cluster import LocalCluster

    cluster = LocalCluster(tmp_path)
    try:
        cluster.start_cluster()
        yield cluster
    finally:
        cluster.stop_cluster()


@pytest.fixture
def unstarted_cluster(tmp_path, monkeypatch):
    """A cluster that the test starts, with its own state directory."""
    from local_cluster import LocalCluster

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = LocalCluster(tmp_path)
    yield cluster
    cluster.stop_cluster()


@pytest.fixture
def run_with_saved_frame(tmp_path, monkeypatch):
    """Starts a cluster from `template`, with `buffers` on tmpfs, and saves frame 0."""
    from frame_backups import BACKUP_CLUSTER_FILE, save_frame
    from local_cluster import LocalCluster

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    clusters = []

    def start_cluster(template=BACKUP_CLUSTER_FILE, save_first_frame=save_frame):
        clusters.append(LocalCluster(tmp_path, template))
        save_first_frame(clusters[-1])
        return clusters[-1]

    with tempfile.TemporaryDirectory(dir="/dev/shm") as buffer_directory:
        (tmp_path / "buffers").symlink_to(buffer_directory)
        yield start_cluster
        for cluster in clusters:
            cluster.stop_cluster()
