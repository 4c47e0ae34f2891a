"""In a farm on one host, a declared ring releases a delayed frame, and no layout does."""

import time

import pytest
from cluster_harness import wait_until
from test_backups import RECEIVERS
from test_one_receiver_host import OneHostCluster

import tfb

SENDERS = [f"sender-{index}" for index in range(3)]
HEADER_SEGMENT = (0, 64)
BLOCKS = [(128 + index * 200_000, 200_000) for index in range(9)]
RING_DURATION_S = 8


class SegmentCluster(OneHostCluster):
    def save_frame(self):
        self.run_operator("bootstrap", "--name", "scheduler-0")
        for name in ("scheduler-0", *SENDERS, *RECEIVERS):
            self.start_node(name)
        self.run_operator("run", "start", "--first-frame-id", "0", "--wait")
        self.producers = [tfb.PieceProducer(self.directory / "buffers" / name) for name in SENDERS]
        for producer in self.producers:
            assert producer.publish_piece(1, 0, [HEADER_SEGMENT, (64, 64)])
        self.owner = wait_until(lambda: self.select_records("frame_saved"))[0]["receiver"]


class DeclaredRingCluster(SegmentCluster):
    def __init__(self, directory):
        super().__init__(directory)
        text = self.cluster_file.read_text()
        self.cluster_file.write_text(
            text.replace("buffer_bytes", f"ring_duration_s = {RING_DURATION_S}\nbuffer_bytes")
        )


def delay_frame(cluster):
    cluster.kill_node(cluster.owner)
    wait_until(lambda: len(cluster.select_records("backup_saved")) >= 2)
    assert not cluster.get_wait()["are_pieces_released"]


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
    cluster = run_with_saved_frame(SegmentCluster)
    delay_frame(cluster)
    for frame_id, segments in enumerate(segment_lists, 1):
        assert cluster.producers[0].publish_piece(1, frame_id, segments)
    # The other senders lack these pieces, so the leader has had 1.7 s of statuses by the drop.
    wait_until(lambda: cluster.select_records("frames_dropped"))
    assert not cluster.get_wait()["are_pieces_released"]


@pytest.mark.parametrize("is_sender_restarted", [False, True])
def test_declared_ring_releases_a_delayed_frame_at_three_quarters_of_its_duration(
    run_with_saved_frame, is_sender_restarted
):
    cluster = run_with_saved_frame(DeclaredRingCluster)
    nearly_full_s = time.monotonic() + 0.75 * RING_DURATION_S
    delay_frame(cluster)
    if is_sender_restarted:
        cluster.kill_node(SENDERS[0])
        cluster.start_node(SENDERS[0])
    time.sleep(max(0, nearly_full_s - time.monotonic()))
    assert not cluster.get_wait()["are_pieces_released"]  # An idle readout fills no ring.
    assert cluster.producers[0].publish_piece(1, 1, [HEADER_SEGMENT])
    wait_until(lambda: cluster.get_wait()["are_pieces_released"])
