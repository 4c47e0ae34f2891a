"""Saved frames of a run that the run catalog has forgotten."""

from cluster_harness import wait_until
from frame_clients import make_payload, open_producer, publish_frames
from local_cluster import RECEIVERS, SENDERS

import tfb

MAX_RUN_COUNT = 1024  # RunCatalog::kMaxRunCount


def test_restarted_sender_keeps_pieces_that_were_stamped_with_an_evicted_run(operator_cluster):
    cluster = operator_cluster
    cluster.run_json("run", "start", "--first-frame-id", 0, "--wait")
    cluster.run_json("run", "restart", "--run-id", 2)
    publish_frames([open_producer(cluster, name) for name in SENDERS], range(4))
    cluster.run_json("run", "stop", "--wait")
    for _ in range(MAX_RUN_COUNT):
        wait_until(lambda: cluster.run_command("run", "start").returncode == 0)
        cluster.run_json("run", "stop")
    cluster.restart_nodes(SENDERS[:1])
    cluster.restart_nodes(RECEIVERS, wipes_disk=True)

    consumers = [tfb.FrameConsumer(cluster.get_data_directory(name)) for name in RECEIVERS]
    payloads = {}

    def has_all_frames():
        for frame in filter(None, [consumer.acquire_frame(0) for consumer in consumers]):
            with frame:
                payloads[frame.run_id, frame.frame_id] = bytes(frame.pieces[0])
        return len(payloads) == 4

    wait_until(has_all_frames)
    assert payloads == {(2, frame_id): make_payload(frame_id) for frame_id in range(4)}
