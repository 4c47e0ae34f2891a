"""Damaged logs, full disks and buffers that are too small cost no frame but the unavoidable."""

import errno
from pathlib import Path

import pytest
from cluster_harness import wait_until
from local_cluster import PROGRAM, RECEIVERS

FRAME_COUNT = 400


def wait_for_redundancy(cluster):
    cluster.wait_for_voters()


def wait_for_saved_frames(cluster, count):
    return cluster.wait_for_status(lambda status: status["frames"]["saved"] >= count)


@pytest.mark.parametrize("damage", ["truncated", "overwritten"])
def test_replica_with_a_damaged_log_catches_up_and_votes(operator_cluster, damage):
    cluster = operator_cluster
    cluster.start_run(FRAME_COUNT)
    name = wait_for_saved_frames(cluster, 50)["leader"]
    cluster.kill_node(name)
    log_file = cluster.get_data_directory(name) / "consensus.log"
    content = log_file.read_bytes()
    offset = len(content.rstrip(b"\0")) - 2000
    tail = b"" if damage == "truncated" else b"\xff" * 100 + content[offset + 100 :]
    log_file.write_bytes(content[:offset] + tail)
    cluster.start_node(name)
    wait_for_redundancy(cluster)
    leader = cluster.get_status()["leader"]
    cluster.kill_node(cluster.list_followers()[0] if leader == name else leader)
    assert cluster.finish_run(FRAME_COUNT)["reconstructed"] == FRAME_COUNT


def test_replica_with_a_full_disk_costs_no_frame_and_completes_its_ledger_later(operator_cluster):
    cluster = operator_cluster
    name = cluster.list_followers()[0]
    directory = cluster.get_data_directory(name)
    cluster.kill_node(name)
    replica = cluster.start_program(
        *("unshare", "--map-root-user", "--mount", "sh", "-c"),
        *('mount -t tmpfs -o size=16m tmpfs "$0" && exec "$@"', directory),
        *(PROGRAM, "scheduler", "--config", cluster.cluster_file, "--name", name),
    )
    private_directory = Path(f"/proc/{replica.pid}/root{directory}")
    wait_until(lambda: not private_directory.samefile(directory))
    wait_until((private_directory / "consensus.log").exists)
    wait_for_redundancy(cluster)
    with pytest.raises(OSError, match=str(errno.ENOSPC)):
        (private_directory / "filler").write_bytes(bytes(17 * 2**20))
    cluster.start_run(FRAME_COUNT)
    assert cluster.finish_run(FRAME_COUNT)["reconstructed"] == FRAME_COUNT

    def count_stored_releases():
        return cluster.run_operator(
            "ledger", "export", "--data-directory", private_directory
        ).count('"frame_released"')

    assert count_stored_releases() < FRAME_COUNT
    expected = {"cause": "disk_full", "nodes": [name], "is_active": True}.items()
    cluster.wait_for_output(
        ["diagnose"], lambda report: any(expected <= f.items() for f in report["findings"])
    )
    (private_directory / "filler").unlink()
    assert not any(replica["is_disk_full"] for replica in cluster.get_status()["replicas"])
    wait_until(lambda: count_stored_releases() == FRAME_COUNT)


def test_oversized_frames_are_dropped_alone(operator_cluster):
    oversize = {"action": "set_luminosity", "at_s": 0.5, "duration_s": 0.1, "factor": 10}
    operator_cluster.start_run(100, oversize)
    report = operator_cluster.finish_run(100)
    assert (report["reconstructed"], report["dropped_by_reason"]["frame_too_large"]) == (90, 10)


def test_receiver_restarted_with_fewer_slots_gets_no_more_than_those(operator_cluster):
    cluster = operator_cluster
    content = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(content.replace("slot_count = 64", "slot_count = 2"))
    for name in RECEIVERS:
        cluster.kill_node(name)
        cluster.start_node(name)
    wait_until(lambda: len(cluster.select_records("receiver_registered", slot_count=2)) == 4)
    cluster.start_run(50, consumer_indexes=[])
    frames = cluster.wait_for_status(lambda status: status["frames"]["dropped"] == 42)["frames"]
    assert (frames["saved"], frames["dropped_by_reason"]["no_credit"]) == (8, 42)
    assert len(cluster.select_records("frame_assigned")) == 8
