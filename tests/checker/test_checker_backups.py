"""The 10 s of P7."""

import pytest
from synthetic_run import SyntheticRun, list_names


def count_late_backups(path, backup_s, *faults, holder="receiver-1", return_s=35):
    """The owner of frame 50 is isolated from 5.1 s until `return_s`."""
    run = SyntheticRun(path, duration_s=40)
    run.add_fault("isolate", ["receiver-2"], 5.1, return_s)
    for fault in faults:
        run.add_fault(*fault)
    run.frames[50].save_frame(2, done_s=return_s + 0.3)
    if backup_s is not None:
        run.frames[50].add_record(backup_s, "backup_saved", receiver=holder)
    return run.check_promises()["violations"]["durability"]


@pytest.mark.parametrize(("backup_s", "expected"), [(3.0, 0), (15.1, 0), (15.4, 1), (None, 1)])
def test_frame_of_an_absent_owner_needs_a_backup_within_10_s(tmp_path, backup_s, expected):
    assert count_late_backups(tmp_path, backup_s) == expected


def test_backup_on_the_owner_does_not_count(tmp_path):
    assert count_late_backups(tmp_path, 5.05, holder="receiver-2") == 1


def test_owner_that_returns_within_10_s_needs_no_backup(tmp_path):
    assert count_late_backups(tmp_path, None, return_s=15) == 0


@pytest.mark.parametrize(("backup_s", "expected"), [(22.0, 0), (23.5, 1)])
@pytest.mark.parametrize(
    ("action", "targets"),
    [
        ("kill", ["sender-0"]),
        ("limit_link", ["sender-0"]),
        ("pause", ["scheduler-0", "scheduler-1"]),
        ("drain", list_names("receiver", 4)),
    ],
)
def test_deadline_counts_from_the_end_of_a_fault_that_blocks_backups(
    tmp_path, action, targets, backup_s, expected
):
    assert count_late_backups(tmp_path, backup_s, (action, targets, 7, 12)) == expected


@pytest.mark.parametrize(("action", "target"), [("kill", "scheduler-0"), ("delay", "receiver-1")])
def test_fault_of_one_replica_or_holder_extends_no_deadline(tmp_path, action, target):
    assert count_late_backups(tmp_path, 15.4, (action, [target], 7, 12)) == 1


def test_report_has_the_longest_wait_for_a_backup(tmp_path):
    run = SyntheticRun(tmp_path, duration_s=40)
    run.add_fault("isolate", ["receiver-2"], 5.1, 35)
    run.frames[50].save_frame(2, done_s=35.3)
    run.frames[50].add_record(12.1, "backup_saved", receiver="receiver-1")
    assert run.check_promises()["max_backup_delay_s"] == pytest.approx(7, abs=0.1)
