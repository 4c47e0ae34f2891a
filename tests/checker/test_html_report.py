"""The HTML report of a scenario and of a ledger export."""

import json
import re
from html.parser import HTMLParser

import pytest
from synthetic_run import RECEIVER_COUNT, SLOT_COUNT, SyntheticRun, list_names

from tfb_cluster.checker.records import Outcome
from tfb_cluster.errors import InputError
from tfb_cluster.report import write_ledger_report

MARKUP = '<script>alert("&")</script>'


class Page(HTMLParser):
    def __init__(self, path):
        super().__init__()
        self.elements = []
        self.texts = []
        self.feed(path.read_text())

    def handle_starttag(self, tag, attrs):
        self.elements.append((tag, dict(attrs)))

    def handle_data(self, data):
        self.texts.append(data)

    def find_all(self, tag, style=None):
        return [keys for name, keys in self.elements if name == tag and keys.get("class") == style]

    def get_figure(self, name):
        return self.texts[self.texts.index(name) + 1]


def test_scenario_report_shows_faults_latency_and_balance(run):
    run.add_fault("kill", ["receiver-1", "receiver-2"], 5, 7)
    run.frames[50].save_frame(3, latency_s=0.25, revoked_receivers=[1])
    run.check_promises()
    page = Page(run.path / "host-0" / "report.html")
    assert "PASS" in page.texts
    assert "kill receiver-1 to 2" in page.texts
    assert page.get_figure("Maximum latency") == "250.0 ms"
    assert len(page.find_all("svg")) == 3
    assert len(page.find_all("circle", "receiver")) == len(page.find_all("rect", "excluded")) == 2
    points = page.find_all("polyline", "primary")[0]["points"].split()
    peak_x, _ = min((point.split(",") for point in points), key=lambda point: float(point[1]))
    assert float(peak_x) == pytest.approx(float(page.find_all("rect", "event")[0]["x"]), abs=3)
    assert not any({"src", "href"} & keys.keys() for _, keys in page.elements)


def test_pass_with_a_lost_frame_is_not_green(run):
    run.check_promises()
    assert Page(run.path / "host-0" / "report.html").find_all("span", "verdict pass")
    run.add_fault("wipe", ["sender-0", "receiver-2"], 5.1, 5.2)
    run.frames[50].lose_frame(5.3)
    assert run.check_promises()["passed"]
    page = Page(run.path / "host-0" / "report.html")
    assert (page.get_figure("Lost"), page.get_figure("Reconstructed")) == ("1", "199")
    assert "1 lost" in page.texts
    assert not page.find_all("span", "verdict pass")


@pytest.mark.parametrize(("duration_s", "is_measured"), [(20, False), (61, True)])
def test_imbalance_needs_a_whole_window(tmp_path, duration_s, is_measured):
    SyntheticRun(tmp_path, duration_s).check_promises()
    figure = Page(tmp_path / "host-0" / "report.html").get_figure("Worst imbalance")
    assert figure.endswith("%") == is_measured


def list_occupancy_points(page):
    points = page.find_all("polyline", "primary")[-1]["points"].split()
    return [tuple(map(float, point.split(","))) for point in points]


def test_dead_farm_has_no_frames_and_no_occupancy(run):
    run.add_fault("kill", list_names("receiver", RECEIVER_COUNT), -0.1, 22)
    for frame in run.frames:
        frame.drop_frame(Outcome.NO_CREDIT, revoked_receivers=[frame.frame_id % RECEIVER_COUNT])
    assert run.check_promises()["passed"]
    page = Page(run.path / "host-0" / "report.html")
    assert "no frames" in page.texts
    assert not page.find_all("span", "verdict pass")
    assert len({y for _, y in list_occupancy_points(page)}) == 1


def test_occupancy_stays_level_through_an_outage(run):
    run.add_fault("kill", ["sender-0"], 5, 17)
    for frame in run.list_frames(5, 15):
        frame.drop_frame(Outcome.MISSING_PIECE, senders=["sender-0"])
    run.check_promises()
    page = Page(run.path / "host-0" / "report.html")
    band = page.find_all("rect", "event")[0]
    start_x, width = float(band["x"]), float(band["width"])
    points = list_occupancy_points(page)
    assert len({y for x, y in points if 0.1 < (x - start_x) / width < 0.8}) == 1


def test_concurrent_run_is_reported_with_its_id_and_its_own_nodes(run):
    run.scenario_suffix = '[[run]]\nsenders = "0-2"\nreceivers = "0-2"'
    for frame in run.frames:
        frame.save_frame(frame.frame_id % 3)
    run.check_promises()
    for name in ("report.html", "report_1.html"):
        texts = Page(run.path / "host-0" / name).texts
        assert "Run 1: 3 senders, 3 receivers, 10 frames/s" in texts
        assert any(f"the {3 * SLOT_COUNT} slots" in text for text in texts)


def render_ledger(tmp_path, lines, run_id=None):
    (tmp_path / "ledger.jsonl").write_text(lines)
    write_ledger_report(tmp_path / "ledger.jsonl", tmp_path / "run.html", run_id)
    return Page(tmp_path / "run.html")


def test_moved_start_is_not_the_start_of_a_run(tmp_path):
    start = {"type": "run_changed", "state": "running", "run_uid": "1", "first_frame_id": 0}
    records = [
        *(start | {"run_id": 1}, {"type": "senders_listed"}),
        *(start | {"run_id": 2}, {"type": "senders_listed"}),
        start | {"run_id": 1},
    ]
    lines = [
        json.dumps({"index": index, "unix_time_us": 0, "end_frame_id": None} | record) + "\n"
        for index, record in enumerate(records)
    ]
    warning = "the export lacks the run's start"
    assert "Run 2" in render_ledger(tmp_path, "".join(lines)).texts
    assert warning not in render_ledger(tmp_path, "".join(lines), 1).texts
    assert warning in render_ledger(tmp_path, "".join(lines[2:]), 1).texts


def test_jobs_that_have_left_have_no_slots(run, tmp_path):
    for index, frame in enumerate(run.frames[10:20]):
        job = {"receiver": f"job-{index}", "capacity_hz": 1}
        frame.add_record(frame.due_s, "receiver_registered", **job)
        frame.add_record(frame.due_s + 0.01, "receiver_changed", has_left=True, **job)
    slot_count = (RECEIVER_COUNT + 1) * SLOT_COUNT
    assert f"Share of the {slot_count} slots." in render_ledger(tmp_path, run.format_ledger()).texts


def test_failed_run_shows_its_violation(run):
    run.frames[50].acquisitions[0].invalid_piece_count = 1
    run.check_promises()
    texts = Page(run.path / "host-0" / "report.html").texts
    assert {"FAIL", "run 1 frame 50", "delivered with invalid_piece_count=1"} <= set(texts)


@pytest.mark.parametrize(("prefix", "newline"), [("", "\n"), ("\ufeff", "\r\n\r\n")])
def test_ledger_report_has_totals_and_keeps_text_as_text(run, tmp_path, prefix, newline):
    run.frames[50].drop_frame(Outcome.MISSING_PIECE, senders=[MARKUP])
    run.frames[60].records.pop()
    run.frames[70].add_record(7, "operator_command", description=MARKUP)
    ledger_file = tmp_path / "ledger.jsonl"
    ledger_file.write_text(prefix + run.format_ledger(), newline="")
    ledger_file.write_bytes(ledger_file.read_bytes().replace(b"\n", newline.encode()))
    write_ledger_report(ledger_file, tmp_path / "run.html")
    page = Page(tmp_path / "run.html")
    figures = [page.get_figure(name) for name in ("Saved", "Reconstructed", "Pending", "Dropped")]
    assert figures == ["199", "198", "1", "1"]
    assert {MARKUP, f"command: {MARKUP}"} <= set(page.texts)
    assert not page.find_all("script")


@pytest.mark.parametrize(
    ("suffix", "run_id", "output_name", "message"),
    [
        ("", 7, "run.html", "no run with run_id=7"),
        ("{", None, "run.html", "line 607 is no ledger record"),
        ("", None, "ledger.jsonl", "the ledger export itself"),
    ],
)
def test_bad_input_is_refused(run, tmp_path, suffix, run_id, output_name, message):
    ledger_file = tmp_path / "ledger.jsonl"
    ledger_file.write_text(run.format_ledger() + suffix)
    with pytest.raises(InputError, match=re.escape(message)):
        write_ledger_report(ledger_file, tmp_path / output_name, run_id)
    assert list(tmp_path.iterdir()) == [ledger_file]
