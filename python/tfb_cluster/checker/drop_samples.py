"""Checks that operators were told of drops while they lasted, and of no healthy node."""

import json
from bisect import bisect_left
from collections import Counter
from typing import Any

from tfb_cluster.checker.findings import Findings
from tfb_cluster.checker.history import History
from tfb_cluster.checker.limits import DEADLINE_S, HEALTH_MARGIN_S
from tfb_cluster.manifest import OutputDirectory
from tfb_cluster.scenario import ProcessId, Role

# A cause is active for 2 s after its latest drop. The rest allows for the clocks of two hosts.
_ACTIVE_DROP_S = 1.7
_MAX_ERROR_COUNT = 5
# These name the nodes that are full, which a fault elsewhere can cause.
_FULL_NODE_REASONS = ("sender_overflow", "no_free_slot")
_REASONS_WITH_NODES = ("missing_piece", "missing_pieces", "sender_overflow")


def _list_suspects(history: History, start_s: float, end_s: float) -> set[str] | None:
    """Returns the nodes that may be named, or None if no fault explains any drop."""
    faults = [
        fault
        for fault in history.timeline.faults
        if fault.start_s <= end_s and fault.end_s + HEALTH_MARGIN_S >= start_s
    ]
    processes = {process for fault in faults for process in fault.targets | fault.peers}
    if not processes:
        return None
    if history.timeline.majority_outages.overlaps(start_s - HEALTH_MARGIN_S, end_s):
        processes.update(history.scenario.list_processes(Role.SCHEDULER))
    processes.update(
        ProcessId(Role.SENDER, index)
        for index, group in enumerate(history.scenario.senders)
        if group.link_mbit_s or group.delay_ms
    )
    return {process.get_node().name for process in processes}


def _find_defect(history: History, sample: dict[str, Any], time_s: float) -> str | None:
    drops = history.ledger.drop_records
    known_count = bisect_left(drops, (sample["ledger_record_count"], 0))
    is_dropping = known_count > 0 and (
        sample["unix_time_us"] - drops[known_count - 1][1] < _ACTIVE_DROP_S * 1e6
    )
    if is_dropping and not sample["active_drops"]:
        return "shows no active drops, though frames were being dropped"
    # A finding also has the nodes of its earlier drops.
    start_s = 0 if sample["source"] == "diagnose" else time_s - 2 * DEADLINE_S
    suspects = _list_suspects(history, start_s, time_s)
    for drop in sample["active_drops"]:
        if drop["reason"] in _REASONS_WITH_NODES and not drop["nodes"]:
            return f"names no node for {drop['reason']}"
        if suspects is None or drop["reason"] in _FULL_NODE_REASONS:
            continue
        if healthy_nodes := sorted(set(drop["nodes"]) - suspects):
            return f"names the healthy {healthy_nodes[:5]} for {drop['reason']}"
    return None


def check_drop_samples(
    history: History, directories: list[OutputDirectory], findings: Findings
) -> dict[str, int]:
    """Returns, by source, the number of samples that showed active drops."""
    active_counts: Counter[str] = Counter()
    errors = []
    for directory, manifest in zip(directories, history.manifests, strict=True):
        path = directory.drop_sample_file
        # A host that lost power can leave an incomplete last line.
        for line in path.read_text().split("\n")[:-1] if path.exists() else ():
            sample = json.loads(line)
            time_s = sample["unix_time_us"] / 1e6 - manifest.start_unix_ns / 1e9
            active_counts[sample["source"]] += bool(sample["active_drops"])
            if defect := _find_defect(history, sample, time_s):
                errors.append(f"at {time_s:.2f} s, the output of {sample['source']} {defect}")
    findings.errors += errors[:_MAX_ERROR_COUNT]
    return dict(active_counts)
