"""The restoration that follows a forced recovery."""

import signal
import time

import pytest
from cluster_harness import wait_until
from decision_loss import (
    NEW_RECEIVER,
    SURVIVOR,
    deliver_frame,
    force_recovery,
    read_next_frame,
    restart_until_registered,
    save_frame,
    save_journaled_frame,
    start_run_at_zero,
    start_without_new_receiver,
    stop_survivor,
    wait_for_nodes,
    wait_for_result,
)
from local_cluster import RECEIVERS, SCHEDULERS, SENDERS
from replica_copies import copy_replicas, install_copies
from sender_lists import change_senders

import tfb

PAYLOAD = b"the last copy"


@pytest.fixture
def cluster(unstarted_cluster):
    start_without_new_receiver(unstarted_cluster)
    return unstarted_cluster


def test_frame_released_while_the_senders_were_down_is_not_restored_as_lost(cluster):
    start_run_at_zero(cluster)
    stop_survivor(cluster)
    owner = save_journaled_frame(cluster)
    for name in SENDERS:
        cluster.kill_node(name)
    deliver_frame(cluster, owner)
    assert wait_for_result(cluster) == "reconstructed"
    for name in SENDERS:
        restart_until_registered(cluster, name)
        with tfb.PieceProducer(cluster.get_data_directory(name)) as producer:
            wait_until(lambda: any(event.is_release for event in producer.poll_events()))
    force_recovery(cluster)

    report = cluster.run_json("run", "report")
    assert (report["total"], report["reconstructed"]) == (1, 1)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_sender_holds_an_unverified_piece_until_it_can_write_its_file(cluster, is_restarted):
    present, absent = SENDERS
    quarantine_path = cluster.get_data_directory(present) / "quarantine"
    quarantine_path.touch()
    start_run_at_zero(cluster)
    stop_survivor(cluster)
    for name in RECEIVERS[:-1]:
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    for name in SENDERS:
        with tfb.PieceProducer(cluster.get_data_directory(name)) as producer:
            loan = producer.loan_buffer(len(PAYLOAD))
            loan.payload[:] = list(PAYLOAD)
            producer.publish_loan(1, 0, loan)
    wait_until(lambda: cluster.select_records("frame_assigned"))
    for name in SCHEDULERS[1:]:
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    for name in [absent, *RECEIVERS[:-1]]:
        cluster.kill_node(name)
    force_recovery(cluster)

    with tfb.PieceProducer(cluster.get_data_directory(present)) as producer:
        events = wait_until(producer.poll_events)
        if is_restarted:
            cluster.kill_node(present)
            restart_until_registered(cluster, present)
        cluster.wait_for_status(lambda status: status["senders"]["up"] == 1)
        assert [event.is_release for event in [*events, *producer.poll_events()]] == [False]
        quarantine_path.unlink()
        wait_until(lambda: any(event.is_release for event in producer.poll_events()))
    assert [path.read_bytes() for path in quarantine_path.iterdir()] == [PAYLOAD]
    assert cluster.nodes[present].poll() is None


def test_frame_of_a_receiver_that_returned_from_retirement_is_restored(cluster):
    start_run_at_zero(cluster)
    for name in RECEIVERS[:-1]:
        cluster.kill_node(name)
    cluster.run_operator("retire", RECEIVERS[1], "--timeout", "30")
    stop_survivor(cluster)
    cluster.start_node(RECEIVERS[1])
    cluster.wait_for_status(lambda status: status["receiver_nodes"][1]["is_ready"])
    assert save_journaled_frame(cluster) == RECEIVERS[1]
    cluster.kill_node(RECEIVERS[1], wipes_disk=True)
    force_recovery(cluster)

    report = cluster.wait_for_output(["run", "report"], lambda report: report["total"] == 1)
    assert (report["pending"], report["unknown"]) == (1, 0)


@pytest.mark.parametrize("restart_count", [1, 2])
def test_restored_run_keeps_its_sender_ids_after_a_later_sender_restart(cluster, restart_count):
    copy_replicas(cluster, "before")
    cluster.senders = SENDERS[::-1]
    change_senders(cluster, cluster.senders)
    start_run_at_zero(cluster)
    owner = save_journaled_frame(cluster)
    cluster.run_operator("run", "stop", "--last-frame-id", "0", "--wait")
    for _ in range(restart_count):  # The second one replaces the journal segment with the run.
        for name in SENDERS:
            restart_until_registered(cluster, name)
        wait_for_nodes(cluster)
    install_copies(cluster, "before")
    cluster.kill_node(owner, wipes_disk=True)
    cluster.start_node(owner)
    force_recovery(cluster)

    assert read_next_frame(cluster) == dict(enumerate(cluster.senders))
    names = cluster.run_json("run", "report")["senders"]
    assert names == cluster.senders


def test_restored_run_keeps_its_senders_if_one_was_down_at_its_start(cluster):
    def start_sender(name):
        """Returns once the sender has written a checkpoint."""
        path = cluster.get_data_directory(name) / "decisions.journal"
        content = path.read_bytes()
        cluster.start_node(name)
        wait_until(lambda: path.read_bytes() != content)

    copy_replicas(cluster, "before")
    cluster.senders = SENDERS[::-1]
    change_senders(cluster, cluster.senders)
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
    install_copies(cluster, "before")
    force_recovery(cluster)

    names = cluster.run_json("run", "report")["senders"]
    assert names == [included]


def test_restored_run_keeps_its_senders_if_the_list_has_changed_twice(cluster):
    copy_replicas(cluster, "before")
    included, excluded = SENDERS[::-1]
    change_senders(cluster, [included, excluded])
    options = ["--first-frame-id", "0", "--allow-unready-receivers", "--wait"]
    cluster.run_operator("run", "start", "--exclude-senders", excluded, *options)
    cluster.run_operator("run", "stop", "--wait")
    change_senders(cluster, SENDERS)
    install_copies(cluster, "before")
    force_recovery(cluster)

    names = cluster.run_json("run", "report")["senders"]
    assert names == [included]


def test_receivers_are_up_after_a_second_recovery_from_a_newer_copy(cluster):
    copy_replicas(cluster, "older")
    for name in RECEIVERS[:-1]:
        restart_until_registered(cluster, name)
    start_run_at_zero(cluster)
    copy_replicas(cluster, "newer")
    for label in ("older", "newer"):
        wait_for_nodes(cluster)
        install_copies(cluster, label)
        force_recovery(cluster)
    time.sleep(4)  # A receiver counts as down 3 s after an election.

    assert cluster.get_status()["receivers"]["ready"] == 3


def test_frame_of_an_earlier_lost_run_on_a_running_receiver_enters_no_restored_run(cluster):
    copy_replicas(cluster, "before")
    start_run_at_zero(cluster)
    owner = save_journaled_frame(cluster, frame_id=1)
    install_copies(cluster, "before")
    for name in SENDERS + RECEIVERS[:-1]:
        cluster.kill_node(name, wipes_disk=name != owner)
    for name in set(SENDERS + RECEIVERS) - {owner, NEW_RECEIVER}:
        cluster.start_node(name)
    force_recovery(cluster)
    start_run_at_zero(cluster)
    save_journaled_frame(cluster)
    install_copies(cluster, "before")
    cluster.start_node(owner)
    force_recovery(cluster)

    saves = wait_until(lambda: cluster.select_records("frame_saved"))
    assert {save["frame_id"] for save in saves} == {0}


def test_senders_quarantine_the_last_copy_of_a_frame_whose_run_id_is_reused(cluster):
    copy_replicas(cluster, "before")
    start_run_at_zero(cluster)
    copy_replicas(cluster, "first_run")
    install_copies(cluster, "before")
    for name in SENDERS + RECEIVERS[:-1]:
        cluster.kill_node(name, wipes_disk=True)
    for name in [*SENDERS, RECEIVERS[0]]:  # One receiver, so the frame gets no backup.
        cluster.start_node(name)
    force_recovery(cluster)
    start_run_at_zero(cluster)
    cluster.kill_node(save_journaled_frame(cluster), wipes_disk=True)
    install_copies(cluster, "first_run")
    cluster.kill_node(SENDERS[0])
    for name in (SENDERS[0], RECEIVERS[0]):
        cluster.start_node(name)
    force_recovery(cluster)
    cluster.wait_for_status(
        lambda status: (status["senders"]["up"], status["receivers"]["ready"]) == (2, 1)
    )

    for name in SENDERS:
        directory = cluster.get_data_directory(name) / "quarantine"
        (path,) = directory.glob("run-1-frame-0-*.piece")
        assert path.read_text() == name
    assert not cluster.select_records("frame_saved")
    deliver_frame(cluster, save_frame(cluster))


@pytest.mark.parametrize("deletes_journals", [False, True])
def test_holder_delivers_its_backup_after_a_recovery_from_empty_logs(cluster, deletes_journals):
    start_run_at_zero(cluster)
    owner = save_journaled_frame(cluster)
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
    wait_for_nodes(cluster)

    assert read_next_frame(cluster) == dict(enumerate(SENDERS))


def test_restored_frame_has_its_aligned_size_after_a_lost_increase_of_slot_bytes(cluster):
    def restart_receivers(slot_bytes):
        cluster.cluster_file.write_text(text.replace("= 4096", f"= {slot_bytes}"))
        for name in RECEIVERS[:-1]:
            restart_until_registered(cluster, name)
        wait_for_nodes(cluster)

    text = cluster.cluster_file.read_text()
    restart_receivers(slot_bytes=64)
    start_run_at_zero(cluster)
    stop_survivor(cluster)
    restart_receivers(slot_bytes=4096)
    owner = save_journaled_frame(cluster)
    cluster.kill_node(owner, wipes_disk=True)
    force_recovery(cluster)
    cluster.start_node(owner)

    refetch = wait_until(lambda: cluster.select_records("frame_assigned", is_saved=True))[0]
    # Each of the two pieces is aligned to 64 bytes.
    assert refetch["frame_bytes"] >= 128


def test_elections_keep_the_final_report_of_a_run_with_a_late_receiver(cluster):
    start_run_at_zero(cluster)
    copy_replicas(cluster, "before")
    owner = save_journaled_frame(cluster)
    # The other receivers get lost positions, so that the recovery records the loss at once.
    for name in set(RECEIVERS) - {owner, NEW_RECEIVER}:
        restart_until_registered(cluster, name)
    wait_for_nodes(cluster)
    install_copies(cluster, "before")
    cluster.kill_node(owner)
    for name in SENDERS:
        cluster.kill_node(name, wipes_disk=True)
        cluster.start_node(name)
    force_recovery(cluster)
    cluster.start_node(owner)
    wait_for_nodes(cluster)
    deliver_frame(cluster, owner)
    cluster.run_operator("run", "stop", "--wait")
    final_report = cluster.wait_for_output(["run", "report"], lambda report: report["is_final"])

    for _ in SCHEDULERS:
        leader = cluster.nodes[wait_until(lambda: cluster.get_status()["leader"])]
        leader.send_signal(signal.SIGSTOP)
        cluster.run_operator("undrain", owner, "--timeout", "30")  # It commits in the next term.
        leader.send_signal(signal.SIGCONT)
        cluster.wait_for_voters()
        assert cluster.run_json("run", "report")["total"] == final_report["total"]
