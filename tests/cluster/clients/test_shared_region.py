"""Receivers with buffer_bytes, on a real cluster."""

import pytest
from cluster_harness import wait_until
from frame_clients import start_run, wait_for_outcomes
from local_cluster import RECEIVERS, LocalCluster

import tfb

BUFFER_BYTES = 65536


@pytest.fixture(name="cluster")
def start_cluster_with_one_region(tmp_path):
    cluster = LocalCluster(tmp_path)
    text = cluster.cluster_file.read_text().replace("slot_count = 64", "slot_count = 4096")
    cluster.cluster_file.write_text(
        text.replace("slot_bytes = 4096", f"buffer_bytes = {BUFFER_BYTES}")
    )
    try:
        cluster.start_cluster()
        cluster.run_operator("drain", *RECEIVERS[1:])
        yield cluster
    finally:
        cluster.stop_cluster()


def create_payload(frame_id, frame_bytes):
    return bytes([frame_id + 1]) * (frame_bytes // 2)


def publish_frames(producers, sizes):
    """`sizes` has the bytes of each frame id. Returns the set of their outcomes."""
    for frame_id, frame_bytes in sizes.items():
        for producer in producers:
            loan = producer.loan_buffer(frame_bytes // 2)
            loan.payload[:] = list(create_payload(frame_id, frame_bytes))
            assert producer.publish_loan(1, frame_id, loan)
    return {
        outcome
        for producer in producers
        for outcome in wait_for_outcomes(producer, len(sizes)).values()
    }


def acquire_frames(consumer, count):
    frames = [wait_until(lambda: consumer.acquire_frame(timeout_s=0)) for _ in range(count)]
    return {frame.frame_id: frame for frame in frames}


def check_payloads(frames, sizes):
    for frame_id, frame in frames.items():
        payloads = {bytes(piece) for piece in frame.pieces.values()}
        assert payloads == {create_payload(frame_id, sizes[frame_id])}


def test_held_frames_keep_their_bytes_through_a_failover_and_a_restart(cluster):
    consumer = tfb.FrameConsumer(cluster.get_data_directory(RECEIVERS[0]))
    producers = start_run(cluster)
    sizes = dict.fromkeys(range(128), 128) | {128: 32768, 129: 16384}
    assert sum(sizes.values()) == BUFFER_BYTES
    assert publish_frames(producers, sizes) == {"saved"}
    frames = acquire_frames(consumer, len(sizes))
    assert publish_frames(producers, {130: 128}) == {"no_credit"}
    assert publish_frames(producers, {131: BUFFER_BYTES + 128}) == {"frame_too_large"}

    cluster.kill_node(cluster.get_status()["leader"])
    cluster.restart_nodes(RECEIVERS[:1])
    frames.pop(128).release_frame()
    wait_until(cluster.has_majority)
    wait_until(lambda: len(cluster.select_records("receiver_registered")) == len(RECEIVERS) + 1)
    wait_until(lambda: cluster.select_records("frame_released"))
    later_sizes = {132: 24576, 133: 8192}
    assert publish_frames(producers, later_sizes) == {"saved"}
    check_payloads(frames | acquire_frames(consumer, 2), sizes | later_sizes)
