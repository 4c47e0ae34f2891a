"""The backups of one saved frame, while its owner, their holders and its senders fail."""

import shutil
import signal
import subprocess
from functools import partial

import pytest
from cluster_harness import TIMEOUT_S, wait_until
from frame_backups import (
    BACKUP_CLUSTER_FILE,
    PAYLOADS,
    RECEIVERS,
    count_held_pieces,
    destroy_node,
    get_backup_directory,
    get_waiting_frame,
    list_backup_files,
    reconstruct_frame,
    wait_for_backups,
)

import tfb


@pytest.fixture
def cluster(run_with_saved_frame):
    """No worker runs."""
    return run_with_saved_frame()


def test_frame_survives_its_owner_a_sender_and_both_first_holders(cluster):
    destroy_node(cluster, cluster.owner)
    first_holders = wait_for_backups(cluster)
    assert f"1 wait for owner {cluster.owner} (1 with a backup)" in cluster.run_operator("status")
    destroy_node(cluster, "sender-0")
    cluster.start_node("sender-0")
    for holder in first_holders:
        destroy_node(cluster, holder)
        wait_for_backups(cluster, [holder])
    assert cluster.select_records("frame_assigned", is_saved=True) == []
    cluster.run_operator("retire", cluster.owner)
    assert reconstruct_frame(cluster)


def test_holder_returns_with_a_replaced_backup_that_is_the_last_copy(cluster):
    destroy_node(cluster, cluster.owner)
    returning_holder, _ = wait_for_backups(cluster)
    cluster.kill_node(returning_holder)
    for holder in wait_for_backups(cluster, [returning_holder]):
        destroy_node(cluster, holder)
    cluster.run_operator("retire", cluster.owner)
    cluster.start_node(returning_holder)
    assert reconstruct_frame(cluster)


def make_cluster_file(cluster_id):
    return BACKUP_CLUSTER_FILE.replace("backup-test", cluster_id)


@pytest.mark.parametrize("cluster_id", ["c" * 300, "cluster/" * 525], ids=["name", "path"])
def test_cluster_id_that_is_too_long_for_a_file_name_gets_backups(run_with_saved_frame, cluster_id):
    cluster = run_with_saved_frame(make_cluster_file(cluster_id))
    destroy_node(cluster, cluster.owner)
    wait_for_backups(cluster)
    cluster.run_operator("retire", cluster.owner)
    assert reconstruct_frame(cluster)


@pytest.mark.parametrize("prefix", ["{}", "../.."], ids=["absolute", "parent"])
def test_cluster_id_that_is_a_path_stays_in_the_directory(run_with_saved_frame, tmp_path, prefix):
    cluster_id = prefix.format(tmp_path) + "/outside"
    cluster = run_with_saved_frame(make_cluster_file(cluster_id))
    destroy_node(cluster, cluster.owner)
    wait_for_backups(cluster)
    file_counts = [len(list(tmp_path.glob(f"{name}/**/*.tfb"))) for name in ("state", "outside")]
    assert file_counts == [2, 0]


def test_backups_under_the_path_that_a_cluster_id_spells_stay_usable(
    run_with_saved_frame, tmp_path
):
    """Release 0.3.0 wrote them there. The directory appears after its receivers have started."""
    cluster = run_with_saved_frame(make_cluster_file(f"{tmp_path}/outside"))
    destroy_node(cluster, cluster.owner)
    holders = wait_for_backups(cluster)
    for holder in holders:
        cluster.kill_node(holder)
    (directory,) = (tmp_path / "state/tfb").iterdir()
    directory.rename(tmp_path / "unmounted")
    for holder in holders:
        cluster.start_node(holder)
    wait_until(lambda: len(cluster.select_records("receiver_registered")) == len(RECEIVERS) + 2)
    (tmp_path / "unmounted").rename(tmp_path / "outside")
    cluster.run_operator("retire", cluster.owner)
    assert reconstruct_frame(cluster)
    wait_until(lambda: not list(tmp_path.glob("outside/**/*.tfb")))


def test_owner_that_resumes_makes_the_only_delivery(cluster):
    cluster.nodes[cluster.owner].send_signal(signal.SIGSTOP)
    wait_for_backups(cluster)
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_operator("abandon", "--run-id", "1")
    cluster.nodes[cluster.owner].send_signal(signal.SIGCONT)
    assert not reconstruct_frame(cluster)


def test_empty_owner_fetches_from_a_restarted_holder_whose_peer_has_a_corrupt_file(cluster):
    destroy_node(cluster, cluster.owner)
    intact_holder, corrupt_holder = wait_for_backups(cluster)
    (path,) = list_backup_files(cluster, corrupt_holder)
    path.write_bytes(path.read_bytes().replace(b"detector data", b"defector data"))
    cluster.kill_node(intact_holder)
    cluster.start_node(intact_holder)
    cluster.start_node(cluster.owner)
    assert reconstruct_frame(cluster)
    assert cluster.select_records("backup_discarded", receiver=corrupt_holder, cause="file_lost")


def test_held_frame_is_copied_from_its_owner_and_leaves_a_drained_holder(cluster):
    with (
        tfb.FrameConsumer(cluster.directory / "buffers" / cluster.owner) as consumer,
        consumer.acquire_frame(TIMEOUT_S),
    ):
        destroy_node(cluster, "sender-2")
        drained_holder, _ = wait_for_backups(cluster)
        cluster.run_operator("drain", drained_holder, "--wait")
        holders = get_waiting_frame(cluster)["backups"]
        assert len(holders) == 2
        assert drained_holder not in holders
        list_backup_files(cluster, holders[0])[0].unlink()
        wait_until(lambda: cluster.select_records("backup_discarded", cause="file_lost"))
        for holder in wait_for_backups(cluster):
            assert PAYLOADS[0] in list_backup_files(cluster, holder)[0].read_bytes()
    wait_until(lambda: not list_backup_files(cluster))


def test_senders_keep_the_frame_until_a_backup_can_be_written(cluster):
    for directory in map(partial(get_backup_directory, cluster), RECEIVERS):
        directory.parent.mkdir(parents=True, exist_ok=True)
        directory.write_text("a file where the directory belongs")
    cluster.kill_node(cluster.owner)
    wait_until(lambda: len(cluster.select_records("backup_discarded", cause="write_failed")) > 2)
    assert count_held_pieces(cluster) == len(PAYLOADS)
    holder = max(set(RECEIVERS) - {cluster.owner})
    get_backup_directory(cluster, holder).unlink()
    wait_until(lambda: get_waiting_frame(cluster)["are_pieces_released"])
    assert get_waiting_frame(cluster)["backups"] == [holder]


def test_frame_that_needs_a_dead_sender_is_listed_until_it_is_abandoned(cluster):
    destroy_node(cluster, cluster.owner)
    destroy_node(cluster, "sender-2")
    cluster.start_node(cluster.owner)
    wait_until(lambda: get_waiting_frame(cluster)["waits_for"] == "senders")
    cluster.run_operator("run", "restart", "--exclude", "sender-2")
    frames = cluster.get_status()["frames"]
    assert frames["pending"] == 1
    assert frames["waiting"][0]["nodes"] == ["sender-2"]
    cluster.run_operator("abandon", "--run-id", "1")
    wait_until(lambda: cluster.select_records("frame_released", result="lost"))
    assert cluster.get_status()["frames"]["pending"] == 0
    cluster.run_operator("abandon", "--run-id", "1")


def test_frame_is_delivered_whole_after_one_of_its_senders_is_removed(cluster):
    destroy_node(cluster, cluster.owner)
    wait_for_backups(cluster)
    cluster.run_operator("run", "stop", "--wait")
    for name in cluster.nodes:
        cluster.kill_node(name)
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace("[0-2]", "[0-1]").replace("[2-4]", "[2-3]"))
    for name in set(cluster.nodes) - {"sender-2"}:
        cluster.start_node(name)
    assert reconstruct_frame(cluster)


def test_backups_outlive_a_forced_recovery_that_loses_their_decisions(cluster):
    directory, old_copy = cluster.directory / "data/scheduler-0", cluster.directory / "old"
    cluster.kill_node("scheduler-0")
    shutil.copytree(directory, old_copy)
    cluster.start_node("scheduler-0")
    destroy_node(cluster, cluster.owner)
    holders = wait_for_backups(cluster)
    cluster.kill_node("scheduler-0")
    cluster.kill_node(holders[0])
    shutil.rmtree(directory)
    old_copy.rename(directory)
    cluster.run_operator("replica", "recover", "--name", "scheduler-0", "--force")
    cluster.start_node("scheduler-0")
    cluster.start_node(holders[0])
    wait_until(cluster.has_majority)
    for holder in holders:
        wait_until(
            partial(cluster.select_records, "backup_assigned", receiver=holder, source=holder)
        )
    cluster.run_operator("retire", cluster.owner)
    assert reconstruct_frame(cluster)
