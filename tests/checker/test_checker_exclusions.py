"""Automatic exclusions, and what operators are told while frames are dropped."""

import json

import pytest
from synthetic_run import SENDER_COUNT, START_UNIX_S, get_failures

from tfb_cluster.checker.records import Outcome, PieceKind


def change_senders(run, boundary_s, is_inclusion):
    """Excludes or includes sender 1, and returns the frames from `boundary_s` on."""
    frames = run.list_frames(boundary_s, run.duration_s)
    indexes = [index for index in range(SENDER_COUNT) if index != 1 or is_inclusion]
    frames[0].add_record(
        boundary_s - 0.01,
        "senders_changed",
        first_frame_id=frames[0].frame_id,
        senders=[f"sender-{index}" for index in indexes],
        excluded_senders=[] if is_inclusion else ["sender-1"],
        included_senders=["sender-1"] if is_inclusion else [],
        is_automatic=True,
    )
    return frames


def write_settings(run, settings):
    directory = run.write_host()
    scenario = directory.scenario_file.read_text()
    directory.scenario_file.write_text(scenario.replace("piece_bytes", settings + "\npiece_bytes"))
    return directory


def write_exclusion(run, boundary_s, piece_count=SENDER_COUNT - 1):
    """Readout 1 dies at 5 s, and the run has no piece of its sender from `boundary_s` on."""
    run.add_fault("kill", ["readout-1"], 5, None)
    for frame in run.list_frames(5, boundary_s):
        frame.drop_frame(Outcome.MISSING_PIECE, senders=["sender-1"])
    for frame in run.list_frames(5, run.duration_s):
        frame.withhold_piece(1, PieceKind.NOT_PUBLISHED)
    for frame in change_senders(run, boundary_s, is_inclusion=False):
        frame.acquisitions[0].piece_count = piece_count
    return write_settings(run, "auto_exclude_after_s = 3")


def write_omissions(run, exclusion_s, inclusion_s):
    """Readout 1 omits every other piece from 1 s to 10 s."""
    run.add_fault("omit_pieces", ["readout-1"], 1, 10, fraction=0.5)
    for frame in run.list_frames(1, exclusion_s)[::2]:
        frame.drop_frame(Outcome.MISSING_PIECE, senders=["sender-1"])
        frame.withhold_piece(1, PieceKind.OMITTED)
    for frame in run.list_frames(exclusion_s, inclusion_s or run.duration_s):
        frame.acquisitions[0].piece_count = SENDER_COUNT - 1
        frame.withhold_piece(1, PieceKind.OMITTED)
    change_senders(run, exclusion_s, is_inclusion=False)
    if inclusion_s is not None:
        change_senders(run, inclusion_s, is_inclusion=True)
    return write_settings(
        run, "auto_exclude_after_s = 4\nauto_exclude_loss_fraction = 0.1\nauto_include_after_s = 4"
    )


@pytest.mark.parametrize(
    ("exclusion_s", "inclusion_s", "expected_message"),
    [
        (7, 15, None),
        (9, 15, "not excluded after auto_exclude_after_s=4"),
        (7, 12, "included, though not healthy for auto_include_after_s=4"),
        (7, 19, "not included after auto_include_after_s=4"),
        (7, None, "not included after auto_include_after_s=4"),
    ],
)
def test_unreliable_sender_leaves_and_returns_when_due(
    run, exclusion_s, inclusion_s, expected_message
):
    report = run.check_promises([write_omissions(run, exclusion_s, inclusion_s)])
    messages = [entry["message"] for entry in report["first_violations"]]
    assert [message.removesuffix(".0") for message in messages] == (
        [expected_message] if expected_message else []
    )
    assert report["run_count"] == 1


@pytest.mark.parametrize(
    ("boundary_s", "expected"), [(8, {}), (6, {"exactly_once": 1}), (10, {"outcome": 1})]
)
def test_exclusion_is_neither_early_nor_late(run, boundary_s, expected):
    assert get_failures(run.check_promises([write_exclusion(run, boundary_s)])) == expected


def test_frame_has_the_pieces_of_its_own_set(run):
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
