"""In a farm on one host, a declared ring releases a delayed frame, and no layout does."""

import time

import pytest
from cluster_harness import wait_until
from frame_backups import ONE_HOST_CLUSTER_FILE, RECEIVERS, get_waiting_frame

import tfb

SENDERS = [f"sender-{index}" for index in range(3)]
HEADER_SEGMENT = (0, 64)
BLOCKS = [(128 + index * 200_000, 200_000) for index in range(9)]
RING_DURATION_S = 8
RING_CLUSTER_FILE = ONE_HOST_CLUSTER_FILE.replace(
    "buffer_bytes", f"ring_duration_s = {RING_DURATION_S}\nbuffer_bytes"
)


def save_segmented_frame(cluster):
    cluster.run_operator("bootstrap", "--name", "scheduler-0")
    for name in ("scheduler-0", *SENDERS, *RECEIVERS):
        cluster.start_node(name)
    cluster.run_operator("run", "start", "--first-frame-id", "0", "--wait")
    cluster.producers = [
        tfb.PieceProducer(cluster.directory / "buffers" / name) for name in SENDERS
    ]
    for producer in cluster.producers:
        assert producer.publish_piece(1, 0, [HEADER_SEGMENT, (64, 64)])
    cluster.owner = wait_until(lambda: cluster.select_records("frame_saved"))[0]["receiver"]


def delay_frame(cluster):
    cluster.kill_node(cluster.owner)
    wait_until(lambda: len(cluster.select_records("backup_saved")) >= 2)
    assert not get_waiting_frame(cluster)["are_pieces_released"]


@pytest.mark.parametrize(
    "segment_lists",
    [
        pytest.param([[(1_600_000, 64)]], id="high_offset"),
        pytest.param([[block] for block in BLOCKS], id="fifo_pool"),
        pytest.param([[HEADER_SEGMENT, block] for block in BLOCKS], id="fifo_pool_with_header"),
        pytest.param(
            [[(128 * index, 64)] + [BLOCKS[5]] * (index % 2) for index in range(1, 18)],
            id="shared_segment_in_every_second_piece",
        ),
    ],
)
def test_readout_without_a_ring_releases_no_delayed_frame(run_with_saved_frame, segment_lists):
    cluster = run_with_saved_frame(ONE_HOST_CLUSTER_FILE, save_segmented_frame)
    delay_frame(cluster)
    for frame_id, segments in enumerate(segment_lists, 1):
        assert cluster.producers[0].publish_piece(1, frame_id, segments)
    # The other senders lack these pieces, so the leader has had 1.7 s of statuses by the drop.
    wait_until(lambda: cluster.select_records("frames_dropped"))
    assert not get_waiting_frame(cluster)["are_pieces_released"]


@pytest.mark.parametrize("is_sender_restarted", [False, True])
def test_declared_ring_releases_a_delayed_frame_at_three_quarters_of_its_duration(
    run_with_saved_frame, is_sender_restarted
):
    cluster = run_with_saved_frame(RING_CLUSTER_FILE, save_segmented_frame)
    nearly_full_s = time.monotonic() + 0.75 * RING_DURATION_S
    delay_frame(cluster)
    if is_sender_restarted:
        cluster.kill_node(SENDERS[0])
        cluster.start_node(SENDERS[0])
    time.sleep(max(0, nearly_full_s - time.monotonic()))
    assert not get_waiting_frame(cluster)["are_pieces_released"]  # An idle readout fills no ring.
    assert cluster.producers[0].publish_piece(1, 1, [HEADER_SEGMENT])
    wait_until(lambda: get_waiting_frame(cluster)["are_pieces_released"])
