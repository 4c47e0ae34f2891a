"""The restoration that follows a forced recovery."""

import shutil
import signal
import time

import pytest
from cluster_harness import wait_until
from operator_cluster import RECEIVERS, SCHEDULERS, SENDERS
from test_lost_decisions import NEW_RECEIVER, SURVIVOR, TIMEOUT_S
from test_restored_replicas import RestoredCluster
from test_sender_buffers import wait_for_outcomes

import tfb


class RecoveryCluster(RestoredCluster):
    def copy_replicas(self, label):
        self.wait_for_replicas()
        self.reboot_replicas(lambda directory, copy: shutil.copytree(directory, copy / label))
        self.wait_for_replicas()
        self.wait_for_nodes()

    def install_copies(self, label):
        for name in SCHEDULERS:
            self.kill_node(name, wipes_disk=True)
            shutil.copytree(self.directory / f"{name}.copy" / label, self.get_data_directory(name))

    def save_journaled_frame(self, frame_id=0):
        """Returns the owner once its journal and every sender's have the save."""
        owner = self.save_frame(frame_id)
        for name in self.senders:
            with tfb.PieceProducer(self.get_data_directory(name)) as producer:
                assert wait_for_outcomes(producer, 1) == {frame_id: "saved"}
        with tfb.FrameMonitor(self.get_data_directory(owner)) as monitor:
            assert monitor.sample_frame(TIMEOUT_S)
        return owner

    def read_next_frame(self):
        """Returns the payloads by piece id of the next frame that any receiver offers."""

        def try_acquire_frame():
            for name in sorted(set(RECEIVERS) & set(self.nodes)):
                with tfb.FrameConsumer(self.get_data_directory(name)) as consumer:
                    if frame := consumer.acquire_frame(0.2):
                        with frame:
                            return {
                                key: bytes(piece).decode() for key, piece in frame.pieces.items()
                            }
            return None

        return wait_until(try_acquire_frame)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = RecoveryCluster(tmp_path)
    try:
        cluster.start_without_new_receiver()
        yield cluster
    finally:
        cluster.stop_cluster()


def test_frame_released_while_the_senders_were_down_is_not_restored_as_lost(cluster):
    cluster.start_run_at_zero()
    cluster.stop_survivor()
    owner = cluster.save_journaled_frame()
    for name in SENDERS:
        cluster.kill_node(name)
    cluster.deliver_frame(owner)
    assert cluster.wait_for_result() == "reconstructed"
    for name in SENDERS:
        cluster.restart_node(name)
        with tfb.PieceProducer(cluster.get_data_directory(name)) as producer:
            wait_until(lambda: any(event.is_release for event in producer.poll_events()))
    cluster.force_recovery()

    report = cluster.run_json("run", "report")
    assert (report["total"], report["reconstructed"]) == (1, 1)


def test_frame_of_a_receiver_that_returned_from_retirement_is_restored(cluster):
    cluster.start_run_at_zero()
    for name in RECEIVERS[:-1]:
        cluster.kill_node(name)
    cluster.run_operator("retire", RECEIVERS[1], "--timeout", "30")
    cluster.stop_survivor()
    cluster.start_node(RECEIVERS[1])
    cluster.wait_for_status(lambda status: status["receiver_nodes"][1]["is_ready"])
    assert cluster.save_journaled_frame() == RECEIVERS[1]
    cluster.kill_node(RECEIVERS[1], wipes_disk=True)
    cluster.force_recovery()

    report = cluster.wait_for_output(["run", "report"], lambda report: report["total"] == 1)
    assert (report["pending"], report["unknown"]) == (1, 0)


@pytest.mark.parametrize("restart_count", [1, 2])
def test_restored_run_keeps_its_sender_ids_after_a_later_sender_restart(cluster, restart_count):
    cluster.copy_replicas("before")
    cluster.senders = SENDERS[::-1]
    cluster.change_senders(cluster.senders)
    cluster.start_run_at_zero()
    owner = cluster.save_journaled_frame()
    cluster.run_operator("run", "stop", "--last-frame-id", "0", "--wait")
    for _ in range(restart_count):  # The second one replaces the journal segment with the run.
        for name in SENDERS:
            cluster.restart_node(name)
        cluster.wait_for_nodes()
    cluster.install_copies("before")
    cluster.kill_node(owner, wipes_disk=True)
    cluster.start_node(owner)
    cluster.force_recovery()

    assert cluster.read_next_frame() == dict(enumerate(cluster.senders))
    names = cluster.run_json("run", "report")["senders"]
    assert names == cluster.senders


def test_restored_run_keeps_its_senders_if_one_was_down_at_its_start(cluster):
    def start_sender(name):
        """Returns once the sender has written a checkpoint."""
        path = cluster.get_data_directory(name) / "decisions.journal"
        content = path.read_bytes()
        cluster.start_node(name)
        wait_until(lambda: path.read_bytes() != content)

    cluster.copy_replicas("before")
    cluster.senders = SENDERS[::-1]
    cluster.change_senders(cluster.senders)
    included, excluded = cluster.senders
    cluster.kill_node(excluded)
    options = ["--first-frame-id", "0", "--allow-unready-receivers", "--wait"]
    cluster.run_operator("run", "start", "--exclude-senders", excluded, *options)
    cluster.run_operator("run", "stop", "--wait")
    # The leader reads the journal whose latest checkpoint has the lowest position.
    start_sender(excluded)
    cluster.kill_node(included)
    start_sender(included)
    time.sleep(0.5)  # Both senders must reach the last position, which no interface shows.
    cluster.install_copies("before")
    cluster.force_recovery()

    names = cluster.run_json("run", "report")["senders"]
    assert names == [included]


def test_restored_run_keeps_its_senders_if_the_list_has_changed_twice(cluster):
    cluster.copy_replicas("before")
    included, excluded = SENDERS[::-1]
    cluster.change_senders([included, excluded])
    options = ["--first-frame-id", "0", "--allow-unready-receivers", "--wait"]
    cluster.run_operator("run", "start", "--exclude-senders", excluded, *options)
    cluster.run_operator("run", "stop", "--wait")
    cluster.change_senders(SENDERS)
    cluster.install_copies("before")
    cluster.force_recovery()

    names = cluster.run_json("run", "report")["senders"]
    assert names == [included]


def test_receivers_are_up_after_a_second_recovery_from_a_newer_copy(cluster):
    cluster.copy_replicas("older")
    for name in RECEIVERS[:-1]:
        cluster.restart_node(name)
    cluster.start_run_at_zero()
    cluster.copy_replicas("newer")
    for label in ("older", "newer"):
        cluster.wait_for_nodes()
        cluster.install_copies(label)
        cluster.force_recovery()
    time.sleep(4)  # A receiver counts as down 3 s after an election.

    assert cluster.get_status()["receivers"]["ready"] == 3


def test_frame_of_an_earlier_lost_run_on_a_running_receiver_enters_no_restored_run(cluster):
    cluster.copy_replicas("before")
    cluster.start_run_at_zero()
    owner = cluster.save_journaled_frame(frame_id=1)
    cluster.install_copies("before")
    for name in SENDERS + RECEIVERS[:-1]:
        cluster.kill_node(name, wipes_disk=name != owner)
    for name in set(SENDERS + RECEIVERS) - {owner, NEW_RECEIVER}:
        cluster.start_node(name)
    cluster.force_recovery()
    cluster.start_run_at_zero()
    cluster.save_journaled_frame()
    cluster.install_copies("before")
    cluster.start_node(owner)
    cluster.force_recovery()

    saves = wait_until(lambda: cluster.select_records("frame_saved"))
    assert {save["frame_id"] for save in saves} == {0}


def test_senders_quarantine_the_last_copy_of_a_frame_whose_run_id_is_reused(cluster):
    cluster.copy_replicas("before")
    cluster.start_run_at_zero()
    cluster.copy_replicas("first_run")
    cluster.install_copies("before")
    for name in SENDERS + RECEIVERS[:-1]:
        cluster.kill_node(name, wipes_disk=True)
    for name in [*SENDERS, RECEIVERS[0]]:  # One receiver, so the frame gets no backup.
        cluster.start_node(name)
    cluster.force_recovery()
    cluster.start_run_at_zero()
    cluster.kill_node(cluster.save_journaled_frame(), wipes_disk=True)
    cluster.install_copies("first_run")
    cluster.kill_node(SENDERS[0])
    for name in (SENDERS[0], RECEIVERS[0]):
        cluster.start_node(name)
    cluster.force_recovery()
    cluster.wait_for_status(
        lambda status: (status["senders"]["up"], status["receivers"]["ready"]) == (2, 1)
    )

    for name in SENDERS:
        directory = cluster.get_data_directory(name) / "quarantine"
        (path,) = directory.glob("run-1-frame-0-*.piece")
        assert path.read_text() == name
    assert not cluster.select_records("frame_saved")
    cluster.deliver_frame(cluster.save_frame())


@pytest.mark.parametrize("deletes_journals", [False, True])
def test_holder_delivers_its_backup_after_a_recovery_from_empty_logs(cluster, deletes_journals):
    cluster.start_run_at_zero()
    owner = cluster.save_journaled_frame()
    cluster.kill_node(owner, wipes_disk=True)
    wait_until(lambda: cluster.select_records("pieces_released"))
    holders = sorted(set(RECEIVERS) - {owner, NEW_RECEIVER})
    for name in SCHEDULERS + holders:
        cluster.kill_node(name, wipes_disk=name in SCHEDULERS)
    if deletes_journals:
        for name in holders:
            (cluster.get_data_directory(name) / "decisions.journal").unlink()
    cluster.run_operator("bootstrap", "--name", SURVIVOR)
    cluster.run_operator("replica", "recover", "--force", "--name", SURVIVOR)
    for name in RECEIVERS[:-1] + SCHEDULERS:
        cluster.start_node(name)
    cluster.wait_for_nodes()

    assert cluster.read_next_frame() == dict(enumerate(SENDERS))


def test_restored_frame_has_its_aligned_size_after_a_lost_increase_of_slot_bytes(cluster):
    def restart_receivers(slot_bytes):
        cluster.cluster_file.write_text(text.replace("= 4096", f"= {slot_bytes}"))
        for name in RECEIVERS[:-1]:
            cluster.restart_node(name)
        cluster.wait_for_nodes()

    text = cluster.cluster_file.read_text()
    restart_receivers(slot_bytes=64)
    cluster.start_run_at_zero()
    cluster.stop_survivor()
    restart_receivers(slot_bytes=4096)
    owner = cluster.save_journaled_frame()
    cluster.kill_node(owner, wipes_disk=True)
    cluster.force_recovery()
    cluster.start_node(owner)

    refetch = wait_until(lambda: cluster.select_records("frame_assigned", is_saved=True))[0]
    # Each of the two pieces is aligned to 64 bytes.
    assert refetch["frame_bytes"] >= 128


def test_elections_keep_the_final_report_of_a_run_with_a_late_receiver(cluster):
    cluster.start_run_at_zero()
    cluster.copy_replicas("before")
    owner = cluster.save_journaled_frame()
    # The other receivers get lost positions, so that the recovery records the loss at once.
    for name in set(RECEIVERS) - {owner, NEW_RECEIVER}:
        cluster.restart_node(name)
    cluster.wait_for_nodes()
    cluster.install_copies("before")
    cluster.kill_node(owner)
    for name in SENDERS:
        cluster.kill_node(name, wipes_disk=True)
        cluster.start_node(name)
    cluster.force_recovery()
    cluster.start_node(owner)
    cluster.wait_for_nodes()
    cluster.deliver_frame(owner)
    cluster.run_operator("run", "stop", "--wait")
    final_report = cluster.wait_for_output(["run", "report"], lambda report: report["is_final"])

    for _ in SCHEDULERS:
        leader = cluster.nodes[wait_until(lambda: cluster.get_status()["leader"])]
        leader.send_signal(signal.SIGSTOP)
        cluster.run_operator("undrain", owner, "--timeout", "30")  # It commits in the next term.
        leader.send_signal(signal.SIGCONT)
        cluster.wait_for_replicas()
        assert cluster.run_json("run", "report")["total"] == final_report["total"]
