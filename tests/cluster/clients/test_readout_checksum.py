"""Readouts that supply the checksums of their pieces."""

import pytest
from frame_clients import consume_until_final, make_payload, start_run, wait_for_outcomes
from local_cluster import SENDERS

import tfb


def publish_loan(producer, frame_id, checksum):
    loan = producer.loan_buffer(len(make_payload(frame_id)))
    loan.payload[:] = list(make_payload(frame_id))
    assert producer.publish_loan(1, frame_id, loan, checksum=checksum)


def publish_segments(producer, frame_id, checksum):
    payload, offset = make_payload(frame_id), frame_id * 64
    producer.get_region()[offset : offset + len(payload)] = list(payload)
    segments = [(offset, 5), (offset + 5, len(payload) - 5)]
    assert producer.publish_piece(1, frame_id, segments, checksum=checksum)


@pytest.mark.parametrize("publish_piece", [publish_loan, publish_segments])
def test_wrong_checksum_drops_only_its_frame_and_names_the_sender(operator_cluster, publish_piece):
    producers = start_run(operator_cluster)
    wrong_checksums = {(SENDERS[1], 3): 0, (SENDERS[0], 6): 12345}
    for frame_id in range(10):
        checksum = tfb.compute_piece_checksum(make_payload(frame_id))
        for name, producer in zip(SENDERS, producers, strict=True):
            publish_piece(producer, frame_id, wrong_checksums.get((name, frame_id), checksum))

    expected = dict.fromkeys(range(10), "saved") | {3: "missing_piece", 6: "missing_piece"}
    for producer in producers:
        assert wait_for_outcomes(producer, 10) == expected
    assert consume_until_final(operator_cluster) == [0, 1, 2, 4, 5, 7, 8, 9]
    for name, frame_id in wrong_checksums:
        assert operator_cluster.run_json("frames", "--id", frame_id)["responsible_nodes"] == [name]
