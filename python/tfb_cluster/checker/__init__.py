"""Checks a finished run from its records alone. See docs/development/checker.md."""

import gc
import json
import shutil
from pathlib import Path

from tfb_cluster.checker.analysis import analyze_run
from tfb_cluster.checker.concurrent_runs import select_processes
from tfb_cluster.checker.frame_index import FrameIndex
from tfb_cluster.checker.history import get_summary_name
from tfb_cluster.checker.html_content import build_content, build_overview
from tfb_cluster.checker.merged_report import merge_reports
from tfb_cluster.checker.summary import summarize_host
from tfb_cluster.checker.summary_file import save_summary
from tfb_cluster.checker.verdict import Report, build_report, format_verdict
from tfb_cluster.manifest import Fault, OutputDirectory
from tfb_cluster.report import write_report


def _write_reports(directories: list[Path], external_faults: list[Fault]) -> Report:
    runs = OutputDirectory(directories[0]).load_scenario().runs
    reports, contents = [], []
    for run in runs or [None]:
        analysis = analyze_run(directories, external_faults, run)
        reports.append(build_report(analysis))
        contents.append(build_content(analysis, reports[-1]))
        if run is not None:
            write_report(contents[-1], directories[0] / f"report_{run.run_id}.html")
    report = merge_reports(reports) if runs else reports[0]
    content = build_overview(contents, report) if runs else contents[0]
    write_report(content, directories[0] / "report.html")
    (directories[0] / "report.json").write_text(json.dumps(report, indent=2) + "\n")
    return report


def check_run(directories: list[Path], external_faults: list[Fault]) -> int:
    """Writes the reports into the first directory, prints the verdict and returns the exit status.

    `directories` has one output directory per host. Among `external_faults`, a wipe is the
    destruction of a host with its records, and a kill of a node and its client is a power loss.
    """
    gc.disable()  # The history has millions of objects, and no reference cycles.
    try:
        report = _write_reports(directories, external_faults)
    finally:
        gc.enable()
    print(format_verdict(report))
    return 0 if report["passed"] else 1


def compact_records(path: Path) -> None:
    """Replaces one host's records with their summary, which is all that check_run needs."""
    directory = OutputDirectory(path)
    scenario, processes = directory.load_scenario(), directory.load_manifest().processes
    errors = []
    for run in scenario.runs or [None]:
        frames = FrameIndex(scenario, run)
        summary = summarize_host(directory, frames, select_processes(processes, run))
        temporary_file = path / f"{get_summary_name(run)}.new"
        save_summary(summary, frames, temporary_file)
        temporary_file.replace(path / get_summary_name(run))
        errors += summary.errors
    if not errors and directory.record_directory.exists():
        shutil.rmtree(directory.record_directory, ignore_errors=True)  # It can be a mount point.
