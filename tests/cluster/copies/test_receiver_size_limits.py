"""A frame exceeds a receiver's slots, or the memory that it has for a backup."""

import resource
from pathlib import Path

from cluster_harness import wait_until
from frame_clients import start_run, wait_for_outcomes
from large_frames import FRAME_BYTES, LARGE_FRAME_CLUSTER_FILE, save_large_frames


# See journal/bugs/backup-allocation-ends-receiver.md.
def test_holder_survives_a_backup_that_it_cannot_allocate(run_with_saved_frame):
    cluster = run_with_saved_frame(LARGE_FRAME_CLUSTER_FILE, save_large_frames)
    holder = cluster.nodes["receiver-1"]
    page_count = int(Path(f"/proc/{holder.pid}/statm").read_text().split()[0])
    limit_bytes = page_count * resource.getpagesize() + FRAME_BYTES * 9 // 10
    resource.prlimit(holder.pid, resource.RLIMIT_AS, (limit_bytes, limit_bytes))
    cluster.kill_node("receiver-0")
    cluster.run_operator("undrain", "receiver-1")
    wait_until(
        lambda: cluster.select_records("backup_discarded") or cluster.select_records("backup_saved")
    )
    assert holder.poll() is None


# See journal/bugs/retired-slot-hides-large-frame.md.
def test_frame_that_fits_only_retired_receivers_is_too_large(operator_cluster):
    cluster = operator_cluster
    names = ["receiver-0", "receiver-1"]
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace("slot_bytes = 4096", "slot_bytes = 16384", 1))
    cluster.restart_nodes(names)
    wait_until(lambda: len(cluster.select_records("receiver_registered")) == 6)
    for name in names:
        cluster.kill_node(name)
    wait_until(lambda: cluster.run_command("retire", *names).returncode == 0)
    producers = start_run(cluster)
    for producer in producers:
        assert producer.publish_loan(1, 0, producer.loan_buffer(4096))
    outcome = wait_for_outcomes(producers[0], 1)[0]
    assert outcome == "frame_too_large"
