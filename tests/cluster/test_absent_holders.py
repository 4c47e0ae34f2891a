"""A forced recovery while every node that knows a saved frame is absent."""

import pytest
from cluster_harness import wait_until
from operator_cluster import RECEIVERS, SENDERS
from test_known_issues import check_known_issue, mark_known_issue
from test_lost_decisions import NEW_RECEIVER, LossCluster


@pytest.mark.parametrize("is_run_lost", [False, True])
def test_backup_of_a_holder_that_missed_the_recovery_is_delivered(
    tmp_path, monkeypatch, is_run_lost
):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = LossCluster(tmp_path)
    try:
        cluster.start_without_new_receiver()
        if is_run_lost:
            cluster.stop_survivor()
        cluster.start_run_at_zero()
        if not is_run_lost:
            cluster.stop_survivor()
        owner = cluster.save_frame()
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
        cluster.force_recovery()
        for name in SENDERS:
            cluster.start_node(name)
        if not is_run_lost:
            cluster.run_operator("run", "stop", "--last-frame-id", "0", "--readout-ended", "--wait")
        pattern = f"**/{holder}/backups/*.tfb"
        assert list(tmp_path.glob(pattern))
        count = len(cluster.select_records("receiver_registered"))
        cluster.start_node(holder)
        wait_until(lambda: len(cluster.select_records("receiver_registered")) > count)
        cluster.deliver_frame(holder)
        wait_until(lambda: not list(tmp_path.glob(pattern)))
        cluster.start_run_at_zero()
        assert cluster.get_status()["run"]["run_id"] == 2
    finally:
        cluster.stop_cluster()


@mark_known_issue("the log has lost the token of the holder's files")
def test_backup_of_a_restarted_holder_whose_name_is_lost_counts(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = LossCluster(tmp_path)
    log_file = tmp_path / "holder.log"

    def find_file_state():
        if "event=other_backup_files" in log_file.read_text():
            return "ignored"
        return cluster.select_records("backup_saved") and "recorded"

    try:
        cluster.start_without_new_receiver()
        cluster.start_run_at_zero()
        cluster.stop_survivor()
        cluster.save_frame()
        for name in RECEIVERS[:-1]:
            cluster.kill_node(name)
        cluster.start_node(NEW_RECEIVER)
        wait_until(lambda: cluster.select_records("pieces_released"))
        cluster.kill_node(NEW_RECEIVER)
        cluster.force_recovery()
        with log_file.open("w") as log:
            cluster.start_node(NEW_RECEIVER, stderr=log)
        file_state = wait_until(find_file_state)
    finally:
        cluster.stop_cluster()
    check_known_issue(file_state, expected="recorded", defective="ignored")
