"""Combines the reports of concurrent runs into one report.json. See docs/development/checker.md."""

from collections.abc import Callable
from functools import partial
from itertools import chain
from typing import Any

from tfb_cluster.checker.verdict import Report


def _merge_tables(combine: Callable[[list[Any]], Any], tables: list[dict[str, Any]]) -> Any:
    keys = dict.fromkeys(chain.from_iterable(tables))
    return {key: combine([table[key] for table in tables if key in table]) for key in keys}


def _join_lists(lists: list[list[Any]]) -> list[Any]:
    """An entry about the cluster is in several."""
    entries: list[Any] = []
    for entry in chain.from_iterable(lists):
        if entry not in entries:
            entries.append(entry)
    return entries


def _merge_balances(balances: list[dict[str, Any]]) -> dict[str, Any]:
    return {
        **_merge_tables(sum, balances),
        "worst_deviation": max(balance["worst_deviation"] for balance in balances),
        "window_s": min(balance["window_s"] for balance in balances),
    }


# The other values describe the cluster, and are equal in all reports.
_KEYS_BY_COMBINATION: dict[Callable[[list[Any]], Any], str] = {
    all: "passed is_run_report_equal",
    sum: "frames_offered frames_saved frames_reconstructed frames_lost frames_failed "
    "frames_backed_up redelivery_count avoidable_drop_count run_count frames_without_latency "
    "payload_gb_per_s",
    max: "max_backup_delay_s generator_lateness_ms_p999",
    partial(_merge_tables, sum): "frames_dropped forced_drop_counts drop_attribution violations "
    "revocation_counts",
    partial(_merge_tables, max): "latency_ms limited_links",
    _join_lists: "overloads errors diagnoses slowest_frames first_violations first_avoidable_drops",
    _merge_balances: "balance",
}


def merge_reports(reports: list[Report]) -> Report:
    merged = {**reports[0], "runs": reports}
    for combine, keys in _KEYS_BY_COMBINATION.items():
        for key in merged.keys() & keys.split():
            merged[key] = combine([report[key] for report in reports])
    return merged
