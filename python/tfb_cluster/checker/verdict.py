"""Builds report.json, and its short form for the terminal."""

from collections import Counter
from typing import Any

from tfb_cluster.checker.analysis import Analysis
from tfb_cluster.checker.attribution import Verdict
from tfb_cluster.checker.findings import MAX_DETAIL_COUNT, Promise, Violation
from tfb_cluster.checker.history import History
from tfb_cluster.checker.limits import BALANCE_WINDOW_S
from tfb_cluster.checker.measurements import (
    count_elections,
    describe_frame,
    measure_latency,
    measure_links,
    measure_resources,
)
from tfb_cluster.checker.records import DROP_REASONS, Outcome

Report = dict[str, Any]

_PRINTED_DETAIL_COUNT = 3  # Per kind.


def _describe_violation(history: History, violation: Violation) -> dict[str, Any]:
    frame = None if violation.row is None else describe_frame(history, violation.row)
    time_s = frame["due_s"] if frame and violation.time_s is None else violation.time_s
    return {
        "promise": violation.promise,
        "message": violation.message,
        "node": violation.node,
        "time_s": time_s,
        "frame": frame,
    }


def _describe_balance(analysis: Analysis) -> dict[str, Any]:
    balance = analysis.balance
    deviations = balance.worst_deviations.values()
    return {
        "worst_deviation": round(
            max((abs(entry.fraction) for entry in deviations), default=0.0), 4
        ),
        "min_healthy_receiver_count": balance.min_healthy_receiver_count,
        "max_healthy_receiver_count": balance.max_healthy_receiver_count,
        "window_s": round(balance.window_s, 3),
    }


def build_report(analysis: Analysis) -> Report:
    history, findings = analysis.history, analysis.findings
    frames = history.ledger.frames
    count_by_outcome = Counter(frame.outcome for frame in frames)
    avoidable_rows = analysis.drops.avoidable_rows
    return {
        "passed": not (findings.counts or findings.errors or avoidable_rows),
        "frames_offered": len(frames),
        "frames_saved": count_by_outcome[Outcome.SAVED],
        "frames_dropped": {
            reason.name.lower(): count_by_outcome[reason] for reason in DROP_REASONS
        },
        "frames_reconstructed": sum(
            any(delivery.done_s is not None for delivery in deliveries)
            for deliveries in history.deliveries
        ),
        "frames_lost": sum(frame.release_result == "lost" for frame in frames),
        "frames_failed": sum(frame.release_result == "failed" for frame in frames),
        "frames_backed_up": sum(bool(frame.backup_unix_us) for frame in frames),
        "max_backup_delay_s": round(analysis.max_backup_delay_s, 3),
        "redelivery_count": sum(len(deliveries[1:]) for deliveries in history.deliveries),
        "avoidable_drop_count": len(avoidable_rows),
        "forced_drop_counts": dict(analysis.drops.forced_count_by_cause),
        "drop_attribution": {
            verdict.value: analysis.drops.count_by_verdict[verdict] for verdict in Verdict
        },
        "overloads": [result.build_summary() for result in analysis.drops.overloads],
        "violations": {promise.value: findings.counts[promise] for promise in Promise},
        "errors": findings.errors,
        "balance": _describe_balance(analysis),
        "election_count": count_elections(history),
        "run_count": history.ledger.runs.count_recorded_runs(),
        "revocation_counts": dict(
            Counter(
                attempt.revocation_cause
                for frame in frames
                for attempt in frame.attempts
                if attempt.revocation_cause
            )
        ),
        "is_run_report_equal": analysis.is_run_report_equal,
        "diagnoses": analysis.diagnoses,
        "active_drop_sample_counts": analysis.active_drop_sample_counts,
        "host_count": history.manifests[0].host_count,
        **measure_resources(history),
        **measure_links(history),
        **measure_latency(history),
        "first_violations": [_describe_violation(history, entry) for entry in findings.details],
        "first_avoidable_drops": [
            describe_frame(history, row) for row in avoidable_rows[:MAX_DETAIL_COUNT]
        ],
    }


def format_frame(frame: dict[str, Any]) -> str:
    return f"run {frame['run_id']} frame {frame['frame_id']}"


def _format_failures(report: Report) -> list[str]:
    lines = [f"error: {error}" for error in report["errors"][:_PRINTED_DETAIL_COUNT]]
    for promise in Promise:
        entries = [entry for entry in report["first_violations"] if entry["promise"] == promise]
        for entry in entries[:_PRINTED_DETAIL_COUNT]:
            subjects = [
                entry["time_s"] is not None and f"{entry['time_s']:.3f} s",
                entry["frame"] and format_frame(entry["frame"]),
                entry["node"],
            ]
            lines.append(f"{promise} ({', '.join(filter(None, subjects))}): {entry['message']}")
    return lines + [
        f"avoidable drop ({frame['due_s']:.3f} s, {format_frame(frame)}): {frame['outcome']}"
        for frame in report["first_avoidable_drops"][:_PRINTED_DETAIL_COUNT]
    ]


def format_counts(counts: dict[str, int]) -> str:
    return ", ".join(f"{count} {name}" for name, count in counts.items() if count) or "none"


def list_unreconstructed(report: Report) -> list[str]:
    counts = {result: report[f"frames_{result}"] for result in ("failed", "lost")}
    return [f"{count:,} {result}" for result, count in counts.items() if count]


def is_balance_measured(balance: dict[str, float]) -> bool:
    return balance["window_s"] >= BALANCE_WINDOW_S and balance["max_healthy_receiver_count"] > 0


def _format_balance(balance: dict[str, float]) -> str:
    if balance["max_healthy_receiver_count"] == 0:
        return "not tested: no receiver was healthy for a whole window"
    return (
        f"within {balance['worst_deviation']:.1%} in {balance['window_s']:.0f} s windows, "
        f"on at least {balance['min_healthy_receiver_count']} healthy receivers"
    )


def _format_result(report: Report) -> str:
    if not report["passed"]:
        return "FAIL"
    if not is_balance_measured(report["balance"]):
        return f"PASS: no violation; no {BALANCE_WINDOW_S:g} s window tested the balance"
    return "PASS: every promise holds"


def format_verdict(report: Report) -> str:
    latency = ", ".join(f"{name} {value:.1f}" for name, value in report["latency_ms"].items())
    return "\n".join(
        [
            *_format_failures(report),
            f"frames      {report['frames_offered']} offered, {report['frames_saved']} saved, "
            f"{report['frames_reconstructed']} reconstructed"
            + "".join(f", {text}" for text in list_unreconstructed(report)),
            f"drops       {format_counts(report['frames_dropped'])}; "
            f"{report['avoidable_drop_count']} avoidable",
            f"attribution {format_counts(report['drop_attribution'])}",
            *(
                f"overload    {entry['start_s']:.1f} to {entry['end_s']:.1f} s: "
                f"{entry['drop_count']} drops, of at most {entry['max_drop_count']}"
                for entry in report["overloads"]
            ),
            f"latency     {latency} ms",
            f"balance     {_format_balance(report['balance'])}",
            f"cpu         {report['cpu_us_per_piece']:.1f} us per piece",
            f"violations  {format_counts(report['violations'])}",
            _format_result(report),
        ]
    )
