"""Saved frames and running nodes outlive a forced recovery that loses decisions about them."""

import pytest
from cluster_harness import wait_until
from decision_loss import (
    NEW_RECEIVER,
    SURVIVOR,
    deliver_frame,
    force_recovery,
    restart_until_registered,
    save_frame,
    start_run_at_zero,
    start_without_new_receiver,
    stop_survivor,
    wait_for_nodes,
    wait_for_owner,
    wait_for_result,
)
from local_cluster import RECEIVERS, SCHEDULERS, SENDERS
from sender_lists import change_senders


@pytest.fixture
def cluster(unstarted_cluster):
    start_without_new_receiver(unstarted_cluster)
    return unstarted_cluster


@pytest.mark.parametrize("known_to", ["senders", "new_owner"])
def test_moved_frame_stays_with_its_new_owner(cluster, known_to):
    start_run_at_zero(cluster)
    first_owner = save_frame(cluster)
    stop_survivor(cluster)
    cluster.kill_node(first_owner, wipes_disk=True)
    cluster.run_operator("retire", first_owner)
    owner = wait_for_owner(cluster, is_copy=True)
    for name in SENDERS:
        restart_until_registered(cluster, name, wipes_disk=known_to == "new_owner")
    if known_to == "senders":
        cluster.kill_node(owner)
    force_recovery(cluster)
    if known_to == "senders":  # A summary has no owners, so the receiver claims the frame.
        cluster.start_node(owner)
    assert wait_for_owner(cluster, is_copy=True) == owner
    restart_until_registered(cluster, owner)
    deliver_frame(cluster, owner)
    assert wait_for_result(cluster) == "reconstructed"


def test_processes_whose_registrations_are_lost_register_again(cluster):
    start_run_at_zero(cluster)
    stop_survivor(cluster)
    for name in SENDERS + RECEIVERS[:-1]:
        restart_until_registered(cluster, name)
    wait_for_nodes(cluster)
    owner = save_frame(cluster)
    force_recovery(cluster)
    wait_for_nodes(cluster)
    deliver_frame(cluster, owner)
    assert wait_for_result(cluster) == "reconstructed"
    deliver_frame(cluster, save_frame(cluster, 1))


def test_receiver_whose_name_is_lost_delivers_its_frame_after_a_restart(cluster):
    start_run_at_zero(cluster)
    stop_survivor(cluster)
    cluster.start_node(NEW_RECEIVER)
    wait_for_nodes(cluster)
    for name in RECEIVERS[:-1]:
        cluster.run_operator("drain", name)
    assert save_frame(cluster) == NEW_RECEIVER
    force_recovery(cluster)
    wait_for_nodes(cluster)
    restart_until_registered(cluster, NEW_RECEIVER)
    wait_for_nodes(cluster)
    deliver_frame(cluster, NEW_RECEIVER)


def test_frame_is_restored_on_a_receiver_whose_undrain_is_lost(cluster):
    start_run_at_zero(cluster)
    for name in RECEIVERS[1:-1]:
        cluster.run_operator("drain", name)
    stop_survivor(cluster)
    cluster.run_operator("drain", RECEIVERS[0])
    cluster.run_operator("undrain", RECEIVERS[1])
    assert save_frame(cluster) == RECEIVERS[1]
    force_recovery(cluster)
    deliver_frame(cluster, RECEIVERS[1])
    assert wait_for_result(cluster) == "reconstructed"


def test_nodes_start_with_damaged_journals(cluster):
    for name, content in ((SENDERS[0], b""), (RECEIVERS[0], b"UFBJOURN" * 100)):
        cluster.kill_node(name)
        path = cluster.get_data_directory(name) / "decisions.journal"
        path.write_bytes(content)
        restart_until_registered(cluster, name)
        assert path.with_suffix(".journal.damaged").read_bytes() == content


def test_frame_that_only_its_holders_know_is_delivered(cluster):
    start_run_at_zero(cluster)
    stop_survivor(cluster)
    cluster.kill_node(save_frame(cluster), wipes_disk=True)
    wait_until(lambda: cluster.select_records("pieces_released"))
    for name in SENDERS:
        restart_until_registered(cluster, name, wipes_disk=True)
    force_recovery(cluster)
    deliver_frame(cluster, wait_for_owner(cluster, is_copy=True))
    assert wait_for_result(cluster) == "reconstructed"


@pytest.mark.parametrize("senders", [["sender-1"], ["sender-2", "sender-1", "sender-0"]])
def test_run_continues_with_a_sender_list_whose_change_is_lost(cluster, senders):
    cluster.start_node(NEW_RECEIVER)
    wait_for_nodes(cluster)
    stop_survivor(cluster)
    cluster.senders = senders
    change_senders(cluster, senders, schedulers=SCHEDULERS[1:])
    start_run_at_zero(cluster)
    owner = save_frame(cluster)
    force_recovery(cluster)
    wait_for_nodes(cluster)
    deliver_frame(cluster, owner)
    assert wait_for_result(cluster) == "reconstructed"
    deliver_frame(cluster, save_frame(cluster, 1))


def test_saved_frame_is_delivered_after_every_log_is_lost(cluster):
    start_run_at_zero(cluster)
    owner = save_frame(cluster)
    for name in SCHEDULERS:
        cluster.kill_node(name, wipes_disk=True)
    cluster.remove_restart_records()
    for name in SCHEDULERS:
        cluster.start_node(name)
    cluster.wait_for_output(
        ["diagnose"], lambda report: "logs_empty" in [item["cause"] for item in report["findings"]]
    )
    for name in SCHEDULERS:
        cluster.kill_node(name, wipes_disk=True)
    cluster.get_data_directory(SURVIVOR).mkdir()
    refusal = cluster.run_command("replica", "recover", "--force", "--name", SURVIVOR)
    assert (refusal.returncode, "tfb bootstrap" in refusal.stderr) == (1, True)
    cluster.run_operator("bootstrap", "--name", SURVIVOR)
    cluster.run_operator("replica", "recover", "--force", "--name", SURVIVOR)
    for name in SCHEDULERS:
        cluster.start_node(name)
    cluster.wait_for_voters()
    deliver_frame(cluster, owner)
    wait_for_nodes(cluster)
    deliver_frame(cluster, save_frame(cluster, 1))
