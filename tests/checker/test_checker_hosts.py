"""Runs on several hosts: summaries, clock offsets and destroyed hosts."""

import pytest
from synthetic_run import get_failures, make_fault

from tfb_cluster.checker.records import Outcome

CLOCK_OFFSETS_S = [0.0, 0.03, -0.015, 0.1]  # Host 3 has only receiver 3.


def test_latency_is_that_of_the_host_that_published_first(run):
    directories = run.write_compact_hosts(CLOCK_OFFSETS_S)
    report = run.check_promises(directories)
    assert get_failures(report) == {}
    assert report["latency_ms"]["max"] == pytest.approx(50, abs=0.25)
    assert not any(directory.record_directory.exists() for directory in directories)


def test_violations_survive_compaction(run):
    run.frames[10].pieces[1].outcome = Outcome.NO_CREDIT
    run.frames[20].pieces[2].outcome_s = run.frames[20].pieces[2].release_s = 4.1
    run.frames[30].pieces[1].release_s = 3.001
    run.frames[43].acquisitions[0].invalid_piece_count = 1
    run.frames[53].acquisitions = []
    assert get_failures(run.check_promises(run.write_compact_hosts(CLOCK_OFFSETS_S))) == {
        "outcome": 2,
        "retention": 1,
        "exactly_once": 1,
        "durability": 1,
    }


def test_missing_host_fails_the_run(run):
    assert (
        get_failures(run.check_promises(run.write_compact_hosts(CLOCK_OFFSETS_S)[:3]))["errors"]
        == 1
    )


def test_corrupt_summary_fails_the_run(run):
    directories = run.write_compact_hosts(CLOCK_OFFSETS_S)
    (directories[1].path / "summary.zip").write_bytes(b"PK")
    assert get_failures(run.check_promises(directories))["errors"] == 1


@pytest.mark.parametrize(
    ("missing_frame_id", "expected"),
    [(None, {}), (51, {"durability": 1}), (151, {"durability": 1})],
)
def test_replaced_host_exempts_only_frames_released_before_its_loss(
    run, missing_frame_id, expected
):
    run.external_faults.append(make_fault("wipe", ["receiver-3"], 5.2, 10))
    run.registrations.append((9.9, 3))
    for frame in run.frames[3:51:4]:
        frame.acquisitions = []  # These records were on the destroyed host.
    run.frames[51].save_frame(3, done_s=10.2)
    for frame in run.frames[55:100:4]:
        frame.save_frame(frame.frame_id % 3)
    if missing_frame_id is not None:
        run.frames[missing_frame_id].acquisitions = []
    assert get_failures(run.check_promises(run.write_compact_hosts(CLOCK_OFFSETS_S))) == expected


def test_isolated_host_does_not_define_the_latency(run):
    run.external_faults.append(make_fault("isolate", ["sender-1"], 19.91, 25))
    piece = run.frames[199].pieces[1]
    piece.outcome_s = piece.release_s = 25.1
    report = run.check_promises(run.write_compact_hosts([0.0] * 4))
    assert get_failures(report) == {}
    assert report["latency_ms"]["max"] == pytest.approx(20, abs=0.25)
