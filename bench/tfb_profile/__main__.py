"""Records a tfb-cluster run, and prints where its time went."""

import argparse
import sys
from pathlib import Path

from tfb_cluster.checker.findings import Findings
from tfb_cluster.checker.history import load_history
from tfb_cluster.manifest import OutputDirectory
from tfb_profile import phases, usage
from tfb_profile.recorder import record_command
from tfb_profile.waits import format_waits


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python3 -m tfb_profile", description=__doc__)
    commands = parser.add_subparsers(dest="subcommand", required=True)
    record = commands.add_parser("record", help="run a command and sample its processes")
    record.add_argument("--period-s", type=float, default=10, help="between samples of processes")
    record.add_argument("--trace-delay-s", type=float, help="start waits.bt after this time")
    record.add_argument("sample_file", type=Path)
    record.add_argument("command", nargs=argparse.REMAINDER)
    report = commands.add_parser("report", help="print the tables of a checked run")
    report.add_argument("--sample-files", type=Path, nargs="+", default=[], help="one per host")
    report.add_argument("--output-directories", type=Path, nargs="+", required=True)
    return parser.parse_args()


def list_tables(output_paths: list[Path], sample_files: list[Path]) -> list[str]:
    directories = [OutputDirectory(path) for path in output_paths]
    history = load_history(directories, [], Findings(), None)
    ledger_files = [d.ledger_file for d in directories if d.ledger_file.exists()]
    with max(ledger_files, key=lambda path: path.stat().st_size).open() as lines:
        frames_by_id = phases.parse_saved_frames(lines)
    frames = []
    for key, frame in frames_by_id.items():
        row = history.index.find_row(*key)
        if row is not None and history.latencies_s[row] > 0:
            frame.due_s = history.due_times_s[row]
            frame.latency_ms = history.latencies_s[row] * 1000
            frames.append(frame)
    tables = [phases.format_phases(frames), phases.format_slowest_frames(frames)]
    if not sample_files:
        return tables
    start_s, duration_s = history.manifests[0].start_unix_ns / 1e9, history.scenario.duration_s
    pieces_per_s = len(history.index) * len(history.scenario.senders) / duration_s
    samples = [usage.load_samples(path, start_s, start_s + duration_s) for path in sample_files]
    tables.append(usage.format_role_usage(usage.sum_role_usage(samples), pieces_per_s))
    tables.append(usage.format_host_usage(samples))
    for path, host_samples in zip(sample_files, samples, strict=True):
        if (trace_file := path.with_suffix(".trace")).exists():
            roles = {sample["pid"]: sample["role"] for sample in host_samples if "pid" in sample}
            tables.append(format_waits(trace_file.read_text().splitlines(), roles, pieces_per_s))
    return tables


if __name__ == "__main__":
    arguments = parse_arguments()
    if arguments.subcommand == "record":
        sys.exit(
            record_command(
                arguments.command,
                arguments.sample_file,
                arguments.period_s,
                arguments.trace_delay_s,
            )
        )
    print("\n\n".join(list_tables(arguments.output_directories, arguments.sample_files)))
