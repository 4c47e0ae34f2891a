"""Restricts the evidence to one [[run]], so that no fault of another run explains a defect."""

import math
from dataclasses import replace

from tfb_cluster.checker.intervals import IntervalSet
from tfb_cluster.checker.timeline import TimedFault
from tfb_cluster.scenario import Action, ConcurrentRun, ProcessId, Role, Scenario


def select_processes(processes: list[ProcessId], run: ConcurrentRun | None) -> list[ProcessId]:
    """Removes the senders and the readouts of the other runs."""
    return [
        process
        for process in processes
        if run is None or process.get_node().role != Role.SENDER or process.index in run.senders
    ]


def list_memberships(
    scenario: Scenario, faults: list[TimedFault], run: ConcurrentRun
) -> list[IntervalSet]:
    """Returns, by receiver, when it may be in `run`. During a move, it may be in either run."""
    memberships = []
    for receiver in scenario.list_processes(Role.RECEIVER):
        intervals = []
        start_s = -math.inf if receiver.index in run.receivers else math.inf
        for fault in sorted(faults, key=lambda fault: fault.start_s):
            if fault.event.action != Action.ASSIGN_RECEIVERS or receiver not in fault.targets:
                continue
            if scenario.runs[fault.event.run_index] == run:
                start_s = min(start_s, fault.start_s)
            else:
                intervals.append((start_s, fault.end_s))
                start_s = math.inf
        intervals.append((start_s, math.inf))
        memberships.append(IntervalSet(entry for entry in intervals if entry[0] < math.inf))
    return memberships


def select_faults(
    faults: list[TimedFault], run: ConcurrentRun, memberships: list[IntervalSet]
) -> list[TimedFault]:
    """Keeps the schedulers, the run's senders, and the receivers that it has at any time."""

    def select_side(processes: frozenset[ProcessId]) -> frozenset[ProcessId]:
        return frozenset(
            process
            for process in select_processes(list(processes), run)
            if process.get_node().role != Role.RECEIVER or list(memberships[process.index])
        )

    selected = []
    for fault in faults:
        part = replace(fault, targets=select_side(fault.targets), peers=select_side(fault.peers))
        if bool(part.targets) == bool(fault.targets) and bool(part.peers) == bool(fault.peers):
            selected.append(part)
    return selected
