"""Checks that senders are excluded and included automatically when due, and never before."""

import math

from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.history import History
from tfb_cluster.checker.intervals import IntervalSet
from tfb_cluster.checker.limits import DEADLINE_S, INJECTION_DELAY_S, RECOVERY_S
from tfb_cluster.checker.run_records import SenderChange
from tfb_cluster.checker.timeline import STOP_ACTIONS
from tfb_cluster.scenario import Action, ProcessId, Role

# A dead sender may cost frames for this much longer than its auto_exclude_after_s.
_EXCLUSION_MARGIN_S = 1.0
# A sender may stay excluded for this much longer than its auto_include_after_s: it restarts, counts
# each frame 0.85 s late, passes a test of its paths, and returns 0.6 s after the decision.
_INCLUSION_MARGIN_S = 4.0
_MAX_BACKOFF_FACTOR = 64
# Random omissions are certain to exceed a limit only with this margin, and this many of them.
_LOSS_MARGIN_FACTOR = 2
_MIN_OMISSION_COUNT = 20


class _SenderCheck:
    def __init__(
        self, history: History, index: int, outages: list[IntervalSet], findings: Findings
    ) -> None:
        self._history = history
        self._index = index
        self._all_outages = outages
        self._findings = findings
        self._group = history.scenario.senders[index]
        self._node = ProcessId(Role.SENDER, index)
        self._changes = [
            change for change in history.ledger.runs.sender_changes if change.sender_index == index
        ]
        self._faults = IntervalSet(
            (fault.start_s, fault.end_s + RECOVERY_S)
            for fault in history.timeline.faults
            if any(process.get_node() == self._node for process in fault.targets | fault.peers)
        )

    def check_changes(self) -> None:
        if self._group.auto_exclude_after_s is not None:
            self._check_exclusions_not_late(self._group.auto_exclude_after_s)
        factor = 1
        for change, next_change in zip(self._changes, [*self._changes[1:], None], strict=False):
            if change.is_inclusion:
                continue
            self._check_exclusion_not_early(change)
            is_same_run = next_change is not None and next_change.run_id == change.run_id
            self._check_inclusion(change, next_change if is_same_run else None, factor)
            factor = min(2 * factor, _MAX_BACKOFF_FACTOR) if is_same_run else 1

    def _add_violation(self, promise: Promise, message: str, row: int) -> None:
        self._findings.add_violation(promise, message, row=row, node=self._node.name)

    def _get_time_s(self, change: SenderChange) -> float:
        return self._history.index.nominal_times_s[change.row]

    def _list_heavy_omissions(self, duration_s: float) -> IntervalSet:
        """Returns when the readout omits far more than its limit in every `duration_s`."""
        frame_count = duration_s * 1e9 / self._history.scenario.frame_period_ns
        min_fraction = max(
            _LOSS_MARGIN_FACTOR * (self._group.auto_exclude_loss_fraction or 0),
            _MIN_OMISSION_COUNT / frame_count,
        )
        readout = ProcessId(Role.READOUT, self._index)
        return IntervalSet(
            (fault.start_s, fault.end_s)
            for fault in self._history.timeline.get_faults(readout, {Action.OMIT_PIECES})
            if fault.event.fraction >= min_fraction
        )

    def _is_cluster_healthy(self, start_s: float, end_s: float) -> bool:
        """No change is due while a scheduler fails, or most senders do."""
        failed_count = sum(outages.overlaps(start_s, end_s) for outages in self._all_outages)
        has_scheduler_fault = self._history.timeline.scheduler_faults.overlaps(start_s, end_s)
        return 2 * failed_count <= len(self._all_outages) and not has_scheduler_fault

    def _check_exclusion_not_early(self, change: SenderChange) -> None:
        """Faults must have hit the sender or its readout for about the configured time."""
        delay_s = self._group.auto_exclude_after_s
        # The drops that show a fraction follow their frames by the deadline.
        lag_s = DEADLINE_S if self._group.auto_exclude_loss_fraction else 0
        if delay_s is None or not any(
            start_s + delay_s - _EXCLUSION_MARGIN_S - INJECTION_DELAY_S
            <= self._get_time_s(change)
            <= end_s + lag_s
            for start_s, end_s in self._faults
        ):
            message = f"excluded, though no fault lasted for auto_exclude_after_s={delay_s}"
            self._add_violation(Promise.EXACTLY_ONCE, message, change.row)

    def _check_exclusions_not_late(self, delay_s: float) -> None:
        failures = [(*outage, 0.0) for outage in self._all_outages[self._index]]
        if self._group.auto_exclude_loss_fraction:
            failures += [(*fault, DEADLINE_S) for fault in self._list_heavy_omissions(delay_s)]
        for start_s, end_s, lag_s in failures:
            due_s = start_s + lag_s + delay_s + _EXCLUSION_MARGIN_S
            row = self._history.index.find_row_after(start_s, due_s - start_s)
            if (
                row is not None
                and due_s <= end_s
                and self._is_cluster_healthy(start_s, due_s)
                and self._index not in self._history.ledger.runs.get_excluded_senders(row)
            ):
                message = f"not excluded after auto_exclude_after_s={delay_s}"
                self._add_violation(Promise.OUTCOME, message, row)

    def _check_inclusion(
        self, exclusion: SenderChange, inclusion: SenderChange | None, max_factor: int
    ) -> None:
        """`max_factor` is the backoff if every earlier exclusion of the run counts."""
        delay_s = self._group.auto_include_after_s
        excluded_s = self._get_time_s(exclusion)
        included_s = math.inf if inclusion is None else self._get_time_s(inclusion)
        if inclusion is not None and inclusion.is_automatic:
            failures = self._all_outages[self._index] | self._list_heavy_omissions(delay_s or 1)
            # The sender's evidence can be as old as the deadline.
            if (
                delay_s is None
                or included_s < excluded_s + delay_s
                or failures.overlaps(included_s - max(delay_s, DEADLINE_S), included_s - DEADLINE_S)
            ):
                message = f"included, though not healthy for auto_include_after_s={delay_s}"
                self._add_violation(Promise.OUTCOME, message, inclusion.row)
        if delay_s is None:
            return
        # Any fault may begin the time again.
        wait_s = max_factor * delay_s + _INCLUSION_MARGIN_S
        start_s = excluded_s
        for fault in self._history.timeline.faults:
            if fault.start_s <= start_s + wait_s and fault.targets:
                start_s = max(start_s, fault.end_s)
        row = self._history.index.find_row_after(excluded_s, start_s + wait_s - excluded_s)
        if row is not None and included_s > start_s + wait_s:
            message = f"not included after auto_include_after_s={delay_s}"
            self._add_violation(Promise.OUTCOME, message, row)


def check_exclusions(history: History, findings: Findings) -> None:
    timeline = history.timeline
    outages = [
        disconnections | timeline.get_intervals(ProcessId(Role.READOUT, index), STOP_ACTIONS)
        for index, disconnections in enumerate(timeline.sender_disconnections)
    ]
    for index in range(len(outages)):
        _SenderCheck(history, index, outages, findings).check_changes()
