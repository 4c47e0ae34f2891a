"""Runs every check on the output directories of one run."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tfb_cluster.checker.balance import BalanceResult, check_balance
from tfb_cluster.checker.deliveries import check_deliveries
from tfb_cluster.checker.drop_samples import check_drop_samples
from tfb_cluster.checker.drops import DropAnalysis, check_drops
from tfb_cluster.checker.exclusions import check_exclusions
from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.history import History, load_history
from tfb_cluster.checker.occupancy import Occupancy
from tfb_cluster.checker.operator_output import compare_diagnoses, compare_run_reports
from tfb_cluster.checker.pieces import check_pieces
from tfb_cluster.manifest import Fault, OutputDirectory
from tfb_cluster.scenario import ProcessId, Role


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


def analyze_run(paths: list[Path], external_faults: list[Fault]) -> Analysis:
    findings = Findings()
    directories = [OutputDirectory(path) for path in paths]
    history = load_history(directories, external_faults, findings)
    check_pieces(history, findings)
    check_deliveries(history, findings)
    check_exclusions(history, findings)
    occupancy = Occupancy(history)
    occupancy.check_slot_counts(findings)
    drops = check_drops(history, occupancy, findings)
    return Analysis(
        history,
        findings,
        occupancy,
        drops,
        _check_shares(history, occupancy, findings),
        compare_run_reports(history, directories, findings),
        compare_diagnoses(history, directories),
        check_drop_samples(history, directories, findings),
    )
