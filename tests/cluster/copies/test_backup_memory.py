"""A holder returns the memory in which it has built its backups."""

import re
from functools import partial
from pathlib import Path

from cluster_harness import wait_until
from large_frames import FRAME_BYTES, LARGE_FRAME_CLUSTER_FILE, has_records, save_large_frames


def read_private_bytes(cluster, name):
    status = Path(f"/proc/{cluster.nodes[name].pid}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) * 1024


def test_holder_shrinks_after_it_has_written_its_backups(run_with_saved_frame):
    cluster = run_with_saved_frame(LARGE_FRAME_CLUSTER_FILE, save_large_frames)
    initial_bytes = read_private_bytes(cluster, "receiver-1")
    cluster.kill_node("receiver-0")
    cluster.run_operator("undrain", "receiver-1")
    wait_until(partial(has_records, cluster, "backup_saved", 3))
    wait_until(lambda: read_private_bytes(cluster, "receiver-1") < initial_bytes + FRAME_BYTES / 2)
