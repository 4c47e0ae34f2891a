"""A cluster whose frames are large enough to show in a receiver's memory."""

from functools import partial

from cluster_harness import wait_until

import tfb

FRAME_BYTES = 24_000_000  # The allocator would keep blocks of up to 32 MiB.
LARGE_FRAME_CLUSTER_FILE = """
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


def has_records(cluster, record_type, count):
    return len(cluster.select_records(record_type)) == count


def save_large_frames(cluster):
    """Saves three frames on receiver-0."""
    cluster.run_operator("bootstrap", "--name", "scheduler-0")
    for name in ("scheduler-0", "sender-0", "receiver-0", "receiver-1"):
        cluster.start_node(name)
    cluster.run_operator("run", "start", "--first-frame-id", "0", "--wait")
    cluster.run_operator("drain", "receiver-1", "--force")
    with tfb.PieceProducer(cluster.directory / "buffers/sender-0") as producer:
        for frame_id in range(3):
            producer.publish_loan(1, frame_id, producer.loan_buffer(FRAME_BYTES))
            wait_until(partial(has_records, cluster, "frame_saved", frame_id + 1))
