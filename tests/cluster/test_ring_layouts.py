"""Readouts whose first segments do not ascend evenly, in a farm on one host."""

import time

import pytest
from cluster_harness import wait_until
from test_backups import RECEIVERS
from test_known_issues import check_known_issue, mark_known_issue
from test_one_receiver_host import OneHostCluster

import tfb

SENDERS = [f"sender-{index}" for index in range(3)]
HEADER_SEGMENT = (0, 64)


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


def is_delayed_frame_released(cluster, segment_lists):
    """Kills the owner of frame 0, and then publishes one piece per entry of `segment_lists`."""
    cluster.kill_node(cluster.owner)
    wait_until(lambda: len(cluster.select_records("backup_saved")) >= 2)
    assert not cluster.get_wait()["are_pieces_released"]
    for frame_id, segments in enumerate(segment_lists, 1):
        assert cluster.producers[0].publish_piece(1, frame_id, segments)
    deadline_s = time.monotonic() + 5
    wait_until(lambda: cluster.get_wait()["are_pieces_released"] or time.monotonic() > deadline_s)
    return cluster.get_wait()["are_pieces_released"]


def test_one_piece_at_a_high_offset_releases_no_delayed_frame(run_with_saved_frame):
    cluster = run_with_saved_frame(SegmentCluster)
    is_released = is_delayed_frame_released(cluster, [[(1_600_000, 64)]])
    assert not is_released


def test_nearly_full_ring_with_a_header_segment_releases_a_delayed_frame(run_with_saved_frame):
    cluster = run_with_saved_frame(SegmentCluster)
    segment_lists = [[HEADER_SEGMENT, (128 + index * 200_000, 200_000)] for index in range(9)]
    is_released = is_delayed_frame_released(cluster, segment_lists)
    assert is_released


def test_shared_segments_do_not_fill_a_ring(run_with_saved_frame):
    cluster = run_with_saved_frame(SegmentCluster)
    trailer_segment = (1_000_000, 200_000)
    segment_lists = [[(128 + index * 64, 64), trailer_segment] for index in range(9)]
    assert not is_delayed_frame_released(cluster, segment_lists)


def test_shared_segment_with_a_varying_index_does_not_fill_a_ring(run_with_saved_frame):
    cluster = run_with_saved_frame(SegmentCluster)
    trailer_segment = (1_000_000, 200_000)
    segment_lists = [
        [(128 * index + 64 * part, 64) for part in range(1 + index % 2)] + [trailer_segment]
        for index in range(1, 10)
    ]
    assert not is_delayed_frame_released(cluster, segment_lists)


@mark_known_issue("a shared segment counts as filled space if the previous piece lacks it")
def test_segment_of_every_second_piece_does_not_fill_a_ring(run_with_saved_frame):
    cluster = run_with_saved_frame(SegmentCluster)
    trailer_segment = (1_000_000, 200_000)
    segment_lists = [
        [(128 * index, 64)] + [trailer_segment] * (index % 2) for index in range(1, 18)
    ]
    is_released = is_delayed_frame_released(cluster, segment_lists)
    check_known_issue(is_released, expected=False, defective=True)


@mark_known_issue("a piece that consists only of a constant header counts as a wrap")
def test_nearly_full_ring_with_header_only_pieces_releases_a_delayed_frame(run_with_saved_frame):
    cluster = run_with_saved_frame(SegmentCluster)
    segment_lists = [[HEADER_SEGMENT]] * 2
    segment_lists += [[HEADER_SEGMENT, (128 + index * 200_000, 200_000)] for index in range(9)]
    is_released = is_delayed_frame_released(cluster, segment_lists)
    check_known_issue(is_released, expected=True, defective=False)


@mark_known_issue("a pool with a FIFO free list publishes the offsets of a ring")
@pytest.mark.parametrize("has_header", [False, True])
def test_pool_with_a_fifo_free_list_releases_no_delayed_frame(run_with_saved_frame, has_header):
    """A fix needs a declaration by the readout: a ring publishes the same segments."""
    cluster = run_with_saved_frame(SegmentCluster)
    header_segments = [HEADER_SEGMENT] if has_header else []
    free_segments = [(128 + index * 200_000, 200_000) for index in range(9)]
    segment_lists = [[*header_segments, segment] for segment in free_segments]
    is_released = is_delayed_frame_released(cluster, segment_lists)
    check_known_issue(is_released, expected=False, defective=True)


def create_two_link_pieces(overlap_bytes):
    """For each link's ring, a piece has its own block and `overlap_bytes` of the next block."""
    return [
        [
            (ring_offset + block_index * 100_000, size_bytes)
            for ring_offset in (128, 1_000_000)
            for block_index, size_bytes in ((index, 100_000), (index + 1, overlap_bytes))
        ]
        for index in range(9)
    ]


def test_nearly_full_rings_of_two_links_release_a_delayed_frame(run_with_saved_frame):
    cluster = run_with_saved_frame(SegmentCluster)
    assert is_delayed_frame_released(cluster, create_two_link_pieces(overlap_bytes=0))


@mark_known_issue("a segment does not count if the previous piece has a shorter one at its offset")
def test_nearly_full_rings_with_overlap_segments_release_a_delayed_frame(run_with_saved_frame):
    cluster = run_with_saved_frame(SegmentCluster)
    is_released = is_delayed_frame_released(cluster, create_two_link_pieces(overlap_bytes=128))
    check_known_issue(is_released, expected=True, defective=False)
