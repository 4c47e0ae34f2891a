"""The HTML report of a scenario and of a ledger export."""

import re
from html.parser import HTMLParser

import pytest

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
