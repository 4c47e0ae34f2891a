"""Checks the drops of each overload: P9."""

import math
from dataclasses import dataclass
from typing import Any

from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.history import History
from tfb_cluster.checker.ledger import LedgerFrame
from tfb_cluster.checker.overloads import Overload, find_overloads
from tfb_cluster.checker.records import Outcome

# An overload can also delay a transfer that has begun, or a sender's status.
_OVERLOAD_REASONS = (Outcome.NO_BANDWIDTH, Outcome.TRANSFER_TIMEOUT, Outcome.MISSING_PIECE)


@dataclass(frozen=True)
class OverloadResult:
    overload: Overload
    dropped_rows: list[int]  # Those that nothing else forces.
    max_drop_count: int

    @property
    def forced_rows(self) -> list[int]:
        return self.dropped_rows[: self.max_drop_count]

    def build_summary(self) -> dict[str, Any]:
        return {
            "start_s": round(self.overload.start_s, 3),
            "end_s": round(self.overload.end_s, 3),
            "bottleneck_nodes": sorted(self.overload.bottleneck_names)[:10],
            "frame_count": len(self.overload.drop_allowances),
            "drop_count": len(self.dropped_rows),
            "max_drop_count": self.max_drop_count,
        }


def _can_cause_drop(overload: Overload, frame: LedgerFrame) -> bool:
    if frame.outcome == Outcome.SCHEDULER_UNAVAILABLE:
        return overload.limits_scheduler_cpu and frame.attribution == "scheduler_load"
    return frame.outcome in _OVERLOAD_REASONS


def _check_overload(
    history: History, overload: Overload, causes: dict[int, str | None], findings: Findings
) -> OverloadResult:
    rows = [
        row
        for row, cause in causes.items()
        if cause is None
        and _can_cause_drop(overload, history.ledger.frames[row])
        and overload.covers_drop(history.get_decision_time_s(row))
    ]
    allowances = (value for row, value in overload.drop_allowances.items() if not causes.get(row))
    result = OverloadResult(overload, rows, math.floor(math.fsum(allowances)))
    node = min(overload.bottleneck_names)
    for row in rows[result.max_drop_count :]:
        message = f"the overload cost {len(rows)} frames: expected at most {result.max_drop_count}"
        findings.add_violation(Promise.GOODPUT, message, row=row, node=node)
    return result


def check_goodput(
    history: History, causes: dict[int, str | None], findings: Findings
) -> list[OverloadResult]:
    """`causes` has, for the row of each dropped frame, what else forces its drop."""
    overloads = find_overloads(
        history.scenario,
        history.timeline.faults,
        history.index.nominal_times_s,
        history.manifests[0].host_count,
    )
    results = [_check_overload(history, overload, causes, findings) for overload in overloads]
    covered_rows = {row for result in results for row in result.dropped_rows}
    for row, cause in causes.items():
        is_unexplained = cause is None and row not in covered_rows
        if is_unexplained and history.ledger.frames[row].outcome == Outcome.NO_BANDWIDTH:
            message = "dropped as no_bandwidth, though nothing was overloaded in the last 2 s"
            findings.add_violation(Promise.GOODPUT, message, row=row)
    return results
