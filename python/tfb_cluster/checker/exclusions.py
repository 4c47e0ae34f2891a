"""Checks `auto_exclude_after_s`: a sender is excluded when it is due, and never before."""

from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.history import History
from tfb_cluster.checker.intervals import IntervalSet
from tfb_cluster.checker.limits import INJECTION_DELAY_S, RECOVERY_S
from tfb_cluster.checker.timeline import STOP_ACTIONS
from tfb_cluster.scenario import ProcessId, Role

# A dead sender may cost frames for this much longer than its auto_exclude_after_s.
_EXCLUSION_MARGIN_S = 1.0


def _check_not_early(history: History, index: int, rows: range, findings: Findings) -> None:
    """Faults must have hit the sender or its readout for about the configured time."""
    group = history.scenario.senders[index]
    faults = IntervalSet(
        (fault.start_s, fault.end_s + RECOVERY_S)
        for fault in history.timeline.faults
        if any(
            process.get_node() == ProcessId(Role.SENDER, index)
            for process in fault.targets | fault.peers
        )
    )
    boundary_s = history.index.nominal_times_s[rows.start]
    delay_s = group.auto_exclude_after_s
    if delay_s is None or not any(
        start_s + delay_s - _EXCLUSION_MARGIN_S - INJECTION_DELAY_S <= boundary_s <= end_s
        for start_s, end_s in faults
    ):
        message = f"excluded, though no fault lasted for auto_exclude_after_s={delay_s}"
        node = ProcessId(Role.SENDER, index).name
        findings.add_violation(Promise.EXACTLY_ONCE, message, row=rows.start, node=node)


def _check_not_late(history: History, outages: list[IntervalSet], findings: Findings) -> None:
    """No exclusion is due while a scheduler fails, or most senders do."""
    for index, group in enumerate(history.scenario.senders):
        if group.auto_exclude_after_s is None:
            continue
        for start_s, end_s in outages[index]:
            due_s = start_s + group.auto_exclude_after_s + _EXCLUSION_MARGIN_S
            row = history.index.find_row_after(start_s, due_s - start_s)
            failed_count = sum(other.overlaps(start_s, due_s) for other in outages)
            if (
                row is not None
                and due_s <= end_s
                and 2 * failed_count <= len(outages)
                and not history.timeline.scheduler_faults.overlaps(start_s, due_s)
                and index not in history.ledger.series.get_excluded_senders(row)
            ):
                message = f"not excluded after auto_exclude_after_s={group.auto_exclude_after_s}"
                node = ProcessId(Role.SENDER, index).name
                findings.add_violation(Promise.OUTCOME, message, row=row, node=node)


def check_exclusions(history: History, findings: Findings) -> None:
    timeline = history.timeline
    outages = [
        disconnections | timeline.get_intervals(ProcessId(Role.READOUT, index), STOP_ACTIONS)
        for index, disconnections in enumerate(timeline.sender_disconnections)
    ]
    _check_not_late(history, outages, findings)
    for index, rows in history.ledger.series.list_exclusions():
        _check_not_early(history, index, rows, findings)
