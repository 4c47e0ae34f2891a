"""`tfb-cluster check`: checks every promise against the output directories of a run's hosts.

The reports are written to the first directory.
"""

import argparse
import gzip
import shutil
from pathlib import Path

from tfb_cluster import checker
from tfb_cluster.errors import InputError
from tfb_cluster.host_faults import load_host_faults
from tfb_cluster.manifest import Manifest, OutputDirectory


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("directories", type=Path, nargs="+", metavar="DIR", help="one per host")
    parser.add_argument(
        "--host-faults",
        type=Path,
        metavar="FILE",
        help="the faults that hit whole hosts from outside; see docs/development/multi-host.md",
    )


def execute_command(arguments: argparse.Namespace) -> int:
    outputs = [OutputDirectory(path) for path in arguments.directories]
    manifests = [output.load_manifest() for output in outputs]
    _check_same_run(outputs, manifests)
    host_faults = []
    if arguments.host_faults is not None:
        host_faults = load_host_faults(arguments.host_faults, outputs[0].load_scenario(), manifests)
    for output in outputs:
        if output.compressed_ledger_file.exists():
            with (
                gzip.open(output.compressed_ledger_file) as source,
                output.ledger_file.open("wb") as destination,
            ):
                shutil.copyfileobj(source, destination)
    return checker.check_run(arguments.directories, host_faults)


def _check_same_run(outputs: list[OutputDirectory], manifests: list[Manifest]) -> None:
    paths_by_host: dict[int, Path] = {}
    for output, manifest in zip(outputs, manifests, strict=True):
        if abs(manifest.start_unix_ns - manifests[0].start_unix_ns) > 10**9 // 2:
            raise InputError(f"{output.path} and {outputs[0].path} are from different runs")
        if manifest.host_index in paths_by_host:
            raise InputError(
                f"{output.path} and {paths_by_host[manifest.host_index]} are both from the host "
                f"with index {manifest.host_index}"
            )
        paths_by_host[manifest.host_index] = output.path
