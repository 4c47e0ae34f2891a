"""Runs a readout and eight example workers of each interface on one cluster, at a fixed frame rate.

Usage, after a build of all targets: PYTHONPATH=python python3 bench/clients/hold_rate.py
"""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"  # A process with threads cannot enter a user namespace.

import argparse
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from tfb_cluster.commands import run
from tfb_cluster.commands.scenario_source import ScenarioSource
from tfb_cluster.launch.layout import Layout
from tfb_cluster.manifest import Manifest
from tfb_cluster.scenario import ProcessId, ReceiverGroup, Role, Scenario, SenderGroup
from tfb_cluster.scenario_writer import format_scenario

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
PROGRAM_DIRECTORY = PROJECT_DIRECTORY / "build" / "bin"
PIECE_BYTES = 256
INTERFACES = ("C++", "C", "Python")
READOUT_COMMANDS: tuple[list[object], ...] = (
    [PROGRAM_DIRECTORY / "tfb-paced-readout", "cpp"],
    [PROGRAM_DIRECTORY / "tfb-paced-readout", "c"],
    [sys.executable, Path(__file__).resolve().with_name("paced_readout.py")],
)
WORKER_COMMANDS: tuple[list[object], ...] = (
    [PROGRAM_DIRECTORY / "example-reconstruction"],
    [PROGRAM_DIRECTORY / "example-reconstruction-c"],
    [sys.executable, PROJECT_DIRECTORY / "examples" / "reconstruction.py"],
)
WORKER_COUNT = 8 * len(INTERFACES)


@dataclass(frozen=True)
class ClientWorkload:
    rate_hz: float
    frame_count: int

    def compute_slot_bytes(self) -> int:
        return len(INTERFACES) * PIECE_BYTES

    def compute_sender_buffer_bytes(self, group: SenderGroup) -> int:
        return int(group.piece_bytes * self.rate_hz * 3)

    def prepare_clients(self, layout: Layout) -> None:
        pass

    def build_client_arguments(self, layout: Layout, client: ProcessId) -> list[object]:
        """A client's standard output is its record."""
        shell = ["/bin/sh", "-c", 'exec "$@" > "$0"', layout.output.get_record_file(client)]
        directory = layout.get_data_directory(client)
        if client.role != Role.READOUT:
            return [*shell, *WORKER_COMMANDS[client.index % len(INTERFACES)], directory]
        load = [self.rate_hz, self.frame_count, PIECE_BYTES]
        return [*shell, *READOUT_COMMANDS[client.index], directory, *load]

    def get_shutdown_delay_s(self) -> float:
        return 0.5

    def print_results(self, layout: Layout, _: Manifest) -> int:
        """Returns 0 if every frame was saved, and one worker has printed its right sum."""

        def read_record(role: Role, index: int) -> str:
            return layout.output.get_record_file(ProcessId(role, index)).read_text()

        is_complete = True
        lines: list[str] = []
        for index, interface in enumerate(INTERFACES):
            saved_count, wall_s, cpu_s = read_record(Role.READOUT, index).split() or ["0"] * 3
            is_complete &= int(saved_count) == self.frame_count
            earlier_count = len(lines)
            for worker_index in range(index, WORKER_COUNT, len(INTERFACES)):
                lines += read_record(Role.RECONSTRUCTION, worker_index).splitlines()
            print(
                f"{interface}: {saved_count} of {self.frame_count} frames saved after "
                f"{float(wall_s):.2f} s, with {float(cpu_s) * 1e6 / self.frame_count:.1f} us of "
                f"the readout's CPU each; the workers processed {len(lines) - earlier_count}"
            )
        byte_sum = len(INTERFACES) * PIECE_BYTES
        expected = [f"run 1 frame {id_} sum {byte_sum}" for id_ in range(self.frame_count)]
        return 0 if is_complete and sorted(lines) == sorted(expected) else 1


def run_benchmark() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate-hz", type=float, default=11_245)
    parser.add_argument("--duration-s", type=float, default=10)
    options = parser.parse_args()
    scenario = Scenario(
        seed=1,
        duration_s=options.duration_s,
        frame_period_ms=1000 / options.rate_hz,
        sender_groups=(SenderGroup(len(INTERFACES), piece_bytes=PIECE_BYTES),),
        receiver_groups=(ReceiverGroup(WORKER_COUNT, processing_time_s=0.001, slot_count=64),),
    )
    source = ScenarioSource(scenario, format_scenario(scenario, "From hold_rate.py.").encode())
    workload = ClientWorkload(options.rate_hz, scenario.count_frames(options.duration_s))
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        arguments = argparse.Namespace(
            program_directory=PROGRAM_DIRECTORY,
            output_directory=Path(directory, "output"),
            data_directory=Path(directory),
            keep_records=False,
        )
        return run.launch_cluster(source, arguments, workload, workload.print_results)


if __name__ == "__main__":
    sys.exit(run_benchmark())
