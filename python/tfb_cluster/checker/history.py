"""Merges the evidence of all hosts into one history of the run."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from itertools import chain

from tfb_cluster.checker.concurrent_runs import list_memberships, select_faults, select_processes
from tfb_cluster.checker.cpu_waits import convert_cpu_waits
from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.frame_index import FrameIndex
from tfb_cluster.checker.intervals import IntervalSet, find_saturation
from tfb_cluster.checker.ledger import Ledger
from tfb_cluster.checker.limits import CLOCK_TOLERANCE_S, DEADLINE_S
from tfb_cluster.checker.records import (
    NEVER,
    Delivery,
    EvidenceError,
    parse_reconstruction_record,
)
from tfb_cluster.checker.summary import HostSummary, ReadoutSummary, summarize_host
from tfb_cluster.checker.summary_file import load_summary
from tfb_cluster.checker.timeline import DISK_LOSS_ACTIONS, STOP_ACTIONS, TimedFault, Timeline
from tfb_cluster.manifest import Fault, Manifest, OutputDirectory
from tfb_cluster.scenario import Action, ConcurrentRun, ProcessId, Role, Scenario


def get_summary_name(run: ConcurrentRun | None) -> str:
    return "summary.zip" if run is None else f"summary_{run.run_id}.zip"


@dataclass
class History:
    """Lists without another remark are indexed by row. Times are seconds since time 0."""

    scenario: Scenario
    index: FrameIndex
    manifests: list[Manifest]
    timeline: Timeline
    ledger: Ledger
    clock_tolerance_s: float
    due_times_s: list[float]  # Of the first piece.
    outcome_times_s: list[float]  # At the first readout; infinite if none received it.
    latencies_s: list[float]  # Negative infinity if no readout received the outcome.
    release_times_s: list[float]  # At the first readout; known only on a single host.
    deliveries: list[list[Delivery]]  # In order of acquisition.
    readouts: list[ReadoutSummary] = field(default_factory=list)  # One per sender with a record.
    piece_count_by_lateness_us: Counter[int] = field(default_factory=Counter)
    cpu_waits: dict[str, IntervalSet] = field(default_factory=dict)  # By node name.
    # With [[run]] tables: the run that all of this is about, when each receiver may be in it, and
    # the faults of all runs.
    run: ConcurrentRun | None = None
    memberships: list[IntervalSet] = field(default_factory=list)
    all_faults: list[TimedFault] = field(default_factory=list)

    def get_decision_time_s(self, row: int) -> float:
        """Returns when the outcome was first seen or, if it never was, when it was due."""
        time_s = self.outcome_times_s[row]
        return time_s if time_s < math.inf else self.due_times_s[row] + DEADLINE_S

    def list_stray_rows(self) -> set[int]:
        """Returns the offered frames whose id a stray piece had."""
        return {
            row
            for event in self.scenario.events
            if event.action == Action.PUBLISH_STRAY_PIECE
            for run in [run for run in self.index.runs if run.start_s <= event.at_s][-1:]
            for row in self.index.find_rows(run.run_id, event.frame_id, event.frame_id)
            if self.index.nominal_times_s[row] >= event.at_s - DEADLINE_S
        }


def _convert_fault(fault: Fault, default_end_s: float, tolerance_s: float) -> TimedFault:
    targets = set(fault.targets)
    if fault.event.action in DISK_LOSS_ACTIONS:
        targets |= {client for node in fault.targets if (client := node.get_client())}
    end_s = default_end_s if fault.end_s is None else fault.end_s
    return TimedFault(
        fault.event,
        frozenset(targets),
        frozenset(fault.peers),
        fault.start_s - tolerance_s,
        end_s + tolerance_s,
    )


def merge_faults(manifests: list[Manifest], tolerance_s: float) -> list[TimedFault]:
    """Joins the shares of one event that different hosts applied."""
    shares_by_event: dict[object, list[TimedFault]] = defaultdict(list)
    for manifest in manifests:
        cleanup_s = math.inf if manifest.cleanup_s is None else manifest.cleanup_s
        occurrences: Counter[object] = Counter()
        for fault in manifest.faults:
            key = (fault.event, manifest.host_index if fault.event.trigger else None)
            occurrences[key] += 1
            shares = shares_by_event[key, occurrences[key]]
            shares.append(_convert_fault(fault, cleanup_s, tolerance_s))
    return [
        TimedFault(
            shares[0].event,
            frozenset().union(*(share.targets for share in shares)),
            frozenset().union(*(share.peers for share in shares)),
            min(share.start_s for share in shares),
            max(share.end_s for share in shares),
        )
        for shares in shares_by_event.values()
    ]


def _get_interruptions(history: History, summary: HostSummary) -> IntervalSet:
    """Returns when a fault kept all of a host's readouts from receiving outcomes."""
    timeline = history.timeline
    indexes = [readout.sender_index for readout in summary.readouts]
    interruptions = (
        timeline.get_intervals(ProcessId(Role.READOUT, index), STOP_ACTIONS)
        | timeline.sender_disconnections[index]
        for index in indexes
    )
    return find_saturation(chain.from_iterable(interruptions), len(indexes))


def _combine(
    select: Callable[[float, float], float], left: list[float], right: list[float]
) -> list[float]:
    return list(map(select, left, right))


def _add_readouts(history: History, summary: HostSummary) -> None:
    """A frame's latency is the highest of the hosts', each on its own clock. A host under a fault
    counts only for frames that no other host has reported.
    """
    history.readouts += summary.readouts
    history.piece_count_by_lateness_us.update(summary.piece_count_by_lateness_us)
    tick_s = summary.tick_ns / 1e9
    due_times_s = [ticks * tick_s for ticks in summary.due_times.tolist()]
    outcome_times_s = [
        math.inf if ticks == NEVER else ticks * tick_s for ticks in summary.outcome_times.tolist()
    ]
    latencies_s = [
        -math.inf if outcome_s == math.inf else outcome_s - due_s
        for due_s, outcome_s in zip(due_times_s, outcome_times_s, strict=True)
    ]
    if history.manifests[0].host_count == 1:
        history.release_times_s = [ticks * tick_s for ticks in summary.release_times.tolist()]
    elif list(interruptions := _get_interruptions(history, summary)):
        for row, (due_s, outcome_s) in enumerate(zip(due_times_s, outcome_times_s, strict=True)):
            if interruptions.overlaps(due_s - DEADLINE_S, outcome_s):
                latencies_s[row] = -math.inf
    history.due_times_s = _combine(min, history.due_times_s, due_times_s)
    history.outcome_times_s = _combine(min, history.outcome_times_s, outcome_times_s)
    history.latencies_s = _combine(max, history.latencies_s, latencies_s)


def _add_deliveries(history: History, summary: HostSummary, findings: Findings) -> None:
    for receiver_index, content in summary.reconstruction_records.items():
        name = ProcessId(Role.RECONSTRUCTION, receiver_index).name
        try:
            deliveries = parse_reconstruction_record(content, receiver_index)
        except EvidenceError as error:
            findings.errors.append(f"{name}: {error}")
            continue
        for delivery in deliveries:
            row = history.index.find_row(delivery.run_id, delivery.frame_id)
            if row is not None:
                history.deliveries[row].append(delivery)
            elif delivery.run_id not in history.index.other_run_ids:
                message = f"delivered a frame that was not offered: {delivery}"
                findings.add_violation(Promise.EXACTLY_ONCE, message, node=name)


def _add_hosts(history: History, directories: list[OutputDirectory], findings: Findings) -> None:
    covered: set[ProcessId] = set()
    for directory, manifest in zip(directories, history.manifests, strict=True):
        findings.errors += manifest.errors
        summary_file = directory.path / get_summary_name(history.run)
        try:
            summary = (
                load_summary(summary_file, history.index)
                if summary_file.exists()
                else summarize_host(
                    directory, history.index, select_processes(manifest.processes, history.run)
                )
            )
        except EvidenceError as error:
            summary = HostSummary(errors=[str(error)])
        findings.errors += summary.errors
        covered.update(manifest.processes)
        for name, unix_times_s in summary.cpu_wait_unix_times_s.items():
            history.cpu_waits[name] = convert_cpu_waits(
                unix_times_s,
                manifest.start_unix_ns / 1e9,
                history.clock_tolerance_s + manifest.max_clock_step_s,
            )
        if summary.readouts:
            _add_readouts(history, summary)
        _add_deliveries(history, summary, findings)
    findings.errors += [
        f"{client.name} has no record, and no fault destroyed its host"
        for client in history.scenario.list_processes(Role.READOUT, Role.RECONSTRUCTION)
        if client not in covered and history.timeline.get_record_loss_s(client) == -math.inf
    ]


def _replay_ledger(ledger: Ledger, directories: list[OutputDirectory], findings: Findings) -> None:
    paths = [directory.ledger_file for directory in directories if directory.ledger_file.exists()]
    if not paths:
        findings.errors.append("no output directory has a ledger export")
        return
    longest_path = max(paths, key=lambda path: path.stat().st_size)
    try:
        with longest_path.open(encoding="utf-8", errors="replace") as lines:
            ledger.replay_records(lines)
    except EvidenceError as error:
        findings.errors.append(str(error))


def load_history(
    directories: list[OutputDirectory],
    external_faults: list[Fault],
    findings: Findings,
    run: ConcurrentRun | None,
) -> History:
    """Raises InputError if a scenario or manifest is unreadable; other defects become findings."""
    scenario = directories[0].load_scenario()
    manifests = [directory.load_manifest() for directory in directories]
    tolerance_s = CLOCK_TOLERANCE_S if manifests[0].host_count > 1 else 0.0
    faults = merge_faults(manifests, tolerance_s) + [
        replace(_convert_fault(fault, math.inf, tolerance_s), is_external=True)
        for fault in external_faults
    ]
    index = FrameIndex(scenario, run)
    memberships = list_memberships(scenario, faults, run) if run else []
    history = History(
        scenario,
        index,
        manifests,
        Timeline(scenario, select_faults(faults, run, memberships) if run else faults),
        Ledger(scenario, index, findings),
        tolerance_s,
        due_times_s=[math.inf] * len(index),
        outcome_times_s=[math.inf] * len(index),
        latencies_s=[-math.inf] * len(index),
        release_times_s=[],
        deliveries=[[] for _ in range(len(index))],
        run=run,
        memberships=memberships,
        all_faults=faults,
    )
    _add_hosts(history, directories, findings)
    _replay_ledger(history.ledger, directories, findings)
    if not history.readouts:
        history.due_times_s = index.nominal_times_s
    for row, deliveries in enumerate(history.deliveries):
        deliveries.sort(key=lambda delivery: delivery.acquire_s)
        if history.latencies_s[row] == -math.inf and history.outcome_times_s[row] < math.inf:
            history.latencies_s[row] = history.outcome_times_s[row] - history.due_times_s[row]
    return history
