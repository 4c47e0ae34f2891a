"""How the reports show the copies of a receiver that returns after a restore of all replicas."""

import shutil

import pytest
from cluster_harness import TIMEOUT_S, wait_until
from decision_loss import (
    NEW_RECEIVER,
    deliver_frame,
    save_frame,
    start_run_at_zero,
    start_without_new_receiver,
    wait_for_nodes,
)
from local_cluster import RECEIVERS
from replica_copies import reboot_replicas, restore_replicas

import tfb


@pytest.fixture
def cluster(unstarted_cluster):
    cluster = unstarted_cluster
    start_without_new_receiver(cluster)
    cluster.wait_for_voters()
    return cluster


def create_replica_copies(cluster):
    reboot_replicas(cluster, shutil.copytree)
    cluster.wait_for_voters()
    wait_for_nodes(cluster)


def test_dropped_frame_keeps_its_outcome_and_is_listed_as_late(cluster):
    start_run_at_zero(cluster)
    create_replica_copies(cluster)
    owner = save_frame(cluster)
    with tfb.FrameMonitor(cluster.get_data_directory(owner)) as monitor:
        assert monitor.sample_frame(TIMEOUT_S)
    for name in RECEIVERS[:-1]:
        cluster.kill_node(name)
    restore_replicas(cluster)
    cluster.run_operator("run", "stop", "--last-frame-id", "0", "--readout-ended", "--wait")
    report = cluster.run_json("run", "report")
    assert (report["total"], report["dropped"], report["late_frames"]) == (1, 1, [])

    cluster.start_node(owner)
    deliver_frame(cluster, owner)
    late_frames = [{"frame_id": 0, "state": "reconstructed"}]
    later_report = cluster.wait_for_output(
        ["run", "report"], lambda report: report["late_frames"] == late_frames
    )
    assert later_report == report | {"late_frames": late_frames}


def test_file_that_names_no_cluster_is_kept_and_counted(cluster):
    create_replica_copies(cluster)
    start_run_at_zero(cluster)
    owner = save_frame(cluster)
    cluster.kill_node(owner, wipes_disk=True)
    holder = wait_until(lambda: cluster.select_records("backup_saved"))[0]["receiver"]
    for name in set(RECEIVERS) - {owner, NEW_RECEIVER}:
        cluster.kill_node(name)
        (cluster.get_data_directory(name) / "decisions.journal").unlink()
    (path,) = cluster.directory.glob(f"**/{holder}/backups/*.tfb")
    # Release 0.2.0 wrote no run_uid into the name.
    path = path.rename(path.with_stem(path.stem.rpartition("-")[0]))
    restore_replicas(cluster)

    cluster.start_node(holder)
    cluster.wait_for_status(lambda status: status["receivers"]["unlisted_backup_count"] == 1)
    assert path.exists()
    assert not cluster.select_records("frame_saved")
