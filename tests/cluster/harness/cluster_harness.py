"""Runs real clusters that fit two cores, and reads their output."""

import json
import os
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from tfb_cluster.manifest import Manifest, OutputDirectory
from tfb_cluster.toml_table import format_table

PROJECT_DIRECTORY = Path(__file__).resolve().parents[3]
PROGRAM_DIRECTORY = PROJECT_DIRECTORY / "build" / "bin"
LAUNCHER = PROGRAM_DIRECTORY / "tfb-cluster"
RECORDING_SAMPLE = PROJECT_DIRECTORY / "tests" / "samples" / "recording-v1.tfb"
TIMEOUT_S = 60
RUN_TIMEOUT_S = 240

# 100 frames/s on a farm that is half used.
TOP_LEVEL = {"seed": 1, "duration_s": 3, "frame_period_ms": 10}
SENDERS = {"count": 4, "piece_bytes": 4096, "piece_size_sigma": 0.3, "jitter_ms": 1}
RECEIVERS = {"count": 12, "processing_time_s": 0.06, "processing_time_sigma": 0.1}


def make_event(at_s, action, target=None, duration_s=None, **keys):
    return {"at_s": at_s, "action": action, "target": target, "duration_s": duration_s, **keys}


def write_scenario(
    directory, *events, senders=(SENDERS,), receivers=(RECEIVERS,), runs=(), **top_level
):
    tables = [format_table("", TOP_LEVEL | top_level)]
    for name, items in (
        ("sender_group", senders),
        ("receiver_group", receivers),
        ("run", runs),
        ("event", events),
    ):
        tables += [format_table(f"[[{name}]]", item) for item in items]
    path = directory / "input.toml"
    path.write_text("\n".join(tables))
    return path


def run_launcher(*arguments):
    command = [LAUNCHER, *map(str, arguments)]
    return subprocess.run(
        command, capture_output=True, text=True, timeout=RUN_TIMEOUT_S, check=False
    )


def wait_until(predicate, timeout_s=30):
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"{predicate} is still false after {timeout_s} s"
        time.sleep(0.02)
    return result


def find_processes(text):
    """Returns the arguments, by process id, of the processes that have `text` in one of them."""
    processes = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            arguments = path.read_bytes().decode(errors="replace").split("\0")
        except OSError:
            continue
        if any(str(text) in argument for argument in arguments):
            processes[int(path.parent.name)] = arguments
    return processes


def get_loopback_prefix():
    """Returns a /24 network that test sessions on one machine are unlikely to share."""
    return f"127.{64 + os.getpid() // 256 % 128}.{os.getpid() % 256}"


def select_records(ledger, record_type, **fields):
    expected = {"type": record_type, **fields}
    return [record for record in ledger if expected.items() <= record.items()]


@dataclass
class RunOutput:
    directory: OutputDirectory
    report: dict
    manifest: Manifest
    ledger: list[dict]

    def select_records(self, record_type, **fields):
        return select_records(self.ledger, record_type, **fields)

    def list_leaders(self):
        return [record["replica"] for record in self.select_records("leader_elected")]

    def count_registrations(self, name):
        role = name.partition("-")[0]
        return len(self.select_records(f"{role}_registered", **{role: name}))

    def list_exits(self):
        return [(entry.process.name, entry.exit_code) for entry in self.manifest.exits]

    def list_dropped_frame_ids(self, **fields):
        return sorted(
            frame_id
            for record in self.select_records("frames_dropped", **fields)
            for frame_id in range(record["first_frame_id"], record["last_frame_id"] + 1)
        )

    def list_saved_frame_ids(self, **fields):
        records = self.select_records("frame_saved", is_copy=False, **fields)
        return sorted(record["frame_id"] for record in records)


def load_run_output(path):
    directory = OutputDirectory(path)
    return RunOutput(
        directory,
        json.loads((path / "report.json").read_text()),
        directory.load_manifest(),
        [json.loads(line) for line in directory.ledger_file.read_text().splitlines()],
    )


def run_passing_scenario(directory, *events, allows_drops=False, options=(), **keys):
    """With `allows_drops`, drops must still be forced by the faults, or the run fails."""
    scenario_file = write_scenario(directory, *events, **keys)
    result = run_launcher("run", scenario_file, "--output-directory", directory / "out", *options)
    assert result.returncode == 0, result.stdout + result.stderr
    output = load_run_output(directory / "out")
    assert len(output.manifest.faults) >= len(events)
    if not allows_drops:
        assert output.report["frames_saved"] == output.report["frames_offered"] > 0
    return output


def run_to_completion(directory, *events, **keys):
    scenario_file = write_scenario(directory, *events, **keys)
    result = run_launcher("run", scenario_file, "--output-directory", directory / "out")
    assert result.returncode in (0, 1), result.stdout + result.stderr
    return load_run_output(directory / "out")
