"""Checks that the frames of an absent receiver get a backup within the 10 s of P7."""

import math
from collections.abc import Iterator
from itertools import chain

from tfb_cluster.checker.deliveries import convert_ledger_time, is_sender_copy_lost
from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.history import History
from tfb_cluster.checker.intervals import Interval, IntervalSet, find_saturation
from tfb_cluster.checker.limits import BACKUP_DEADLINE_S, INJECTION_DELAY_S
from tfb_cluster.checker.timeline import STOP_ACTIONS, TimedFault
from tfb_cluster.scenario import NETWORK_ACTIONS, Action, Role

# After SIGTERM, a receiver keeps running until its frames are released.
_ABSENCE_ACTIONS = (STOP_ACTIONS - {Action.TERMINATE}) | {Action.ISOLATE}
_SLOWING_ACTIONS = NETWORK_ACTIONS - {Action.ISOLATE}


def _slows_every_backup(fault: TimedFault) -> bool:
    """A fault of receivers does not, because others can be the holders."""
    return fault.event.action in _SLOWING_ACTIONS and not any(
        {process.role for process in side} == {Role.RECEIVER}
        for side in (fault.targets, fault.peers)
    )


def _find_blocked_times(history: History) -> IntervalSet:
    """Returns when backups lack a majority, a sender, a healthy holder or spare bandwidth."""
    timeline = history.timeline
    receivers = history.scenario.list_processes(Role.RECEIVER)
    receiver_faults = (timeline.get_intervals(receiver, set(Action)) for receiver in receivers)
    return IntervalSet(
        chain(
            timeline.majority_outages,
            timeline.receiver_outages,
            *timeline.sender_outages,
            find_saturation(chain.from_iterable(receiver_faults), len(receivers)),
            (
                (fault.start_s, fault.end_s)
                for fault in timeline.faults
                if _slows_every_backup(fault) or fault.peers.issuperset(receivers)
            ),
            (
                (history.due_times_s[row], history.get_decision_time_s(row))
                for row, frame in enumerate(history.ledger.frames)
                if frame.attribution == "link"
            ),
        )
    )


def _list_exposures(
    history: History, row: int, absences: list[IntervalSet]
) -> Iterator[tuple[int, Interval]]:
    """Yields each owner's index with each time in which it has the frame and is absent."""
    frame = history.ledger.frames[row]
    times_s = [convert_ledger_time(history, time_us) for time_us in frame.ownership_unix_us]
    for owner, save_s, end_s in zip(frame.owners, times_s, [*times_s[1:], math.inf], strict=False):
        for absence_start_s, absence_end_s in absences[owner]:
            yield owner, (max(save_s, absence_start_s), min(end_s, absence_end_s))


def _compute_deadline_s(start_s: float, blocked_times: IntervalSet) -> float:
    for blocked_start_s, blocked_end_s in blocked_times:
        if blocked_start_s <= start_s + BACKUP_DEADLINE_S:
            start_s = max(start_s, blocked_end_s)
    return start_s + BACKUP_DEADLINE_S


def check_backups(history: History, findings: Findings) -> float:
    """Returns the longest time for which a frame of an absent owner had no backup."""
    max_exposure_s = 0.0
    receivers = history.scenario.list_processes(Role.RECEIVER)
    absences = [history.timeline.get_intervals(node, _ABSENCE_ACTIONS) for node in receivers]
    blocked_times = _find_blocked_times(history)
    tolerance_s = INJECTION_DELAY_S + 2 * history.clock_tolerance_s
    tolerance_s += max(manifest.max_clock_step_s for manifest in history.manifests)
    for row, frame in enumerate(history.ledger.frames):
        for owner, (start_s, end_s) in _list_exposures(history, row, absences):
            if end_s <= start_s:
                continue
            times_us = [time for holder, time in frame.backup_unix_us.items() if holder != owner]
            backup_s = convert_ledger_time(history, min(times_us)) if times_us else math.inf
            deadline_s = _compute_deadline_s(start_s, blocked_times)
            if math.isfinite(min(backup_s, end_s)):
                max_exposure_s = max(max_exposure_s, min(backup_s, end_s) - start_s)
            is_late = min(backup_s, end_s) > deadline_s + tolerance_s
            if is_late and not is_sender_copy_lost(history, row, deadline_s):
                findings.add_violation(
                    Promise.DURABILITY,
                    f"no backup until {min(backup_s, end_s):.3f} s, though its owner was absent "
                    f"from {start_s:.3f} s: expected one by {deadline_s:.3f} s",
                    row=row,
                    node=receivers[owner].name,
                )
    return max_exposure_s
