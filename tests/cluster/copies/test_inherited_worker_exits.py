"""A frame whose worker exits were all on one receiver must be offered on its next owner."""

import time
from contextlib import suppress

import pytest
from cluster_harness import TIMEOUT_S, wait_until
from frame_backups import RECEIVERS

import tfb

MAX_DELIVERY_COUNT = 3
REPORT_DELAY_S = 2  # No query shows when the log has the count of worker exits.


class WorkerError(Exception):
    pass


@pytest.mark.parametrize("exit_count", [MAX_DELIVERY_COUNT - 1, MAX_DELIVERY_COUNT])
def test_frame_of_a_failing_receiver_is_offered_on_its_next_owner(run_with_saved_frame, exit_count):
    cluster = run_with_saved_frame()
    successor, *other_receivers = [name for name in RECEIVERS if name != cluster.owner]
    for name in other_receivers:
        cluster.kill_node(name)
    cluster.run_operator("retire", *other_receivers, "--timeout", "30")
    cluster.run_operator("drain", successor, "--force", "--timeout", "30")
    with tfb.FrameConsumer(cluster.directory / "buffers" / cluster.owner) as consumer:
        for _ in range(exit_count):
            with suppress(WorkerError), consumer.acquire_frame(TIMEOUT_S):
                raise WorkerError
    time.sleep(REPORT_DELAY_S)
    assert not cluster.select_records("frame_released")
    cluster.kill_node(cluster.owner)
    cluster.run_operator("undrain", successor, "--timeout", "30")
    cluster.run_operator("retire", cluster.owner, "--timeout", "30")

    with tfb.FrameConsumer(cluster.directory / "buffers" / successor) as consumer:

        def poll_releases():
            if frame := consumer.acquire_frame(0.1):
                frame.release_frame()
            return cluster.select_records("frame_released")

        (release,) = wait_until(poll_releases)
    assert release["result"] == "reconstructed"
