"""The HTML report of a ledger with continued runs, capacity changes and archived records."""

import json
import re

import pytest

from tfb_cluster.report import write_ledger_report
from tfb_cluster.report.ledger_content import build_ledger_content


def make_run(run_id, state, first_frame_id, end_frame_id=None):
    keys = {"first_frame_id": first_frame_id, "end_frame_id": end_frame_id}
    return {"type": "run_changed", "run_id": run_id, "state": state, **keys}


def make_registration(receiver, capacity_hz=10):
    keys = {"receiver": receiver, "slot_count": 4, "capacity_hz": capacity_hz}
    return {"type": "receiver_registered", **keys}


def make_frames(run_id, first_frame_id, receivers):
    """One reconstructed frame for each letter of `receivers`."""
    return [
        {"run_id": run_id, "frame_id": frame_id, "receiver": receiver, **keys}
        for frame_id, receiver in enumerate(receivers, first_frame_id)
        for keys in (
            {"type": "frame_saved", "is_copy": False, "payload_bytes": 1, "age_us": 1},
            {"type": "frame_released", "result": "reconstructed"},
        )
    ]


def make_range(record_type, first_frame_id, last_frame_id, **keys):
    keys |= {"first_frame_id": first_frame_id, "last_frame_id": last_frame_id}
    return {"type": record_type, "run_id": 1, **keys}


REGISTRATIONS = [make_registration("a"), make_registration("b")]
SERIES = [
    *REGISTRATIONS,
    make_run(1, "running", 0),
    *make_frames(1, 0, "ab"),
    make_run(1, "stopping", 0, 2),
    make_run(2, "running", 2),
    *make_frames(2, 2, "ab"),
    make_run(1, "stopped", 0, 2),
    {"type": "leader_elected", "replica": "sched-2"},
    *make_frames(2, 4, "abab"),
    make_run(2, "stopped", 2, 8),
]


@pytest.fixture
def render_ledger(tmp_path):
    def render_records(records, run_id=None):
        lines = [
            json.dumps({"unix_time_us": 1000 * index, **record})
            for index, record in enumerate(records)
        ]
        (tmp_path / "ledger.jsonl").write_text("\n".join(lines))
        write_ledger_report(tmp_path / "ledger.jsonl", tmp_path / "run.html", run_id)
        return (tmp_path / "run.html").read_text()

    return render_records


def parse_figures(page):
    return dict(re.findall(r"<dt>(.*?)</dt><dd>(.*?)</dd>", page))


def parse_deviations(page):
    return {name: float(value) for name, value in re.findall(r"(\w): ([-+][\d.]+)%", page)}


@pytest.mark.parametrize("run_id", [None, 2])
def test_continued_run_has_its_frames_and_events(render_ledger, run_id):
    page = render_ledger(SERIES, run_id)
    assert {"Saved": "6", "Pending": "0"}.items() <= parse_figures(page).items()
    assert "leader elected: sched-2" in page


def test_shares_follow_the_capacity_of_their_time(render_ledger):
    records = [
        *REGISTRATIONS,
        make_run(1, "running", 0),
        *make_frames(1, 0, "abab"),
        {"type": "receiver_changed", "receiver": "a", "capacity_hz": 30},
        *make_frames(1, 4, "aaab"),
        make_registration("a"),
        *make_frames(1, 8, "aaab"),
        make_run(1, "stopped", 0, 12),
        make_registration("b", capacity_hz=99),
    ]
    assert parse_deviations(render_ledger(records)) == {"a": 0, "b": 0}


def test_concurrent_runs_count_only_their_own_receivers(render_ledger):
    def start_run(run_id, *names):
        selection = {"names": names, "excluded_names": [], "labels": {}}
        return make_run(run_id, "running", 0) | {"receiver_selection": selection}

    def assign_receiver(name, run_id):
        keys = {"receiver": name, "capacity_hz": 10, "assigned_run_id": run_id}
        return {"type": "receiver_changed", "unix_time_us": 5_000_000, **keys}

    records = [
        *REGISTRATIONS,
        make_registration("c"),
        start_run(1),
        *make_frames(1, 0, "abc"),
        assign_receiver("c", 0),
        start_run(2, "[c-d]"),
        make_registration("d"),
        *make_frames(2, 0, "cd"),
        *make_frames(1, 3, "abab"),
        {"type": "run_continued", "run_id": 3, "previous_run_id": 1},
        start_run(3),
        *make_frames(3, 7, "ab"),
    ]
    page = render_ledger(records, 1)
    assert parse_deviations(page) == {"a": 0, "b": 0, "c": 0}
    assert "slots at each time, at most 12." in page
    for run_id, names in ((2, "cd"), (3, "ab")):
        page = render_ledger(records, run_id)
        assert parse_deviations(page) == dict.fromkeys(names, 0)
        assert re.search(r"the 8 slots\.|at most 8\.", page)


def test_archived_registrations_leave_only_balance_and_slots_unknown(render_ledger):
    page = render_ledger(SERIES[SERIES.index(make_run(2, "running", 2)) :])
    assert (parse_figures(page)["Saved"], parse_deviations(page)) == ("6", {})
    assert page.count("Unknown: the receivers") == 2


def test_totals_are_those_of_the_run_report(render_ledger):
    drop = {"reason": "missing_piece", "senders": [], "receiver": None}
    records = [
        *REGISTRATIONS,
        make_run(1, "running", 10),
        make_range("frames_dropped", 8, 10, **drop),
        *make_frames(1, 11, "a"),
        *make_frames(1, 1_000_000, "b"),
        make_range("frame_records_lost", 12, 13, outcome="saved"),
        make_range("frame_records_lost", 14, 14, outcome="unknown"),
        make_range("frames_dropped", 15, 99, **drop),
        make_run(1, "stopped", 10, 16),
    ]
    expected = {"Saved": "3", "Reconstructed": "1", "Pending": "0", "Unknown": "3", "Dropped": "2"}
    assert expected.items() <= parse_figures(render_ledger(records)).items()


@pytest.mark.parametrize(
    ("run_id", "expected_counts"), [(1, ("4", "3", "1", "0")), (2, ("2", "2", "0", "0"))]
)
def test_restored_frames_count_with_their_results(render_ledger, run_id, expected_counts):
    records = [
        *REGISTRATIONS,
        make_run(1, "running", 0),
        make_range("frame_records_lost", 0, 0, outcome="saved", result="failed"),
        make_range("frame_records_lost", 1, 5, outcome="saved", result="reconstructed"),
        make_run(2, "running", 4),
        make_range("frames_inherited", 4, 5, outcome="saved", run_id=2, previous_run_id=1),
        make_run(1, "stopped", 0, 4),
        make_run(2, "stopped", 4, 6),
    ]
    figures = parse_figures(render_ledger(records, run_id))
    assert (
        tuple(map(figures.get, ("Saved", "Reconstructed", "Failed", "Pending"))) == expected_counts
    )
    assert "Unknown" not in figures


def test_moved_frame_frees_the_slot_of_its_former_owner():
    frame = {"run_id": 1, "frame_id": 0, "payload_bytes": 1, "age_us": 1}
    records = [*REGISTRATIONS, make_run(1, "running", 0)]
    for receiver in "ab":
        records.append({"type": "frame_assigned", "receiver": receiver, **frame})
        records.append(
            {"type": "frame_saved", "receiver": receiver, "is_copy": receiver == "b", **frame}
        )
    records.append({"type": "frame_released", "receiver": "b", "result": "reconstructed", **frame})

    def count_occupied_slots(record_count):
        lines = [json.dumps({"unix_time_us": 0, **record}) for record in records[:record_count]]
        return sum(build_ledger_content(lines, None).slot_change_by_bin.values())

    assert [count_occupied_slots(count) for count in range(4, 9)] == [1, 1, 2, 1, 0]


def test_drop_says_how_many_senders_it_does_not_list(render_ledger):
    senders = [f"s{index}" for index in range(7)]
    drop = make_range(
        "frames_dropped", 0, 3, reason="missing_piece", senders=senders, receiver=None
    )
    page = render_ledger([*REGISTRATIONS, make_run(1, "running", 0), drop])
    assert "s0, s1, s2, s3, s4, 2 more senders" in page
