"""The comparison with `tfb run report`, `tfb events` and `tfb diagnose`."""

import json

import pytest
from synthetic_run import START_UNIX_S, get_failures

from tfb_cluster.checker.records import DROP_REASONS


@pytest.mark.parametrize(("reconstructed_count", "expected"), [(200, {}), (199, {"errors": 1})])
def test_run_report_must_equal_the_totals(run, reconstructed_count, expected):
    directory = run.write_host()
    totals = {"total": 200, "saved": 200, "failed": 0, "lost": 0, "pending": 0}
    totals["reconstructed"] = reconstructed_count
    totals["dropped_by_reason"] = {reason.name.lower(): 0 for reason in DROP_REASONS}
    directory.get_run_report_file(1).write_text(json.dumps(totals))
    report = run.check_promises([directory])
    assert get_failures(report) == expected
    assert report["is_run_report_equal"] == (not expected)


def test_each_fault_is_compared_with_the_first_event_and_finding(run):
    run.add_fault("kill", ["reconstruction-1"], 5, 6)
    run.add_fault("pause", ["scheduler-2"], 10, 11)
    directory = run.write_host()
    events = [
        {"unix_time_us": (START_UNIX_S + time_s) * 1e6, "nodes": [node], "message": "silent"}
        for time_s, node in [(10.2, "scheduler-2"), (10.1, "sender-0"), (5.1, "receiver-1")]
    ]
    directory.events_file.write_text(json.dumps({"events": events}))
    finding = {"nodes": ["scheduler-2"], "cause": "replica_unreachable"}
    directory.get_fault_diagnosis_file(1).write_text(json.dumps({"findings": [finding]}))
    kill, pause = run.check_promises([directory])["diagnoses"]
    assert (kill["events"]["names_target"], kill["diagnose"]) == (True, None)
    assert pause["events"] == {"first_entry": "sender-0: silent", "names_target": False}
    assert pause["diagnose"]["names_target"]
