"""Runs every check on the output directories of one run."""

import math
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from tfb_cluster.checker.backups import check_backups
from tfb_cluster.checker.balance import BalanceResult, check_balance
from tfb_cluster.checker.deliveries import check_deliveries
from tfb_cluster.checker.drop_samples import check_drop_samples
from tfb_cluster.checker.drops import DropAnalysis, check_drops
from tfb_cluster.checker.exclusions import check_exclusions
from tfb_cluster.checker.extents import check_overlaps
from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.history import History, load_history
from tfb_cluster.checker.occupancy import Occupancy
from tfb_cluster.checker.operator_output import compare_diagnoses, compare_run_reports
from tfb_cluster.checker.pieces import check_pieces
from tfb_cluster.checker.timeline import Timeline
from tfb_cluster.manifest import Fault, OutputDirectory
from tfb_cluster.scenario import ConcurrentRun, ProcessId, Role


@dataclass
class Analysis:
    history: History
    findings: Findings
    occupancy: Occupancy
    drops: DropAnalysis
    balance: BalanceResult
    is_run_report_equal: bool
    diagnoses: list[dict[str, Any]]
    active_drop_sample_counts: dict[str, int]
    max_backup_delay_s: float


def _check_shares(history: History, occupancy: Occupancy, findings: Findings) -> BalanceResult:
    saves = [
        (history.get_decision_time_s(row), frame.owners[0])
        for row, frame in enumerate(history.ledger.frames)
        if frame.owners
    ]
    capacities_hz = [group.capacity_hz for group in history.scenario.receivers]
    result = check_balance(saves, capacities_hz, occupancy.unhealthy_times)
    for index, deviation in result.violations.items():
        findings.add_violation(
            Promise.BALANCE,
            f"saved {deviation.saved_count} frames in the {result.window_s:.0f} s from this time; "
            f"its share is {deviation.share:.2f}",
            node=ProcessId(Role.RECEIVER, index).name,
            time_s=deviation.window_start_s,
        )
    return result


def _check_memberships(history: History, findings: Findings) -> None:
    for row, frame in enumerate(history.ledger.frames if history.run else []):
        due_s = history.due_times_s[row]
        end_s = math.inf if len(frame.owners) > 1 else history.get_decision_time_s(row)
        for index in {*frame.owners, *(attempt.receiver_index for attempt in frame.attempts)}:
            if not history.memberships[index].overlaps(due_s, end_s):
                node = ProcessId(Role.RECEIVER, index).name
                message = "assigned to a receiver that was not in its run"
                findings.add_violation(Promise.EXACTLY_ONCE, message, row=row, node=node)


def analyze_run(
    paths: list[Path], external_faults: list[Fault], run: ConcurrentRun | None
) -> Analysis:
    findings = Findings()
    directories = [OutputDirectory(path) for path in paths]
    history = load_history(directories, external_faults, findings, run)
    # The operator commands describe all runs together.
    farm_history = (
        replace(history, timeline=Timeline(history.scenario, history.all_faults))
        if run
        else history
    )
    _check_memberships(history, findings)
    check_pieces(history, findings)
    check_deliveries(history, findings)
    max_backup_delay_s = check_backups(history, findings)
    check_exclusions(history, findings)
    occupancy = Occupancy(history)
    occupancy.check_slot_counts(findings)
    check_overlaps(history, findings)
    drops = check_drops(history, occupancy, findings)
    return Analysis(
        history,
        findings,
        occupancy,
        drops,
        _check_shares(history, occupancy, findings),
        compare_run_reports(history, directories, findings),
        compare_diagnoses(history, directories),
        check_drop_samples(farm_history, directories, findings),
        max_backup_delay_s,
    )
