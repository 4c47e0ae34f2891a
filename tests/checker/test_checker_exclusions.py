"""Automatic exclusions, and what operators are told while frames are dropped."""

import json

import pytest
from synthetic_run import SENDER_COUNT, START_UNIX_S, get_failures

from tfb_cluster.checker.records import Outcome, PieceKind


def write_exclusion(run, boundary_s, piece_count=SENDER_COUNT - 1):
    """Readout 1 dies at 5 s, and run 2 continues without its sender from `boundary_s` on."""
    run.add_fault("kill", ["readout-1"], 5, None)
    for frame in run.list_frames(5, boundary_s):
        frame.drop_frame(Outcome.MISSING_PIECE, senders=["sender-1"])
    for frame in run.list_frames(5, run.duration_s):
        frame.withhold_piece(1, PieceKind.NOT_PUBLISHED)
    later_frames = run.list_frames(boundary_s, run.duration_s)
    for frame in later_frames:
        frame.acquisitions[0].piece_count = piece_count
        for _, record in frame.records:
            record["run_id"] = 2
    first = later_frames[0]
    keys = {"run_id": 2, "first_frame_id": first.frame_id}
    senders = {"excluded_senders": ["sender-1"], "included_senders": []}
    first.add_record(boundary_s - 0.01, "run_continued", previous_run_id=1, **keys, **senders)
    first.add_record(99, "run_changed", first_frame_id=0, end_frame_id=first.frame_id)
    first.add_record(99, "run_changed", end_frame_id=len(run.frames), **keys)
    directory = run.write_host()
    scenario = directory.scenario_file.read_text()
    directory.scenario_file.write_text(
        scenario.replace("piece_bytes", "auto_exclude_after_s = 3\npiece_bytes")
    )
    return directory


@pytest.mark.parametrize(
    ("boundary_s", "expected"), [(8, {}), (6, {"exactly_once": 1}), (10, {"outcome": 1})]
)
def test_exclusion_is_neither_early_nor_late(run, boundary_s, expected):
    assert get_failures(run.check_promises([write_exclusion(run, boundary_s)])) == expected


def test_frame_has_the_pieces_of_its_own_run(run):
    directory = write_exclusion(run, 8, piece_count=SENDER_COUNT)
    assert set(get_failures(run.check_promises([directory]))) == {"exactly_once"}


@pytest.mark.parametrize(
    ("nodes", "expected_error"),
    [
        (["sender-1"], None),
        (None, "shows no active drops"),
        ([], "names no node"),
        (["sender-0", "sender-1"], "names the healthy ['sender-0']"),
    ],
)
def test_sample_during_drops_names_the_failed_node_alone(run, nodes, expected_error):
    directory = write_exclusion(run, 8)
    sample = {"source": "status", "unix_time_us": (START_UNIX_S + 10) * 10**6}
    sample["ledger_record_count"] = 10**6
    sample["active_drops"] = [] if nodes is None else [{"reason": "missing_piece", "nodes": nodes}]
    directory.drop_sample_file.write_text(json.dumps(sample) + "\n")
    errors = run.check_promises([directory])["errors"]
    assert [expected_error in error for error in errors] == ([True] if expected_error else [])
