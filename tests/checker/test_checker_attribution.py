"""Whom a drop may name."""

import pytest
from synthetic_run import RECEIVER_COUNT, list_names

from tfb_cluster.checker.records import Outcome

FRAME_ID = 60
RECEIVERS = list_names("receiver", RECEIVER_COUNT)


def check_verdict(run, expected):
    report = run.check_promises()
    counts = {"correct": 0, "undetermined": 0, "wrong": 0} | {expected: 1}
    assert report["drop_attribution"] == counts
    assert report["passed"] == (expected != "wrong")


@pytest.mark.parametrize("reason", [Outcome.NO_BANDWIDTH, Outcome.TRANSFER_TIMEOUT])
@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"attribution": "link", "senders": ["sender-1"]}, "correct"),
        ({"attribution": "link", "senders": ["sender-0", "sender-1"]}, "wrong"),
        ({"attribution": "link", "receiver": "receiver-0"}, "wrong"),
        ({"attribution": "link"}, "wrong"),
        ({"attribution": "unreachable", "senders": ["sender-0"]}, "wrong"),
        ({"attribution": "path", "senders": ["sender-1"], "receiver": "receiver-0"}, "correct"),
        ({"attribution": "path", "senders": ["sender-0"], "receiver": "receiver-0"}, "wrong"),
        ({"attribution": "undetermined"}, "undetermined"),
        ({"attribution": "undetermined", "senders": ["sender-1"]}, "wrong"),
    ],
)
def test_drop_of_an_overload_names_no_healthy_node(run, reason, fields, expected):
    run.add_fault("limit_link", ["sender-1"], 4.95, 14.95, link_mbit_s=0.042)
    run.frames[FRAME_ID].drop_frame(reason, **fields)
    check_verdict(run, expected)


def test_peer_of_a_limited_link_has_no_queue(run):
    run.add_fault("limit_link", ["sender-1"], 4.95, 14.95, link_mbit_s=0.042, peers=RECEIVERS)
    run.frames[FRAME_ID].drop_frame(Outcome.NO_BANDWIDTH, attribution="link", receiver="receiver-0")
    check_verdict(run, "wrong")


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"attribution": "unreachable", "senders": ["sender-1"]}, "correct"),
        ({"attribution": "unreachable", "senders": ["sender-0", "sender-1"]}, "wrong"),
        ({"attribution": "unreachable", "receiver": "receiver-0"}, "wrong"),
        ({"attribution": "undetermined"}, "undetermined"),
    ],
)
def test_drop_of_a_partition_names_only_the_cut_sender(run, fields, expected):
    run.add_fault("partition", ["sender-1"], 5.95, 9, peers=RECEIVERS)
    run.frames[FRAME_ID].drop_frame(Outcome.TRANSFER_TIMEOUT, **fields)
    check_verdict(run, expected)
