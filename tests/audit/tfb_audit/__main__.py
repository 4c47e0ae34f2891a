"""Audits the guarantees under load and faults. docs/development/audit.md describes the commands."""

import argparse
import dataclasses
import json
import shutil
import sys
from contextlib import redirect_stdout
from pathlib import Path

from tfb_cluster.commands import host, run
from tfb_cluster.commands.scenario_source import ScenarioSource
from tfb_cluster.errors import InputError, SetupError, print_error
from tfb_cluster.launch.layout import Layout
from tfb_cluster.manifest import Manifest
from tfb_cluster.scenario_writer import format_scenario

from .clock_steps import ClockMonitor
from .history import History
from .host_record import read_record, write_record
from .plan import Plan
from .report import check_history
from .scenario import build_scenario
from .workload import AuditWorkload, collect_record

PLAN_FIELDS = [field for field in dataclasses.fields(Plan) if field.name != "host_count"]
RECORD_FILE_NAME = "record.json.xz"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tfb_audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run_parser = commands.add_parser("run", help="run and check a cluster on this machine")
    run.add_output_arguments(run_parser)
    host_parser = commands.add_parser("host", help="run one host's share of a cluster")
    host.add_host_arguments(host_parser)
    for command in (run_parser, host_parser):
        programs = Path(__file__).resolve().parents[3] / "build" / "bin"
        command.add_argument("--program-directory", type=Path, default=programs)
        for field in PLAN_FIELDS:
            options = {"action": "store_true"} if field.type is bool else {"type": field.type}
            flag = "--" + field.name.replace("_", "-")
            command.add_argument(flag, default=field.default, help="%(default)s", **options)
    check = commands.add_parser("check", help="merge and check the records of all hosts")
    check.add_argument("directories", type=Path, nargs="+", help="their output directories")
    return parser.parse_args()


def check_directories(directories: list[Path]) -> int:
    records = [read_record(directory / RECORD_FILE_NAME) for directory in directories]
    report = check_history(History(records))
    print(json.dumps(report, indent=1), file=sys.__stdout__, flush=True)
    return 1 if report["violations"] else 0


def launch_audit(arguments: argparse.Namespace) -> int:
    host_count = len(host.expand_hosts(arguments.hosts)) if arguments.command == "host" else 1
    values = {field.name: getattr(arguments, field.name) for field in PLAN_FIELDS}
    plan = Plan(**values, host_count=host_count)
    scenario = build_scenario(plan)
    workload = AuditWorkload(plan, ClockMonitor())
    source = ScenarioSource(scenario, format_scenario(scenario, f"Generated from {plan}.").encode())

    def save_record(layout: Layout, manifest: Manifest) -> None:
        write_record(
            layout.output.path / RECORD_FILE_NAME, collect_record(workload, layout, manifest)
        )
        if host_count > 1:
            shutil.rmtree(layout.output.record_directory)

    def save_and_check_record(layout: Layout, manifest: Manifest) -> int:
        save_record(layout, manifest)
        return check_directories([layout.output.path])

    with redirect_stdout(sys.stderr):  # Standard output has only the report.
        if host_count > 1:
            return host.launch_host(source, arguments, workload, save_record)
        return run.launch_cluster(source, arguments, workload, save_and_check_record)


def main() -> int:
    arguments = parse_arguments()
    try:
        if arguments.command == "check":
            return check_directories(arguments.directories)
        return launch_audit(arguments)
    except (InputError, SetupError, OSError) as error:
        print_error(error)
        return 2


if __name__ == "__main__":
    sys.exit(main())
