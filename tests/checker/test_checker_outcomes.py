"""P1, the report's figures, and missing evidence."""

import pytest
from synthetic_run import SyntheticRun, get_failures, list_names

from tfb_cluster.checker import summary
from tfb_cluster.checker.records import Outcome, PieceKind
from tfb_cluster.scenario import ProcessId, Role


def test_correct_run_passes_with_its_figures(run):
    run.frames[70].save_frame(2, latency_s=0.35, revoked_receivers=[1])
    run.frames[5].pieces[0].publish_s += 0.004
    report = run.check_promises()
    assert get_failures(report) == {}
    assert (report["frames_offered"], report["frames_saved"]) == (200, 200)
    assert report["latency_ms"] == {"p50": 20, "p99": 20, "p999": 350, "max": 350}
    assert report["generator_lateness_ms_p999"] == 4
    assert report["payload_gb_per_s"] == pytest.approx(200 * 3000 / 20 / 1e9)
    slowest = report["slowest_frames"][0]
    assert (slowest["frame_id"], slowest["due_s"]) == (70, 7)
    assert [attempt["receiver"] for attempt in slowest["attempts"]] == ["receiver-1", "receiver-2"]


@pytest.mark.parametrize(("latency_s", "expected"), [(2.0, {}), (2.001, {"outcome": 1})])
def test_deadline_applies_at_every_readout(run, latency_s, expected):
    piece = run.frames[50].pieces[2]
    piece.outcome_s = piece.release_s = 5 + latency_s
    assert get_failures(run.check_promises()) == expected


def test_violation_names_frame_node_and_time(run):
    run.frames[50].pieces[1].outcome = Outcome.NO_CREDIT
    (violation,) = run.check_promises()["first_violations"]
    assert (violation["promise"], violation["node"]) == ("outcome", "readout-1")
    assert (violation["frame"]["frame_id"], violation["time_s"]) == (50, 5)


@pytest.mark.parametrize("outcome", [Outcome.NONE, Outcome.UNKNOWN, Outcome.DUPLICATE_PIECE])
def test_piece_without_frame_outcome_is_violation(run, outcome):
    run.frames[50].pieces[1].outcome = outcome
    assert get_failures(run.check_promises()) == {"outcome": 1}


@pytest.mark.parametrize(
    ("target", "kill_s", "expected"),
    [
        ("readout-1", 5.01, {}),
        ("readout-1", 7.1, {"outcome": 1}),
        ("readout-0", 5.01, {"outcome": 1}),
    ],
)
def test_killed_readout_exempts_only_its_pending_outcomes(run, target, kill_s, expected):
    piece = run.frames[50].pieces[1]
    piece.outcome, piece.outcome_s, piece.release_s = Outcome.NONE, None, None
    run.add_fault("kill", [target], kill_s, kill_s + 0.01)
    assert get_failures(run.check_promises()) == expected


def test_second_outcome_in_ledger_is_violation(run):
    run.frames[50].add_record(
        6,
        "frames_dropped",
        first_frame_id=50,
        last_frame_id=50,
        reason="no_credit",
        senders=[],
        receiver=None,
    )
    assert get_failures(run.check_promises()) == {"outcome": 1}


def test_second_outcome_at_readout_is_violation(run):
    run.readout_error_count = 1
    assert get_failures(run.check_promises()) == {"outcome": 3}


def test_frame_that_no_readout_published_needs_an_outcome(run):
    frame = run.frames[50]
    frame.drop_frame(Outcome.MISSING_PIECE, senders=list_names("sender", 3))
    for sender_index in range(3):
        frame.withhold_piece(sender_index, PieceKind.OMITTED)
    assert get_failures(run.check_promises()) == {}
    frame.records.clear()
    assert get_failures(run.check_promises()) == {"outcome": 1}


@pytest.mark.parametrize(
    ("named", "expected"),
    [(["sender-1"], {}), (["sender-2"], {"outcome": 1}), ([], {"outcome": 1})],
)
def test_drop_names_the_responsible_sender(run, named, expected):
    run.frames[50].drop_frame(Outcome.MISSING_PIECE, senders=named)
    run.frames[50].withhold_piece(1, PieceKind.OMITTED)
    assert get_failures(run.check_promises()) == expected


@pytest.mark.parametrize(
    ("frame_id", "is_assigned", "outcome_s", "expected"),
    [
        (50, True, 11.0, {}),
        (50, False, 11.0, {"outcome": 1}),  # The sender never began to send the piece.
        (60, True, 11.0, {"outcome": 1}),  # The piece was published during the outage.
        (50, True, 13.1, {"outcome": 1}),  # The majority had long returned.
    ],
)
def test_lost_majority_postpones_only_sent_pieces(run, frame_id, is_assigned, outcome_s, expected):
    run.add_fault("kill", ["scheduler-0", "scheduler-1"], 5.01, 10)
    frame = run.frames[frame_id]
    frame.drop_frame(
        Outcome.SCHEDULER_UNAVAILABLE,
        latency_s=outcome_s - frame.due_s,
        revoked_receivers=[frame_id % 4] if is_assigned else [],
    )
    assert get_failures(run.check_promises()) == expected


@pytest.mark.parametrize(
    "alter",
    [
        lambda path: path.unlink(),
        lambda path: path.write_bytes(path.read_bytes()[:-5]),
        lambda path: path.write_bytes(b"X" + path.read_bytes()[1:]),
    ],
    ids=["missing", "truncated", "corrupt"],
)
@pytest.mark.parametrize("role", [Role.READOUT, Role.RECONSTRUCTION, None])
def test_unreadable_evidence_fails_the_run(run, role, alter):
    directory = run.write_host()
    alter(directory.get_record_file(ProcessId(role, 1)) if role else directory.ledger_file)
    assert get_failures(run.check_promises([directory]))["errors"] == 1


def test_gap_in_ledger_fails_the_run(run):
    run.frames[50].add_record(5, "records_missing", count=3)
    assert get_failures(run.check_promises()) == {"errors": 1}


def test_launcher_error_fails_the_run(run):
    directory = run.write_host()
    manifest = directory.load_manifest()
    manifest.errors.append("receiver-1 exited with status 134")
    directory.save_manifest(manifest)
    assert run.check_promises([directory])["errors"] == manifest.errors


def test_unexplained_gap_in_publications_fails_the_run(run):
    run.frames[50].drop_frame(Outcome.MISSING_PIECE, senders=["sender-1"])
    run.frames[50].withhold_piece(1, PieceKind.NOT_PUBLISHED)
    assert get_failures(run.check_promises()) == {"errors": 1}
    run.add_fault("kill", ["readout-1"], 4.95, 5.05)
    assert get_failures(run.check_promises()) == {}


def test_worker_processes_give_the_same_report(tmp_path, monkeypatch):
    run = SyntheticRun(tmp_path)
    run.frames[50].pieces[2].outcome_s -= 0.01
    run.frames[60].pieces[1].release_s = 6.0
    expected = run.check_promises()
    monkeypatch.setattr(summary, "PIECES_PER_WORKER", 1)
    assert run.check_promises() == expected
