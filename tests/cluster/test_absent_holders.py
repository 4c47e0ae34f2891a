"""A forced recovery while every node that knows a saved frame is absent."""

import pytest
from cluster_harness import wait_until
from operator_cluster import RECEIVERS, SENDERS
from test_lost_decisions import NEW_RECEIVER, LossCluster


@pytest.mark.xfail(
    strict=True,
    raises=TimeoutError,
    reason="a frame that is recorded as unknown is not reopened when its holder returns",
)
def test_backup_of_a_holder_that_missed_the_recovery_is_delivered(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = LossCluster(tmp_path)
    try:
        cluster.start_without_new_receiver()
        cluster.start_run_at_zero()
        cluster.stop_survivor()
        owner = cluster.save_frame()
        cluster.kill_node(owner, wipes_disk=True)
        wait_until(lambda: cluster.select_records("pieces_released"))
        holders = [name for name in RECEIVERS if name not in (owner, NEW_RECEIVER)]
        for name in holders:
            cluster.kill_node(name)
        for name in SENDERS:
            cluster.kill_node(name, wipes_disk=True)
        cluster.force_recovery()
        for name in SENDERS:
            cluster.start_node(name)
        cluster.run_operator("run", "stop", "--last-frame-id", "0", "--readout-ended", "--wait")
        for name in holders:
            cluster.start_node(name)
        cluster.wait_for_status(lambda status: status["receivers"]["ready"] == len(holders))
        try:
            wait_until(lambda: cluster.select_records("frame_saved"), timeout_s=3)
        except AssertionError as error:
            raise TimeoutError from error
    finally:
        cluster.stop_cluster()
