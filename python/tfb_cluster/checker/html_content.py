"""Builds the HTML report's content from an analysis."""

import math
from typing import Any

from tfb_cluster.checker.analysis import Analysis
from tfb_cluster.checker.findings import MAX_DETAIL_COUNT, Promise
from tfb_cluster.checker.records import DROP_REASONS
from tfb_cluster.checker.verdict import Report, format_counts, format_frame
from tfb_cluster.report.content import Content, Marker, Table, get_bin
from tfb_cluster.scenario import Role


def _tabulate_frames(title: str, frames: list[dict[str, Any]]) -> Table:
    def format_attempt(attempt: dict[str, Any]) -> str:
        cause = attempt["revocation_cause"]
        return f"{attempt['receiver']} at {attempt['age_ms']:.0f} ms" + (
            f" ({cause})" if cause else ""
        )

    return Table(
        title,
        ["Frame", "Due (s)", "Latency (ms)", "Outcome", "Attempts"],
        [
            [
                format_frame(frame),
                frame["due_s"],
                frame["latency_ms"],
                frame["outcome"],
                ", ".join(map(format_attempt, frame["attempts"])),
            ]
            for frame in frames
        ],
    )


def _list_tables(report: Report) -> list[Table]:
    violation_rows = [
        [
            entry["promise"],
            "" if entry["time_s"] is None else f"{entry['time_s']:.3f}",
            format_frame(entry["frame"]) if entry["frame"] else "",
            entry["node"] or "",
            entry["message"],
        ]
        for promise in Promise
        for entry in [e for e in report["first_violations"] if e["promise"] == promise][
            :MAX_DETAIL_COUNT
        ]
    ]
    return [
        Table("Errors", ["Message"], [[error] for error in report["errors"]]),
        Table(
            "First violations", ["Promise", "Time (s)", "Frame", "Node", "Message"], violation_rows
        ),
        _tabulate_frames("First avoidable drops", report["first_avoidable_drops"]),
        _tabulate_frames("Slowest frames", report["slowest_frames"]),
    ]


def _format_figures(report: Report) -> dict[str, str]:
    return {
        "Frames saved": f"{report['frames_saved']:,} of {report['frames_offered']:,}",
        "Drops": format_counts(report["frames_dropped"]),
        "Avoidable drops": f"{report['avoidable_drop_count']:,}",
        "Drop attribution": format_counts(report["drop_attribution"]),
        "Violations": format_counts(report["violations"]),
        "Median latency": f"{report['latency_ms']['p50']:.1f} ms",
        "Maximum latency": f"{report['latency_ms']['max']:.1f} ms",
        "Worst imbalance": f"{report['balance']['worst_deviation']:.1%}",
    }


def build_content(analysis: Analysis, report: Report) -> Content:
    history = analysis.history
    scenario = history.scenario
    deviations = analysis.balance.worst_deviations
    content = Content(
        f"{len(scenario.senders):,} senders, {len(scenario.receivers):,} receivers, "
        f"{1000 / scenario.frame_period_ms:.0f} frames/s",
        scenario.duration_s,
        is_passed=report["passed"],
        figures=_format_figures(report),
        markers=[
            Marker(fault.start_s, fault.end_s, fault.describe())
            for fault in history.timeline.faults
        ],
        latency_caption="From a frame's first piece to its outcome.",
        slot_count=sum(group.slot_count for group in scenario.receivers),
        balance_caption=(
            "Largest deviation from the capacity-weighted share in any "
            f"{analysis.balance.window_s:.0f} s window. Grey: healthy in no window."
        ),
        deviation_by_receiver={
            receiver.name: deviations[receiver.index].fraction
            if receiver.index in deviations
            else None
            for receiver in scenario.list_processes(Role.RECEIVER)
        },
        tables=_list_tables(report),
    )
    for row, frame in enumerate(history.ledger.frames):
        if history.latencies_s[row] > -math.inf:
            content.add_latency(history.due_times_s[row], history.latencies_s[row] * 1000)
        if frame.outcome in DROP_REASONS:
            content.drop_count_by_bin[get_bin(history.due_times_s[row])] += 1
    for uses in analysis.occupancy.possible_uses:
        for start_s, end_s in uses:
            content.slot_change_by_bin[get_bin(start_s)] += 1
            if end_s < math.inf:
                content.slot_change_by_bin[get_bin(end_s)] -= 1
    return content
