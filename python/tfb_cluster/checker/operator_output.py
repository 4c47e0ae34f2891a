"""Compares what the operator commands said with the checker's own results."""

import json
import math
from collections import Counter
from pathlib import Path
from typing import Any

from tfb_cluster.checker.findings import Findings
from tfb_cluster.checker.history import History
from tfb_cluster.checker.limits import INJECTION_DELAY_S
from tfb_cluster.checker.records import DROP_REASONS, Outcome
from tfb_cluster.checker.timeline import TimedFault
from tfb_cluster.manifest import OutputDirectory
from tfb_cluster.scenario import Event, ProcessId, Role


def _load_first_document(paths: list[Path]) -> Any:
    """Returns None if no host has saved the output. The launcher reports a failed command."""
    for path in paths:
        try:
            return json.loads(path.read_bytes())
        except (OSError, ValueError):
            continue
    return None


def _count_run_totals(history: History, run_id: int) -> dict[str, Any]:
    rows = history.ledger.runs.get_rows(run_id)
    frames = history.ledger.frames[rows.start : rows.stop]
    outcomes = Counter(frame.outcome for frame in frames)
    results = Counter(frame.release_result for frame in frames if frame.owners)
    return {
        "total": len(frames),
        "saved": outcomes[Outcome.SAVED],
        "reconstructed": results["reconstructed"],
        "failed": results["failed"],
        "lost": results["lost"],
        "pending": results[None] + outcomes[Outcome.NONE],
        "dropped_by_reason": {reason.name.lower(): outcomes[reason] for reason in DROP_REASONS},
    }


def _compute_live_shares(history: History, run_id: int) -> dict[str, float]:
    """Returns the shares of the run's live frames, for the senders that any set excludes."""
    runs = history.ledger.runs
    live_rows = [
        row
        for row in runs.get_rows(run_id)
        if (frame := history.ledger.frames[row]).owners
        and frame.release_result in (None, "reconstructed")
    ]
    return {
        ProcessId(Role.SENDER, index).name: (
            sum(index not in runs.get_excluded_senders(row) for row in live_rows) / len(live_rows)
        )
        for index in {change.sender_index for change in runs.sender_changes}
        if live_rows
    }


def compare_run_reports(
    history: History, directories: list[OutputDirectory], findings: Findings
) -> bool:
    """Returns whether `tfb run report` gave the checker's totals for every run."""
    are_equal = True
    for run_id in history.ledger.runs.list_run_ids():
        document = _load_first_document(
            [directory.get_run_report_file(run_id) for directory in directories]
        )
        if document is None:
            are_equal = False
            continue
        # The report of an earlier version lacks the later reasons.
        zero_counts = {reason.name.lower(): 0 for reason in DROP_REASONS}
        document["dropped_by_reason"] = zero_counts | document.get("dropped_by_reason", {})
        for key, expected in _count_run_totals(history, run_id).items():
            if document.get(key) != expected:
                are_equal = False
                findings.errors.append(
                    f"`tfb run report` has {key}={document.get(key)} for run_id={run_id}: "
                    f"expected {expected}"
                )
        for name, share in _compute_live_shares(history, run_id).items():
            expected = share * document.get("live_fraction", 1)
            fraction = document.get("sender_live_fractions", {}).get(name)
            if fraction is None or not math.isclose(fraction, expected):
                are_equal = False
                findings.errors.append(
                    f"`tfb run report` has the live fraction {fraction} for {name} in "
                    f"run_id={run_id}: expected {expected}"
                )
    return are_equal


def _judge_entry(fault: TimedFault, entry: Any, text: str) -> dict[str, Any]:
    """An entry about a path may name either end first."""
    named_nodes = entry["nodes"][:1] + (entry["peers"][:1] if fault.peers else [])
    return {
        "first_entry": f"{', '.join(entry['nodes'][:3])}: {text}",
        "names_target": any(process.get_node().name in named_nodes for process in fault.targets),
    }


def _load_findings(history: History, directories: list[OutputDirectory]) -> dict[Event, Any]:
    """Returns the first finding of `tfb diagnose` after each event."""
    findings = {}
    for directory, manifest in zip(directories, history.manifests, strict=True):
        for index, fault in enumerate(manifest.faults):
            document = _load_first_document([directory.get_fault_diagnosis_file(index)])
            if document and document.get("findings"):
                findings[fault.event] = document["findings"][0]
    return findings


def compare_diagnoses(history: History, directories: list[OutputDirectory]) -> list[dict[str, Any]]:
    """Judges, for each fault, the first finding of `tfb diagnose` at its end, and the first entry
    of `tfb events` after its start that names a node.
    """
    findings = _load_findings(history, directories)
    document = _load_first_document([directory.events_file for directory in directories]) or {}
    events = [
        event
        for event in reversed(document.get("events", []))
        if event["nodes"] and not event["message"].endswith(" recovered")
    ]
    diagnoses = []
    for fault in filter(lambda fault: fault.targets, history.timeline.faults):
        start_us = (
            history.manifests[0].start_unix_ns / 1e3 + (fault.start_s - INJECTION_DELAY_S) * 1e6
        )
        event = next((event for event in events if event["unix_time_us"] >= start_us), None)
        finding = findings.get(fault.event)
        diagnoses.append(
            {
                "fault": fault.describe(),
                "start_s": round(fault.start_s, 3),
                "diagnose": finding and _judge_entry(fault, finding, finding["cause"]),
                "events": event and _judge_entry(fault, event, event["message"]),
            }
        )
    return diagnoses
