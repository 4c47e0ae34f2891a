"""The client programs of a run, and the buffers that they need."""

from dataclasses import dataclass
from typing import Protocol

from tfb_cluster.launch import buffer_sizes
from tfb_cluster.launch.emulator_plan import format_emulator_plan
from tfb_cluster.launch.layout import Layout
from tfb_cluster.scenario import ProcessId, Role, Scenario, SenderGroup


class Workload(Protocol):
    """A client creates its record file when it is ready, and reads time 0 from the start file."""

    def compute_slot_bytes(self) -> int: ...

    def compute_sender_buffer_bytes(self, group: SenderGroup) -> int: ...

    def prepare_clients(self, layout: Layout) -> None: ...

    def build_client_arguments(self, layout: Layout, client: ProcessId) -> list[object]: ...

    def get_shutdown_delay_s(self) -> float:
        """Returns how long the processes run after the last release."""


@dataclass(frozen=True)
class EmulatorWorkload:
    scenario: Scenario

    def compute_slot_bytes(self) -> int:
        return buffer_sizes.compute_slot_bytes(self.scenario)

    def compute_sender_buffer_bytes(self, group: SenderGroup) -> int:
        return buffer_sizes.compute_sender_buffer_bytes(self.scenario, group)

    def prepare_clients(self, layout: Layout) -> None:
        layout.plan_file.write_text(format_emulator_plan(self.scenario))
        for run in self.scenario.runs:
            layout.get_run_plan_file(run.run_id).write_text(
                format_emulator_plan(self.scenario, run)
            )

    def build_client_arguments(self, layout: Layout, client: ProcessId) -> list[object]:
        run = self.scenario.find_run(client.index) if client.role == Role.READOUT else None
        return [
            layout.program_directory / f"tfb-{client.role}-emulator",
            layout.plan_file if run is None else layout.get_run_plan_file(run.run_id),
            layout.start_file,
            client.index,
            layout.get_data_directory(client),
            layout.output.get_record_file(client),
        ]

    def get_shutdown_delay_s(self) -> float:
        return 0.2  # For the last outcomes and releases to reach the readouts.
