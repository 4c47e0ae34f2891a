"""A holder returns the memory in which it has built its backups."""

import re
from functools import partial
from pathlib import Path

from cluster_harness import wait_until
from manual_cluster import ManualCluster

import tfb

FRAME_BYTES = 24_000_000  # The allocator would keep blocks of up to 32 MiB.
CLUSTER_FILE = """
cluster_id = "backup-memory-test"

[[scheduler_group]]
names = "scheduler-0"
addresses = "{prefix}.1"
data_directory = "data/{{name}}"

[[sender_group]]
names = "sender-0"
addresses = "{prefix}.2"
data_directory = "buffers/{{name}}"
buffer_bytes = 100_000_000

[[receiver_group]]
names = "receiver-[0-1]"
data_directory = "buffers/{{name}}"
slot_bytes = 24_000_000
slot_count = 3
capacity_hz = 1
"""


class LargeFrameCluster(ManualCluster):
    def __init__(self, directory):
        super().__init__(directory, CLUSTER_FILE)

    def has_records(self, record_type, count):
        return len(self.select_records(record_type)) == count

    def save_frame(self):
        """Saves three frames on receiver-0."""
        self.run_operator("bootstrap", "--name", "scheduler-0")
        for name in ("scheduler-0", "sender-0", "receiver-0", "receiver-1"):
            self.start_node(name)
        self.run_operator("run", "start", "--first-frame-id", "0", "--wait")
        self.run_operator("drain", "receiver-1", "--force")
        with tfb.PieceProducer(self.directory / "buffers/sender-0") as producer:
            for frame_id in range(3):
                producer.publish_loan(1, frame_id, producer.loan_buffer(FRAME_BYTES))
                wait_until(partial(self.has_records, "frame_saved", frame_id + 1))

    def read_private_bytes(self, name):
        status = Path(f"/proc/{self.nodes[name].pid}/status").read_text()
        return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) * 1024


def test_holder_shrinks_after_it_has_written_its_backups(run_with_saved_frame):
    cluster = run_with_saved_frame(LargeFrameCluster)
    initial_bytes = cluster.read_private_bytes("receiver-1")
    cluster.kill_node("receiver-0")
    cluster.run_operator("undrain", "receiver-1")
    wait_until(partial(cluster.has_records, "backup_saved", 3))
    wait_until(lambda: cluster.read_private_bytes("receiver-1") < initial_bytes + FRAME_BYTES / 2)
