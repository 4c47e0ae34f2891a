"""Whom a drop may name."""

from datetime import UTC, datetime

import pytest
from synthetic_run import RECEIVER_COUNT, START_UNIX_S, list_names

from tfb_cluster.checker import compact_records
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


def log_cpu_wait(directory, node, time_s):
    time = datetime.fromtimestamp(START_UNIX_S + time_s, UTC).strftime("%Y-%m-%dT%H:%M:%S.000Z")
    directory.log_directory.mkdir()
    line = f"time={time} level=info node={node} event=cpu_wait stall_ms=900 timer_lateness_ms=0\n"
    (directory.log_directory / f"{node.partition('-')[0]}.log").write_text(line)


@pytest.mark.parametrize("is_compact", [False, True])
@pytest.mark.parametrize(
    ("reason", "attribution", "starved_node", "log_time_s", "expected"),
    [
        (Outcome.TRANSFER_TIMEOUT, "cpu", "sender-1", 8, "correct"),
        (Outcome.MISSING_PIECE, "cpu", "sender-1", 8, "correct"),
        (Outcome.TRANSFER_TIMEOUT, "unreachable", "sender-1", 8, "wrong"),
        (Outcome.TRANSFER_TIMEOUT, "link", "sender-1", 8, "wrong"),
        (Outcome.TRANSFER_TIMEOUT, "cpu", "sender-0", 8, "wrong"),
        (Outcome.MISSING_PIECE, "cpu", "sender-0", 8, "wrong"),
        (Outcome.TRANSFER_TIMEOUT, "cpu", "sender-1", 4, "wrong"),
        (Outcome.TRANSFER_TIMEOUT, "cpu", "sender-1", 11, "wrong"),
    ],
)
def test_measured_cpu_wait_justifies_a_name_but_no_drop(
    run, is_compact, reason, attribution, starved_node, log_time_s, expected
):
    run.frames[FRAME_ID].drop_frame(reason, attribution=attribution, senders=["sender-1"])
    directory = run.write_host()
    log_cpu_wait(directory, starved_node, log_time_s)
    if is_compact:
        compact_records(directory.path)
    report = run.check_promises([directory])
    assert report["drop_attribution"][expected] == 1
    assert report["avoidable_drop_count"] == 1
