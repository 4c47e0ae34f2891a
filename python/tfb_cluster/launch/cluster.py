"""The nodes and clients of a scenario on one host."""

import asyncio
import os
import signal
from dataclasses import replace
from functools import partial

from tfb_cluster.launch.children import Child, ChildExit, Children, describe_exit
from tfb_cluster.launch.cluster_file import format_cluster_file, write_key_files
from tfb_cluster.launch.layout import Layout
from tfb_cluster.launch.managed_process import ManagedProcess
from tfb_cluster.launch.operator_client import OperatorClient
from tfb_cluster.launch.placement import Placement
from tfb_cluster.launch.timeline import Timeline
from tfb_cluster.launch.workload import Workload
from tfb_cluster.manifest import ProcessExit
from tfb_cluster.scenario import NODE_ROLES, ProcessId, Role

_LOG_TAIL_BYTES = 65536


class Cluster:
    """Create it inside the running event loop."""

    def __init__(
        self, placement: Placement, layout: Layout, timeline: Timeline, workload: Workload
    ) -> None:
        self.scenario = placement.scenario
        self.placement = placement
        self.layout = layout
        self.timeline = timeline
        self.workload = workload
        self.children = Children()
        self.operator = OperatorClient(self.children, layout.program_directory, layout.cluster_file)
        self._all_processes: list[ManagedProcess] = []  # Duplicates included.
        self.processes = {
            process_id: self._create_process(layout, process_id)
            for process_id in timeline.manifest.processes
        }
        self.has_unexpected_exit = asyncio.Event()
        self._is_stopping = False
        self._log_descriptors: dict[Role, int] = {}

    def list_processes(self, *roles: Role) -> list[ManagedProcess]:
        return [process for process in self.processes.values() if process.process_id.role in roles]

    def list_node_processes(self, nodes: list[ProcessId]) -> list[ManagedProcess]:
        """Returns the processes of `nodes`, and then those of their clients."""
        clients = [client for node in nodes if (client := node.get_client()) is not None]
        return [self.processes[process_id] for process_id in (*nodes, *clients)]

    def create_duplicates(
        self, processes: list[ManagedProcess], suffix: str
    ) -> list[ManagedProcess]:
        """Returns unstarted processes with the same names, and data directories of their own."""
        layout = replace(self.layout, suffix=suffix)
        if not layout.cluster_file.exists():
            layout.cluster_file.write_text(
                format_cluster_file(self.placement, layout, self.workload)
            )
        return [self._create_process(layout, process.process_id) for process in processes]

    def write_files(self, secret: bytes) -> None:
        layout = self.layout
        for directory in (layout.output.log_directory, layout.start_file.parent):
            directory.mkdir(exist_ok=True)
        write_key_files(layout, secret)
        os.environ["TFB_BACKUP_DIRECTORY"] = str(layout.backup_directory)
        layout.cluster_file.write_text(format_cluster_file(self.placement, layout, self.workload))
        self.workload.prepare_clients(layout)
        for role in {process_id.role for process_id in self.processes}:
            flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
            self._log_descriptors[role] = os.open(layout.get_log_file(role), flags, 0o666)

    async def bootstrap_schedulers(self) -> None:
        names = [process.process_id.name for process in self.list_processes(Role.SCHEDULER)]
        await self.operator.bootstrap_schedulers(names)

    async def start_processes(self) -> None:
        """Starts the roles that listen first, so that few connection attempts fail."""
        for role in Role:
            await asyncio.gather(*(process.release_down() for process in self.list_processes(role)))

    async def start_helper(self, program: str, *arguments: object) -> None:
        """Starts a program that must run until stop_processes()."""
        path = self.layout.program_directory / program
        child = await self.children.spawn_child([path, *arguments], 2, 2)

        def report_exit(future: "asyncio.Future[ChildExit]") -> None:
            if not self._is_stopping:
                self.timeline.report_error(f"{program} {describe_exit(future.result().exit_code)}")

        child.exit_future.add_done_callback(report_exit)

    async def wait_for_clients(self) -> None:
        for process in self.list_processes(Role.READOUT, Role.RECONSTRUCTION):
            while not self.layout.output.get_record_file(process.process_id).exists():
                await asyncio.sleep(0.01)

    def publish_time_zero(self) -> None:
        temporary_file = self.layout.start_file.with_suffix(".new")
        temporary_file.write_text(str(self.timeline.manifest.start_monotonic_ns))
        temporary_file.replace(self.layout.start_file)

    async def stop_processes(self) -> None:
        self._is_stopping = True
        for process in self._all_processes:
            process.hold_paused()  # Otherwise the last nodes would react to the first ones' exits.
        for process in self._all_processes:
            process.hold_down(signal.SIGKILL)
        await self.children.kill_children()

    def _create_process(self, layout: Layout, process_id: ProcessId) -> ManagedProcess:
        process = ManagedProcess(
            process_id,
            layout.get_data_directory(process_id),
            partial(self._spawn_child, layout),
            self._report_exit,
        )
        self._all_processes.append(process)
        return process

    async def _spawn_child(self, layout: Layout, process_id: ProcessId) -> Child:
        descriptor = self._log_descriptors[process_id.role]
        arguments = self._build_arguments(layout, process_id)
        return await self.children.spawn_child(arguments, descriptor, descriptor)

    def _build_arguments(self, layout: Layout, process_id: ProcessId) -> list[object]:
        role = process_id.role
        if role not in NODE_ROLES:
            return self.workload.build_client_arguments(layout, process_id)
        operator = replace(self.operator, cluster_file=layout.cluster_file)
        arguments = operator.build_arguments(role, "--name", process_id.name)
        if role == Role.RECEIVER:  # Emulated frames are removed with the run's other data.
            arguments += ["--quarantine-directory", layout.quarantine_directory / process_id.name]
        if role == Role.RECEIVER and any(event.trigger for event in self.scenario.events):
            arguments += ["--fault-file", layout.trigger_file]
        return arguments

    def _report_exit(self, process_id: ProcessId, exit_code: int, is_expected: bool) -> None:
        if self._is_stopping and is_expected:
            return
        process_exit = ProcessExit(process_id, self.timeline.get_time(), exit_code, is_expected)
        self.timeline.manifest.exits.append(process_exit)
        if not is_expected:
            self.has_unexpected_exit.set()
            self.timeline.report_error(
                f"{process_id.name} unexpectedly {describe_exit(exit_code)}; "
                f"{self._describe_log(process_id)}"
            )

    def _describe_log(self, process_id: ProcessId) -> str:
        """Quotes the process's last log line, or a later one that no node has labelled."""
        log_file = self.layout.get_log_file(process_id.role)
        with log_file.open("rb") as log:
            log.seek(max(0, log_file.stat().st_size - _LOG_TAIL_BYTES))
            lines = log.read().decode(errors="replace").splitlines()
        label = f" node={process_id.name} "
        relevant_lines = [line for line in lines if label in line or " node=" not in line]
        return f"{log_file} has: {relevant_lines[-1]}" if relevant_lines else f"see {log_file}"
