"""`tfb-cluster run`: runs a scenario on this machine and checks every promise."""

import argparse
import secrets
import shutil
import tempfile
from collections.abc import Callable
from pathlib import Path

from tfb_cluster import checker
from tfb_cluster.commands.output import initialize_output, lock_output_directory
from tfb_cluster.commands.scenario_source import (
    ScenarioSource,
    add_scenario_arguments,
    load_scenario_source,
)
from tfb_cluster.launch.host_run import run_host
from tfb_cluster.launch.isolation import mount_tmpfs, run_isolated
from tfb_cluster.launch.layout import Layout
from tfb_cluster.launch.live_page import DEFAULT_PAGE_PORT, WorkloadWithPage
from tfb_cluster.launch.placement import Placement
from tfb_cluster.launch.timeline import Timeline
from tfb_cluster.launch.workload import EmulatorWorkload, Workload
from tfb_cluster.manifest import Manifest
from tfb_cluster.network.devices import run_batch
from tfb_cluster.progress import Progress
from tfb_cluster.random_faults import RANDOM_ACTIONS


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_scenario_arguments(parser)
    add_output_arguments(parser)
    add_page_argument(parser)


def add_page_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--page",
        type=int,
        nargs="?",
        const=DEFAULT_PAGE_PORT,
        metavar="PORT",
        help="serve the live page and the API on 127.0.0.1 (default port: %(const)s)",
    )


def add_output_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--output-directory", type=Path, required=True, metavar="DIR", help="gets the report"
    )
    parser.add_argument(
        "--data-directory",
        type=Path,
        default=Path("/var/tmp"),
        metavar="DIR",
        help="a directory on disk, for the temporary scheduler logs (default: %(default)s)",
    )
    parser.add_argument(
        "--keep-records",
        action="store_true",
        help="keep the emulators' raw records (19 bytes per piece) also if the run passes",
    )


def execute_command(arguments: argparse.Namespace) -> int:
    return run_scenario(load_scenario_source(arguments, RANDOM_ACTIONS), arguments)


def run_scenario(source: ScenarioSource, arguments: argparse.Namespace) -> int:
    """`arguments` has the values of add_output_arguments() and add_page_argument()."""

    def check_records(layout: Layout, _: Manifest) -> int:
        exit_code = checker.check_run([layout.output.path], [])
        if exit_code == 0 and not arguments.keep_records:
            checker.compact_records(layout.output.path)
        return exit_code

    workload = (
        EmulatorWorkload(source.scenario)
        if arguments.page is None
        else WorkloadWithPage(source.scenario, arguments.page)
    )
    return launch_cluster(source, arguments, workload, check_records)


def launch_cluster(
    source: ScenarioSource,
    arguments: argparse.Namespace,
    workload: Workload,
    check_records: Callable[[Layout, Manifest], int],
) -> int:
    """Returns the result of `check_records`, which runs after the processes have stopped."""
    scenario = source.scenario
    placement = Placement(scenario)
    manifest = Manifest(processes=placement.list_processes(0))
    output = lock_output_directory(arguments.output_directory)
    initialize_output(output, source, manifest)
    disk_directory = Path(tempfile.mkdtemp(prefix="tfb-", dir=arguments.data_directory.resolve()))
    layout = Layout(arguments.program_directory, output, disk_directory, scenario.storage)

    def run_and_check() -> int:
        run_batch("ip", ["link set lo up"])
        with mount_tmpfs(output.record_directory):
            with mount_tmpfs(layout.memory_directory):
                run_host(
                    placement,
                    layout,
                    Timeline(manifest, Progress()),
                    workload,
                    secrets.token_bytes(),
                )
            exit_code = check_records(layout, manifest)
            keeps_records = arguments.keep_records or exit_code != 0
            if keeps_records:
                shutil.copytree(output.record_directory, disk_directory / "records")
        if keeps_records:
            shutil.move(disk_directory / "records", output.record_directory)
        return exit_code

    return run_isolated(run_and_check, [disk_directory], has_own_network=True)
