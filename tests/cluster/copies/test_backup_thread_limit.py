"""A holder has the address space for its backups, but not for the stack of another thread."""

import resource
from pathlib import Path

import pytest
from cluster_harness import wait_until
from frame_clients import publish_frames, start_run
from local_cluster import RECEIVERS

FRAME_COUNT = 60
SPARE_BYTES = 1_000_000  # Above the size of all frames, and below a thread's stack size.


@pytest.fixture(autouse=True)
def set_environment(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))


def test_holder_survives_a_backup_whose_thread_cannot_start(operator_cluster):
    cluster = operator_cluster
    producers = start_run(cluster)
    cluster.run_operator("drain", *RECEIVERS[1:], "--force")
    publish_frames(producers, range(FRAME_COUNT))
    holder = cluster.nodes[RECEIVERS[1]]
    page_count = int(Path(f"/proc/{holder.pid}/statm").read_text().split()[0])
    limit_bytes = page_count * resource.getpagesize() + SPARE_BYTES
    resource.prlimit(holder.pid, resource.RLIMIT_AS, (limit_bytes, limit_bytes))
    cluster.kill_node(RECEIVERS[0])
    cluster.run_operator("undrain", RECEIVERS[1])

    def count_finished_backups():
        return sum(len(cluster.select_records(f"backup_{end}")) for end in ("saved", "discarded"))

    wait_until(lambda: holder.poll() is not None or count_finished_backups() >= FRAME_COUNT)
    assert holder.poll() is None
