"""How the reports show the copies of a receiver that returns after a restore of all replicas."""

import shutil

import pytest
from cluster_harness import wait_until
from operator_cluster import RECEIVERS
from test_lost_decisions import NEW_RECEIVER, TIMEOUT_S
from test_restored_replicas import RestoredCluster

import tfb


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = RestoredCluster(tmp_path)
    try:
        cluster.start_without_new_receiver()
        cluster.wait_for_replicas()
        yield cluster
    finally:
        cluster.stop_cluster()


def copy_replicas(cluster):
    cluster.reboot_replicas(shutil.copytree)
    cluster.wait_for_replicas()
    cluster.wait_for_nodes()


def test_dropped_frame_keeps_its_outcome_and_is_listed_as_late(cluster):
    cluster.start_run_at_zero()
    copy_replicas(cluster)
    owner = cluster.save_frame()
    with tfb.FrameMonitor(cluster.get_data_directory(owner)) as monitor:
        assert monitor.sample_frame(TIMEOUT_S)
    for name in RECEIVERS[:-1]:
        cluster.kill_node(name)
    cluster.restore_replicas()
    cluster.run_operator("run", "stop", "--last-frame-id", "0", "--readout-ended", "--wait")
    report = cluster.run_json("run", "report")
    assert (report["total"], report["dropped"], report["late_frames"]) == (1, 1, [])

    cluster.start_node(owner)
    cluster.deliver_frame(owner)
    late_frames = [{"frame_id": 0, "state": "reconstructed"}]
    later_report = cluster.wait_for_output(
        ["run", "report"], lambda report: report["late_frames"] == late_frames
    )
    assert later_report == report | {"late_frames": late_frames}


def test_file_that_names_no_cluster_is_kept_and_counted(cluster):
    copy_replicas(cluster)
    cluster.start_run_at_zero()
    owner = cluster.save_frame()
    cluster.kill_node(owner, wipes_disk=True)
    holder = wait_until(lambda: cluster.select_records("backup_saved"))[0]["receiver"]
    for name in set(RECEIVERS) - {owner, NEW_RECEIVER}:
        cluster.kill_node(name)
        (cluster.get_data_directory(name) / "decisions.journal").unlink()
    (path,) = cluster.directory.glob(f"**/{holder}/backups/*.tfb")
    # Release 0.2.0 wrote no run_uid into the name.
    path = path.rename(path.with_stem(path.stem.rpartition("-")[0]))
    cluster.restore_replicas()

    cluster.start_node(holder)
    cluster.wait_for_status(lambda status: status["receivers"]["unlisted_backup_count"] == 1)
    assert path.exists()
    assert not cluster.select_records("frame_saved")
