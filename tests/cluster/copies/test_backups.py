"""The backups of one saved frame, while its owner, their holders and its senders fail."""

import json
import shutil
import signal
import subprocess
from functools import partial

import pytest
from cluster_harness import wait_until
from manual_cluster import ManualCluster

import tfb

TIMEOUT_S = 60
PAYLOADS = [bytes(range(251)) * 2000, b"", b"detector data"]
RECEIVERS = [f"receiver-{index}" for index in range(5)]
CLUSTER_FILE = """
cluster_id = "backup-test"

[[scheduler_group]]
names = "scheduler-0"
addresses = "{prefix}.1"
data_directory = "data/{{name}}"

[[sender_group]]
names = "sender-[0-2]"
addresses = "{prefix}.[2-4]"
data_directory = "buffers/{{name}}"
buffer_bytes = 2_000_000

[[receiver_group]]
names = "receiver-[0-4]"
data_directory = "buffers/{{name}}"
slot_bytes = 600_000
slot_count = 2
capacity_hz = 1000
"""


class BackupCluster(ManualCluster):
    def __init__(self, directory):
        super().__init__(directory, CLUSTER_FILE)
        self.owner = None

    def destroy_node(self, name):
        self.kill_node(name)
        shutil.rmtree(self.directory / "buffers" / name)
        shutil.rmtree(self.get_backup_directory(name), ignore_errors=True)

    def get_backup_directory(self, name):
        return self.directory / "state/tfb/backup-test" / name / "backups"

    def list_files(self, name="*"):
        return list(self.directory.glob(f"state/tfb/backup-test/{name}/backups/*"))

    def save_frame(self):
        self.run_operator("bootstrap", "--name", "scheduler-0")
        for name in ("scheduler-0", "sender-0", "sender-1", "sender-2", *RECEIVERS):
            self.start_node(name)
        self.run_operator("run", "start", "--first-frame-id", "0", "--wait")
        for index, payload in enumerate(PAYLOADS):
            with tfb.PieceProducer(self.directory / f"buffers/sender-{index}") as producer:
                loan = producer.loan_buffer(len(payload))
                loan.payload[:] = memoryview(payload)
                producer.publish_loan(1, 0, loan)
        self.owner = wait_until(lambda: self.select_records("frame_saved"))[0]["receiver"]

    def get_wait(self):
        (frame,) = json.loads(
            self.run_operator("frames", "--waiting", "--json", "--timeout", "30")
        )["frames"]
        return frame

    def count_held_pieces(self):
        senders = json.loads(self.run_operator("status", "--nodes", "--json", "--timeout", "30"))[
            "sender_nodes"
        ]
        return sum(sender["held_piece_count"] for sender in senders if sender["is_up"])

    def wait_for_backups(self, excluded_holders=()):
        """Returns the two holders, once the senders have released the frame."""

        def find_holders():
            holders = self.get_wait()["backups"]
            return len(holders) == 2 and not set(holders) & set(excluded_holders) and holders

        wait_until(lambda: self.count_held_pieces() == 0)
        return wait_until(find_holders)

    def reconstruct_frame(self):
        """Returns whether the delivery was marked as a possible redelivery."""
        wait_until(lambda: self.get_wait()["waits_for"] == "worker")
        with (
            tfb.FrameConsumer(self.directory / "buffers" / self.get_wait()["owner"]) as consumer,
            consumer.acquire_frame(TIMEOUT_S) as frame,
        ):
            assert [bytes(frame.pieces[index]) for index in range(3)] == PAYLOADS
            is_possible_redelivery = frame.is_possible_redelivery
        wait_until(lambda: self.select_records("frame_released", result="reconstructed"))
        wait_until(lambda: not self.list_files())
        return is_possible_redelivery


@pytest.fixture
def cluster(run_with_saved_frame):
    """No worker runs."""
    return run_with_saved_frame(BackupCluster)


def test_frame_survives_its_owner_a_sender_and_both_first_holders(cluster):
    cluster.destroy_node(cluster.owner)
    first_holders = cluster.wait_for_backups()
    assert f"1 wait for owner {cluster.owner} (1 with a backup)" in cluster.run_operator("status")
    cluster.destroy_node("sender-0")
    cluster.start_node("sender-0")
    for holder in first_holders:
        cluster.destroy_node(holder)
        cluster.wait_for_backups([holder])
    assert cluster.select_records("frame_assigned", is_saved=True) == []
    cluster.run_operator("retire", cluster.owner)
    assert cluster.reconstruct_frame()


def create_cluster_with_id(cluster_id, directory):
    cluster = BackupCluster(directory)
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace("backup-test", cluster_id))
    return cluster


@pytest.mark.parametrize("cluster_id", ["c" * 300, "cluster/" * 525], ids=["name", "path"])
def test_cluster_id_that_is_too_long_for_a_file_name_gets_backups(run_with_saved_frame, cluster_id):
    cluster = run_with_saved_frame(partial(create_cluster_with_id, cluster_id))
    cluster.destroy_node(cluster.owner)
    cluster.wait_for_backups()
    cluster.run_operator("retire", cluster.owner)
    assert cluster.reconstruct_frame()


@pytest.mark.parametrize("prefix", ["{}", "../.."], ids=["absolute", "parent"])
def test_cluster_id_that_is_a_path_stays_in_the_directory(run_with_saved_frame, tmp_path, prefix):
    cluster_id = prefix.format(tmp_path) + "/outside"
    cluster = run_with_saved_frame(partial(create_cluster_with_id, cluster_id))
    cluster.destroy_node(cluster.owner)
    cluster.wait_for_backups()
    file_counts = [len(list(tmp_path.glob(f"{name}/**/*.tfb"))) for name in ("state", "outside")]
    assert file_counts == [2, 0]


def test_backups_under_the_path_that_a_cluster_id_spells_stay_usable(
    run_with_saved_frame, tmp_path
):
    """Release 0.3.0 wrote them there. The directory appears after its receivers have started."""
    cluster = run_with_saved_frame(partial(create_cluster_with_id, f"{tmp_path}/outside"))
    cluster.destroy_node(cluster.owner)
    holders = cluster.wait_for_backups()
    for holder in holders:
        cluster.kill_node(holder)
    (directory,) = (tmp_path / "state/tfb").iterdir()
    directory.rename(tmp_path / "unmounted")
    for holder in holders:
        cluster.start_node(holder)
    wait_until(lambda: len(cluster.select_records("receiver_registered")) == len(RECEIVERS) + 2)
    (tmp_path / "unmounted").rename(tmp_path / "outside")
    cluster.run_operator("retire", cluster.owner)
    assert cluster.reconstruct_frame()
    wait_until(lambda: not list(tmp_path.glob("outside/**/*.tfb")))


def test_owner_that_resumes_makes_the_only_delivery(cluster):
    cluster.nodes[cluster.owner].send_signal(signal.SIGSTOP)
    cluster.wait_for_backups()
    with pytest.raises(subprocess.CalledProcessError):
        cluster.run_operator("abandon", "--run-id", "1")
    cluster.nodes[cluster.owner].send_signal(signal.SIGCONT)
    assert not cluster.reconstruct_frame()


def test_empty_owner_fetches_from_a_restarted_holder_whose_peer_has_a_corrupt_file(cluster):
    cluster.destroy_node(cluster.owner)
    intact_holder, corrupt_holder = cluster.wait_for_backups()
    (path,) = cluster.list_files(corrupt_holder)
    path.write_bytes(path.read_bytes().replace(b"detector data", b"defector data"))
    cluster.kill_node(intact_holder)
    cluster.start_node(intact_holder)
    cluster.start_node(cluster.owner)
    assert cluster.reconstruct_frame()
    assert cluster.select_records("backup_discarded", receiver=corrupt_holder, cause="file_lost")


def test_held_frame_is_copied_from_its_owner_and_leaves_a_drained_holder(cluster):
    with (
        tfb.FrameConsumer(cluster.directory / "buffers" / cluster.owner) as consumer,
        consumer.acquire_frame(TIMEOUT_S),
    ):
        cluster.destroy_node("sender-2")
        drained_holder, _ = cluster.wait_for_backups()
        cluster.run_operator("drain", drained_holder, "--wait")
        holders = cluster.get_wait()["backups"]
        assert len(holders) == 2
        assert drained_holder not in holders
        cluster.list_files(holders[0])[0].unlink()
        wait_until(lambda: cluster.select_records("backup_discarded", cause="file_lost"))
        for holder in cluster.wait_for_backups():
            assert PAYLOADS[0] in cluster.list_files(holder)[0].read_bytes()
    wait_until(lambda: not cluster.list_files())


def test_senders_keep_the_frame_until_a_backup_can_be_written(cluster):
    for directory in map(cluster.get_backup_directory, RECEIVERS):
        directory.parent.mkdir(parents=True, exist_ok=True)
        directory.write_text("a file where the directory belongs")
    cluster.kill_node(cluster.owner)
    wait_until(lambda: len(cluster.select_records("backup_discarded", cause="write_failed")) > 2)
    assert cluster.count_held_pieces() == len(PAYLOADS)
    holder = max(set(RECEIVERS) - {cluster.owner})
    cluster.get_backup_directory(holder).unlink()
    wait_until(lambda: cluster.get_wait()["are_pieces_released"])
    assert cluster.get_wait()["backups"] == [holder]


def test_frame_that_needs_a_dead_sender_is_listed_until_it_is_abandoned(cluster):
    cluster.destroy_node(cluster.owner)
    cluster.destroy_node("sender-2")
    cluster.start_node(cluster.owner)
    wait_until(lambda: cluster.get_wait()["waits_for"] == "senders")
    cluster.run_operator("run", "restart", "--exclude", "sender-2")
    frames = cluster.get_status()["frames"]
    assert frames["pending"] == 1
    assert frames["waiting"][0]["nodes"] == ["sender-2"]
    cluster.run_operator("abandon", "--run-id", "1")
    wait_until(lambda: cluster.select_records("frame_released", result="lost"))
    assert cluster.get_status()["frames"]["pending"] == 0
    cluster.run_operator("abandon", "--run-id", "1")


def test_frame_is_delivered_whole_after_one_of_its_senders_is_removed(cluster):
    cluster.destroy_node(cluster.owner)
    cluster.wait_for_backups()
    cluster.run_operator("run", "stop", "--wait")
    for name in cluster.nodes:
        cluster.kill_node(name)
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace("[0-2]", "[0-1]").replace("[2-4]", "[2-3]"))
    for name in set(cluster.nodes) - {"sender-2"}:
        cluster.start_node(name)
    assert cluster.reconstruct_frame()


def test_backups_outlive_a_forced_recovery_that_loses_their_decisions(cluster):
    directory, old_copy = cluster.directory / "data/scheduler-0", cluster.directory / "old"
    cluster.kill_node("scheduler-0")
    shutil.copytree(directory, old_copy)
    cluster.start_node("scheduler-0")
    cluster.destroy_node(cluster.owner)
    holders = cluster.wait_for_backups()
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
    assert cluster.reconstruct_frame()
