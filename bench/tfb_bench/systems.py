"""Builds and runs the programs that are compared."""

import json
import subprocess
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

from tfb_bench.workload import Measurement, Workload

# Takes the workload, the duration in seconds and the seed.
SystemRunner = Callable[[Workload, int, int], Measurement]

SYSTEM_NAMES = ("current", "baseline", "tcp", "zmq", "sendfile")
PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = PROJECT_DIRECTORY / "build"

_QUANTILES = ("p50", "p99", "p999", "max")
_DEADLINE_MS = 2000
_WARMUP_S = 2
_CONNECTIONS_PER_S = 25_000  # Sets how long the static baselines get to connect.
_SLOT_BYTES_PER_S = 500e6  # Likewise for `sendfile` to allocate its slots.
# Like tfb-cluster, the static baselines run in a network namespace of their own.
_NAMESPACE_PREFIX = [
    *("unshare", "--map-root-user", "--net", "sh", "-c"),
    *('ip link set lo up && ulimit -n "$(ulimit -Hn)" && exec "$@"', "sh"),
]


class BenchmarkError(Exception):
    """A system could not be built or started."""


def _run_program(arguments: list[str], exit_codes: tuple[int, ...] = (0,)) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    if result.returncode not in exit_codes:
        raise BenchmarkError(
            f"{' '.join(arguments)} exited with status {result.returncode}: "
            f"{(result.stderr or result.stdout)[-2000:]}"
        )
    return result.stdout


def _run_tfb(launcher: Path, workload: Workload, duration_s: int, seed: int) -> Measurement:
    with tempfile.TemporaryDirectory(prefix="tfb-bench-") as directory:
        scenario_file, output_directory = Path(directory, "input.toml"), Path(directory, "output")
        scenario_file.write_text(workload.format_scenario(duration_s, seed))
        arguments = [launcher, "run", scenario_file, "--output-directory", output_directory]
        _run_program(list(map(str, arguments)), exit_codes=(0, 1))
        report = json.loads((output_directory / "report.json").read_text())
    figures = {f"{name}_ms": report["latency_ms"][name] for name in _QUANTILES}
    for key in ("cpu_us_per_piece", "busiest_scheduler_cores", "startup_s"):
        figures[key] = report[key]
    figures["node_cores"] = report["cpu_cores"]["sender"] + report["cpu_cores"]["receiver"]
    figures["node_us_per_piece"] = workload.convert_to_us_per_piece(figures["node_cores"])
    figures["sender_cores"] = report["cpu_cores"]["sender"]
    figures["scheduler_cores"] = report["cpu_cores"]["scheduler"]
    figures["emulator_cores"] = report["cpu_cores"]["emulator"]
    if wire_time_ms := workload.get_wire_time_ms():
        figures["p50_over_wire_time"] = figures["p50_ms"] / wire_time_ms
    if workload.link_mbit_s:
        keys = {"link_drop_fraction", "tcp_segments_per_piece"} & report.keys()
        figures |= {key: report[key] for key in sorted(keys)}
    for role, byte_count in report["max_private_bytes"].items():
        figures[f"{role}_private_mb"] = byte_count / 1e6
    return Measurement(
        report["passed"] and report["frames_saved"] == report["frames_offered"], figures
    )


def _run_static_baseline(
    transport: str, workload: Workload, duration_s: int, _: int
) -> Measurement:
    if workload.link_mbit_s:
        raise BenchmarkError(f"{transport} has no link emulation: use --systems current baseline")
    connection_count = workload.sender_count * workload.receiver_count
    options = {
        "transport": transport,
        "senders": workload.sender_count,
        "receivers": workload.receiver_count,
        "piece_bytes": workload.piece_bytes,
        "rate_hz": workload.rate_hz,
        "duration_s": duration_s,
        "warmup_s": _WARMUP_S,
        "startup_s": 2 + connection_count // _CONNECTIONS_PER_S,
    }
    if transport == "sendfile":
        options["congestion"] = "reno"
        options["startup_s"] = 2 + int(
            connection_count * (1 / _CONNECTIONS_PER_S + workload.piece_bytes / _SLOT_BYTES_PER_S)
        )
    arguments = [f"{key}={value}" for key, value in options.items()]
    program = str(BUILD_DIRECTORY / "bin" / "static_baseline")
    report = json.loads(_run_program([*_NAMESPACE_PREFIX, program, *arguments]))
    # Without a built frame the program reports a latency of -1.
    keys = [f"{name}_ms" for name in _QUANTILES if report["frames_built"] > 0]
    figures = {key: report[key] for key in [*keys, "cpu_us_per_piece", "node_cores"]}
    figures["node_us_per_piece"] = workload.convert_to_us_per_piece(report["node_cores"])
    return Measurement(
        report["frames_built"] == report["frames_expected"] and report["max_ms"] <= _DEADLINE_MS,
        figures,
    )


def _run_git(*arguments: str) -> str:
    return _run_program(["git", "-C", str(PROJECT_DIRECTORY), *arguments]).strip()


def _has_repository() -> bool:
    return (PROJECT_DIRECTORY / ".git").exists()


def describe_commit() -> str:
    if not _has_repository():
        return "unknown"
    return _run_git("describe", "--always", "--dirty", "--exclude=*")


def list_default_systems() -> list[str]:
    """`baseline` is built from the history, which a source archive lacks."""
    return [name for name in SYSTEM_NAMES if name != "baseline" or _has_repository()]


def _build_revision(revision: str) -> Path:
    """Builds a commit in a clone under build/, and returns that clone's launcher."""
    if not _has_repository():
        raise BenchmarkError(f"baseline needs a git repository, and {PROJECT_DIRECTORY} is none")
    commit = _run_git("rev-parse", "--verify", "--end-of-options", f"{revision}^{{commit}}")
    directory = BUILD_DIRECTORY / f"revision-{commit[:12]}"
    if not directory.exists():
        _run_git("clone", "--quiet", "--no-checkout", ".", str(directory))
    _run_git("-C", str(directory), "checkout", "--quiet", "--detach", commit)
    _run_program([str(directory / "dev"), "build"])
    return directory / "build" / "bin" / "tfb-cluster"


def prepare_system(name: str, baseline_revision: str) -> SystemRunner:
    if name == "current":
        return partial(_run_tfb, BUILD_DIRECTORY / "bin" / "tfb-cluster")
    if name == "baseline":
        return partial(_run_tfb, _build_revision(baseline_revision))
    return partial(_run_static_baseline, name)
