"""A forced recovery while every node that knows a saved frame is absent."""

import pytest
from cluster_harness import TIMEOUT_S, wait_until
from decision_loss import (
    NEW_RECEIVER,
    deliver_frame,
    force_recovery,
    save_frame,
    start_run_at_zero,
    start_without_new_receiver,
    stop_survivor,
    wait_for_result,
)
from local_cluster import RECEIVERS, SENDERS

import tfb


@pytest.fixture
def cluster(unstarted_cluster):
    start_without_new_receiver(unstarted_cluster)
    return unstarted_cluster


@pytest.mark.parametrize("is_run_lost", [False, True])
def test_backup_of_a_holder_that_missed_the_recovery_is_delivered(cluster, is_run_lost):
    if is_run_lost:
        stop_survivor(cluster)
    start_run_at_zero(cluster)
    if not is_run_lost:
        stop_survivor(cluster)
    owner = save_frame(cluster)
    cluster.kill_node(owner, wipes_disk=True)
    wait_until(lambda: cluster.select_records("pieces_released"))
    holders = [name for name in RECEIVERS if name not in (owner, NEW_RECEIVER)]
    holder = cluster.select_records("backup_saved")[0]["receiver"]
    for name in holders:
        cluster.kill_node(name)
        if is_run_lost:
            (cluster.get_data_directory(name) / "decisions.journal").unlink()
    for name in SENDERS:
        cluster.kill_node(name, wipes_disk=True)
    force_recovery(cluster)
    for name in SENDERS:
        cluster.start_node(name)
    if not is_run_lost:
        cluster.run_operator("run", "stop", "--last-frame-id", "0", "--readout-ended", "--wait")
    pattern = f"**/{holder}/backups/*.tfb"
    assert list(cluster.directory.glob(pattern))
    count = len(cluster.select_records("receiver_registered"))
    cluster.start_node(holder)
    wait_until(lambda: len(cluster.select_records("receiver_registered")) > count)
    deliver_frame(cluster, holder)
    wait_until(lambda: not list(cluster.directory.glob(pattern)))
    start_run_at_zero(cluster)
    assert cluster.get_status()["run"]["run_id"] == 2


def test_backup_of_a_restarted_holder_whose_name_is_lost_counts(cluster):
    start_run_at_zero(cluster)
    stop_survivor(cluster)
    save_frame(cluster)
    for name in RECEIVERS[:-1]:
        cluster.kill_node(name)
    cluster.start_node(NEW_RECEIVER)
    wait_until(lambda: cluster.select_records("pieces_released"))
    cluster.kill_node(NEW_RECEIVER)
    (cluster.get_data_directory(NEW_RECEIVER) / "decisions.journal").unlink()
    force_recovery(cluster)
    cluster.start_node(NEW_RECEIVER)
    wait_until(lambda: cluster.select_records("backup_saved", receiver=NEW_RECEIVER))


@pytest.mark.parametrize("next_start", [None, "open", "fixed"])
def test_late_receiver_delivers_no_frame_as_that_of_another_run(cluster, next_start):
    stop_survivor(cluster)
    start_run_at_zero(cluster)
    owner = save_frame(cluster)
    with tfb.FrameConsumer(cluster.get_data_directory(owner)) as consumer:
        consumer.acquire_frame(TIMEOUT_S).abandon_frame()  # The owner knows of the save.
    for name in RECEIVERS[:-1] + SENDERS:
        cluster.kill_node(name, wipes_disk=name != owner)
    force_recovery(cluster)
    for name in [*SENDERS, NEW_RECEIVER]:
        cluster.start_node(name)
    if next_start is not None:
        options = ["--first-frame-id", "0"] if next_start == "fixed" else []
        cluster.run_operator("run", "start", "--allow-unready-receivers", "--wait", *options)
        assert cluster.get_status()["run"]["run_id"] == 1
    cluster.start_node(owner)
    if next_start is not None:  # Its run_uid differs from the frame's.
        wait_until(lambda: list(cluster.directory.glob(f"**/{owner}/quarantine/run-1-frame-0.tfb")))
        assert not cluster.select_records("frame_saved")
        with tfb.FrameConsumer(cluster.get_data_directory(owner)) as consumer:
            assert consumer.acquire_frame(0) is None
    else:
        deliver_frame(cluster, owner)


def test_holder_deletes_the_backup_of_a_frame_released_before_a_recovery(cluster):
    start_run_at_zero(cluster)
    owner = save_frame(cluster)
    cluster.kill_node(owner)
    holder = wait_until(lambda: cluster.select_records("backup_saved"))[0]["receiver"]
    cluster.kill_node(holder)
    cluster.start_node(owner)
    deliver_frame(cluster, owner)
    assert wait_for_result(cluster) == "reconstructed"
    stop_survivor(cluster)
    force_recovery(cluster)
    (path,) = cluster.directory.glob(f"**/{holder}/backups/*.tfb")
    cluster.start_node(holder)
    wait_until(lambda: not path.exists())
    assert len(cluster.select_records("frame_released")) == 1
