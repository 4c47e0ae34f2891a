"""`tfb-cluster host`: runs one host's share of a scenario that spans several machines.

Run it on every host with the same options but --host-index, and again on a host that has failed.
The hosts do not coordinate: they follow --start-time. Give all output directories to `check`.
The scenario's links are declared to the system, but not emulated: limit them from outside.
"""

import argparse
import gzip
import re
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from tfb_cluster import checker
from tfb_cluster.commands.output import initialize_output, lock_output_directory
from tfb_cluster.commands.scenario_source import (
    ScenarioSource,
    add_scenario_arguments,
    load_scenario_source,
)
from tfb_cluster.errors import InputError
from tfb_cluster.launch.host_run import SharedSchedule, run_host
from tfb_cluster.launch.isolation import mount_tmpfs, run_isolated
from tfb_cluster.launch.layout import Layout
from tfb_cluster.launch.placement import Placement
from tfb_cluster.launch.timeline import Timeline
from tfb_cluster.launch.workload import EmulatorWorkload, Workload
from tfb_cluster.manifest import Manifest, OutputDirectory
from tfb_cluster.progress import Progress
from tfb_cluster.random_faults import RANDOM_ACTIONS
from tfb_cluster.scenario import NETWORK_ACTIONS, Scenario
from tfb_cluster.toml_table import Integer, Number, convert_value

_MAX_HOST_COUNT = 100_000
_MIN_SECRET_BYTES = 16


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_scenario_arguments(parser)
    add_host_arguments(parser)


def add_host_arguments(parser: argparse.ArgumentParser) -> None:
    for option, value_type, metavar, description in (
        ("--hosts", str, "LIST", "names or addresses, separated by commas, as in gpu[1-40],disk7"),
        ("--host-index", int, "INDEX", "this host's position in LIST, from 0"),
        ("--start-time", int, "UNIX_S", "the time of the first frame; allow for the start-up"),
        ("--secret-file", Path, "FILE", "a secret that all hosts share; the keys derive from it"),
        ("--data-directory", Path, "DIR", "a directory on disk, for the scheduler logs"),
        ("--output-directory", Path, "DIR", "gets this host's records; use tmpfs"),
    ):
        parser.add_argument(
            option, type=value_type, required=True, metavar=metavar, help=description
        )
    parser.add_argument(
        "--dedicated-schedulers",
        action="store_true",
        help="run only the scheduler replicas on the first hosts",
    )
    parser.add_argument(
        "--sender-host-count",
        type=int,
        default=0,
        metavar="COUNT",
        help="run the senders on this many hosts, and the receivers on those after them",
    )
    parser.add_argument(
        "--settle-s",
        type=float,
        default=20,
        metavar="SECONDS",
        help="time from the end of the load to the shutdown (default: %(default)s)",
    )


def execute_command(arguments: argparse.Namespace) -> int:
    source = load_scenario_source(arguments, RANDOM_ACTIONS - NETWORK_ACTIONS)
    return launch_host(
        source,
        arguments,
        EmulatorWorkload(source.scenario),
        lambda layout, _: checker.compact_records(layout.output.path),
    )


def launch_host(
    source: ScenarioSource,
    arguments: argparse.Namespace,
    workload: Workload,
    compact_records: Callable[[Layout, Manifest], None],
) -> int:
    """`arguments` has the values of add_host_arguments()."""
    scenario = source.scenario
    _check_scenario(scenario)
    placement, schedule = (
        _build_placement(arguments, scenario),
        _build_schedule(arguments, scenario),
    )
    secret = _read_secret(arguments.secret_file)
    output = lock_output_directory(arguments.output_directory)
    manifest = _load_interrupted_manifest(output, arguments)
    if manifest is None:
        manifest = Manifest(
            host_index=arguments.host_index,
            host_count=len(placement.hosts),
            has_dedicated_schedulers=placement.has_dedicated_schedulers,
            sender_host_count=placement.sender_host_count,
            processes=placement.list_processes(arguments.host_index),
            start_unix_ns=arguments.start_time * 10**9,
        )
        initialize_output(output, source, manifest)
    name = f"tfb-{arguments.start_time}-{arguments.host_index}"
    disk_directory = arguments.data_directory.resolve() / name
    disk_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    output.record_directory.mkdir(exist_ok=True)
    layout = Layout(arguments.program_directory, output, disk_directory, scenario.storage)
    timeline = Timeline(manifest, Progress())

    def run_and_compact() -> int:
        with mount_tmpfs(layout.memory_directory):
            run_host(placement, layout, timeline, workload, secret, schedule)
        compact_records(layout, timeline.manifest)
        shutil.rmtree(disk_directory)  # Only now: an interrupted host restarts with it.
        _compact_output(output, arguments.host_index)
        return 1 if timeline.manifest.errors else 0

    return run_isolated(run_and_compact, [], has_own_network=False)


def _check_scenario(scenario: Scenario) -> None:
    keys = [f'action = "{e.action}"' for e in scenario.events if e.action in NETWORK_ACTIONS]
    if keys:
        raise InputError(
            f"{keys[0]} needs `tfb-cluster run`: `host` does not change the network; "
            "give external network faults to `tfb-cluster check --host-faults`"
        )


def expand_hosts(text: str) -> tuple[str, ...]:
    hosts: list[str] = []
    for item in text.split(","):
        match = re.fullmatch(r"([\w.-]*)\[([0-9]+)-([0-9]+)\]([\w.-]*)|[\w.-]+", item.strip())
        if match is None or (match[2] and not 0 <= int(match[3]) - int(match[2]) < _MAX_HOST_COUNT):
            raise InputError(f"--hosts has {item!r}: expected a name, or a range as in gpu[1-40]")
        if match[2] is None:
            hosts.append(match[0])
        else:
            numbers = range(int(match[2]), int(match[3]) + 1)
            hosts += [f"{match[1]}{number:0{len(match[2])}}{match[4]}" for number in numbers]
    if len(set(hosts)) < max(2, len(hosts)):
        raise InputError(f"--hosts {text} is invalid: expected at least 2 hosts, all different")
    return tuple(hosts)


def _build_placement(arguments: argparse.Namespace, scenario: Scenario) -> Placement:
    hosts = expand_hosts(arguments.hosts)
    for option, value in (
        ("--host-index", arguments.host_index),
        ("--sender-host-count", arguments.sender_host_count),
    ):
        convert_value("command line", option, value, Integer(0, len(hosts) - 1))
    return Placement(scenario, hosts, arguments.dedicated_schedulers, arguments.sender_host_count)


def _build_schedule(arguments: argparse.Namespace, scenario: Scenario) -> SharedSchedule:
    settle_s = convert_value("command line", "--settle-s", arguments.settle_s, Number(5, 3600))
    shutdown_time = arguments.start_time + scenario.duration_s + settle_s
    if time.time() > shutdown_time:
        raise InputError(
            f"--start-time {arguments.start_time} is too early: the run ended at "
            f"{shutdown_time:.0f}, and the time is {time.time():.0f}"
        )
    return SharedSchedule(arguments.start_time, settle_s)


def _read_secret(path: Path) -> bytes:
    secret = path.read_bytes().strip()
    if len(secret) < _MIN_SECRET_BYTES:
        raise InputError(
            f"--secret-file {path} has {len(secret)} bytes: expected at least {_MIN_SECRET_BYTES}"
        )
    return secret


def _load_interrupted_manifest(
    output: OutputDirectory, arguments: argparse.Namespace
) -> Manifest | None:
    """Returns the manifest if this host has already taken part in this run."""
    if not output.manifest_file.exists():
        return None
    manifest = output.load_manifest()
    start_time = round(manifest.start_unix_ns / 1e9)
    is_same_run = (start_time, manifest.host_index) == (arguments.start_time, arguments.host_index)
    return manifest if is_same_run else None


def _compact_output(output: OutputDirectory, host_index: int) -> None:
    if host_index != 0:
        output.cluster_file.unlink()  # It lists all nodes: its copies would dominate the output.
    if output.ledger_file.exists():
        with (
            output.ledger_file.open("rb") as source,
            gzip.open(output.compressed_ledger_file, "wb", compresslevel=6) as destination,
        ):
            shutil.copyfileobj(source, destination)
        output.ledger_file.unlink()
