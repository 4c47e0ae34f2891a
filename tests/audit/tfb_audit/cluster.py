"""The cluster file, and the node and client processes of one host."""

import itertools
import json
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from .host_record import ROW_BYTES
from .plan import POISON_FRAME_ID, SLOT_COUNT, Plan, format_name

ROLES = ("scheduler", "sender", "receiver")


def get_loopback_address(role: str, index: int) -> str:
    return f"127.{ROLES.index(role) + 1}.{index // 250}.{index % 250 + 1}"


def get_host_index(plan: Plan, role: str, index: int) -> int:
    return index * plan.host_count // plan.get_node_count(role)


def format_cluster_file(plan: Plan, hosts: list[str], key_path: Path) -> str:
    def format_group(role: str, indices: list[int], **keys: object) -> str:
        keys["names"] = f"{role}-[{indices[0]:04}-{indices[-1]:04}]"
        keys["data_directory"] = "{name}"
        keys["hosts"] = [
            hosts[get_host_index(plan, role, index)] if hosts else get_loopback_address(role, index)
            for index in indices
        ]
        lines = (f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
        return f"[[{role}_group]]\n" + "".join(lines)

    text = f'cluster_id = "audit"\nframe_period_ms = {plan.period_us / 1000}\n'
    text += f'cluster_key_file = "{key_path}"\noperator_key_file = "{key_path}.operator"\n'
    text += format_group("scheduler", list(range(plan.scheduler_count)))
    held_piece_count = plan.receiver_count * SLOT_COUNT + 10**7 // plan.period_us
    buffer_bytes = held_piece_count * (2048 + 40000 // plan.sender_count) * plan.piece_scale
    buffer_bytes += 4 * plan.slot_bytes
    text += format_group("sender", list(range(plan.sender_count)), buffer_bytes=buffer_bytes)
    for _, group in itertools.groupby(range(plan.receiver_count), plan.get_capacity_class):
        indices = list(group)
        capacity_hz = plan.get_capacity_hz(indices[0])
        text += format_group(
            "receiver", indices, slot_bytes=plan.slot_bytes, capacity_hz=capacity_hz
        )
    return text


class Host:
    def __init__(self, plan: Plan, directory: Path, programs: Path, start_time: float) -> None:
        self.plan, self.directory, self.programs = plan, directory, programs
        self.origin_s = time.monotonic() + start_time - time.time()
        self.processes: list[subprocess.Popen] = []
        parameters = {
            "ORIGIN_US": self.origin_s * 1e6,
            "POISON_FRAME_ID": POISON_FRAME_ID,
            **{
                name.upper(): getattr(plan, name)
                for name in (*vars(plan), "tick_count", "run_tick_count", "run_frame_count")
            },
            "SLOT_BYTES": plan.slot_bytes,
            "POISON_PERIOD": plan.poison_period,
        }
        self.environment = {name: str(int(value)) for name, value in parameters.items()}
        self.environment["XDG_STATE_HOME"] = str(directory / "state")

    def get_time_s(self) -> float:
        return time.monotonic() - self.origin_s

    def sleep_until(self, time_s: float) -> None:
        time.sleep(max(0.0, time_s - self.get_time_s()))

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess:
        command = [self.programs / "tfb", *arguments, "--config", self.directory / "cluster.toml"]
        return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)

    def start_process(self, name: str, program: str, *arguments: object) -> subprocess.Popen:
        with (
            (self.directory / "records" / f"{name}.jsonl").open("ab") as output,
            (self.directory / "logs" / f"{name}.log").open("ab") as log,
        ):
            command = list(map(str, (self.programs / program, *arguments)))
            process = subprocess.Popen(command, stdout=output, stderr=log, env=self.environment)
        self.processes.append(process)
        return process


def kill_processes(processes: list[subprocess.Popen]) -> None:
    for process in processes:
        process.send_signal(signal.SIGKILL)
    for process in processes:
        process.wait()


class Node:
    """One node process and its clients."""

    def __init__(self, host: Host, role: str, index: int) -> None:
        self.host, self.role, self.index = host, role, index
        self.name = format_name(role, index)
        self.root = host.directory  # Holds the cluster file and the data directory.
        self.clients: list[subprocess.Popen] = []
        self.is_retired = False
        self.fault_lock = threading.Lock()
        self.row_path = host.directory / "records" / f"{self.name}.rows"
        if role == "scheduler":
            host.run_command("bootstrap", "--name", self.name).check_returncode()
        if role == "sender":
            self.row_path.write_bytes(bytes(host.plan.tick_count * ROW_BYTES))
        self.start_node()

    @property
    def data_directory(self) -> Path:
        return self.root / self.name

    def start_node(self) -> None:
        arguments = (self.role, "--name", self.name, "--config", self.root / "cluster.toml")
        self.process = self.host.start_process(self.name, "tfb", *arguments)

    def start_clients(self) -> None:
        commands = []
        if self.role == "sender":
            commands = [("tfb-audit-readout", self.data_directory, self.row_path, self.index)]
        elif self.role == "receiver":
            worker_count = 3 if self.index % 10 == 0 else 1
            processing_us = int(1e6 * worker_count / self.host.plan.get_capacity_hz(self.index))
            commands = [("tfb-audit-worker", self.data_directory, processing_us)] * worker_count
        self.clients = [self.host.start_process(self.name, *command) for command in commands]

    def move_to_new_root(self) -> None:
        """Makes the next process use another, empty data directory under the same name."""
        self.root /= "duplicate"
        self.root.mkdir(exist_ok=True)
        shutil.copy(self.host.directory / "cluster.toml", self.root / f"{self.name}.toml")
        (self.root / f"{self.name}.toml").replace(self.root / "cluster.toml")
