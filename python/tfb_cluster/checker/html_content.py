"""Builds the HTML report's content from an analysis."""

import math
from typing import Any

from tfb_cluster.checker.analysis import Analysis
from tfb_cluster.checker.deliveries import convert_ledger_time
from tfb_cluster.checker.findings import MAX_DETAIL_COUNT, Promise
from tfb_cluster.checker.records import DROP_REASONS
from tfb_cluster.checker.verdict import (
    Report,
    format_counts,
    format_frame,
    is_balance_measured,
    list_unreconstructed,
)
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


def _format_totals(report: Report) -> dict[str, str]:
    return {
        "Frames saved": f"{report['frames_saved']:,} of {report['frames_offered']:,}",
        "Reconstructed": f"{report['frames_reconstructed']:,}",
        "Failed": f"{report['frames_failed']:,}",
        "Lost": f"{report['frames_lost']:,}",
        "Drops": format_counts(report["frames_dropped"]),
        "Avoidable drops": f"{report['avoidable_drop_count']:,}",
        "Drop attribution": format_counts(report["drop_attribution"]),
        "Violations": format_counts(report["violations"]),
    }


def _format_measurements(report: Report) -> dict[str, str]:
    has_latency = report["frames_without_latency"] < report["frames_offered"]
    figures = {
        "Median latency": has_latency and f"{report['latency_ms']['p50']:.1f} ms",
        "Maximum latency": has_latency and f"{report['latency_ms']['max']:.1f} ms",
        "Worst imbalance": is_balance_measured(report["balance"])
        and f"{report['balance']['worst_deviation']:.1%}",
    }
    return {name: text or "not measured" for name, text in figures.items()}


def build_overview(contents: list[Content], report: Report) -> Content:
    """`report` is the merged report of the concurrent runs that `contents` describe."""
    idle_count = sum(run_report["frames_saved"] == 0 for run_report in report["runs"])
    return Content(
        f"{len(contents)} concurrent runs",
        is_passed=report["passed"],
        warnings=list_unreconstructed(report)
        + ([f"{idle_count} without frames"] if idle_count else []),
        figures=_format_totals(report),
        parts=contents,
    )


def build_content(analysis: Analysis, report: Report) -> Content:
    history = analysis.history
    scenario, run = history.scenario, history.run
    deviations = analysis.balance.worst_deviations
    receivers = [
        receiver
        for receiver in scenario.list_processes(Role.RECEIVER)
        if run is None or list(history.memberships[receiver.index])
    ]
    slot_count = sum(scenario.receivers[receiver.index].slot_count for receiver in receivers)
    content = Content(
        ("" if run is None else f"Run {run.run_id}: ")
        + f"{len((run or scenario).senders):,} senders, {len(receivers):,} receivers, "
        f"{1000 / scenario.frame_period_ms:.0f} frames/s",
        scenario.duration_s,
        is_passed=report["passed"],
        warnings=list_unreconstructed(report) + ([] if report["frames_saved"] else ["no frames"]),
        figures=_format_totals(report) | _format_measurements(report),
        markers=[
            Marker(fault.start_s, fault.end_s, fault.describe())
            for fault in history.timeline.faults
        ],
        latency_caption="From a frame's first piece to its outcome.",
        slot_count=slot_count,
        occupancy_caption=f"Saved, unreleased frames, as a share of the {slot_count:,} slots.",
        balance_caption=(
            "Largest deviation from the capacity-weighted share in any "
            f"{analysis.balance.window_s:.0f} s window. Grey: healthy in no window."
        ),
        deviation_by_receiver={
            receiver.name: deviations[receiver.index].fraction
            if receiver.index in deviations
            else None
            for receiver in receivers
        },
        tables=_list_tables(report),
    )
    for row, frame in enumerate(history.ledger.frames):
        if history.latencies_s[row] > -math.inf:
            content.add_latency(history.due_times_s[row], history.latencies_s[row] * 1000)
        if frame.outcome in DROP_REASONS:
            content.drop_count_by_bin[get_bin(history.due_times_s[row])] += 1
        if frame.owners:
            save_s = convert_ledger_time(history, frame.ownership_unix_us[0])
            content.slot_change_by_bin[get_bin(save_s)] += 1
        if frame.owners and frame.release_result:
            release_s = convert_ledger_time(history, frame.ownership_unix_us[-1])
            content.slot_change_by_bin[get_bin(release_s)] -= 1
    return content
