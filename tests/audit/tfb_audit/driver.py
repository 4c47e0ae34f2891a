"""Applies the plan's faults and run commands to one host, and records when each took effect."""

import itertools
import json
import operator
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from .cluster import Host, Node, get_loopback_address, kill_processes
from .compound_faults import CompoundFaultGenerator
from .faults import PACKET_FAULTS, Fault, FaultGenerator
from .plan import SETTLING_S
from .restore_faults import RestoreFaultGenerator


@contextmanager
def pause_processes(processes: list[subprocess.Popen]) -> Iterator[None]:
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    yield
    for process in processes:
        process.send_signal(signal.SIGCONT)


class Driver:
    def __init__(self, host: Host, nodes: dict[tuple[str, int], Node]) -> None:
        self.host, self.plan, self.nodes = host, host.plan, nodes
        self.faults: list[dict] = []
        self.errors: list[str] = []
        self.cpu_samples: list[list] = []

    def run_plan(self, controls_runs: bool) -> None:
        generator_type = CompoundFaultGenerator if self.plan.is_compound else FaultGenerator
        if self.plan.is_restoring:
            generator_type = RestoreFaultGenerator
        faults = generator_type(self.plan).draw_faults()
        with ThreadPoolExecutor(len(faults) + 2) as pool:
            futures = [pool.submit(self.apply_fault, fault) for fault in faults]
            futures.append(pool.submit(self.sample_cpu_times))
            if controls_runs:
                futures.append(pool.submit(self.control_runs))
        for future in futures:
            future.result()

    def sample_cpu_times(self) -> None:
        """Records per second how long nodes ran, and waited for a core: starvation shows here."""
        nodes = [node for (role, index), node in self.nodes.items() if index < 5]
        previous: dict[int, list[int]] = {}
        for time_s in range(int(self.plan.get_time_s(self.plan.tick_count))):
            self.host.sleep_until(time_s)
            for node in nodes:
                pid = node.process.pid
                with suppress(OSError):  # A fault has killed the process.
                    text = Path(f"/proc/{pid}/schedstat").read_text()
                    times_ms = [int(word) // 10**6 for word in text.split()[:2]]
                    changes_ms = map(operator.sub, times_ms, previous.get(pid, times_ms))
                    self.cpu_samples.append([time_s, node.name, *changes_ms])
                    previous[pid] = times_ms

    def repeat_command(self, *arguments: object) -> None:
        """Repeats an operator command, which other faults can delay, until it succeeds."""
        deadline_s = self.host.get_time_s() + 30
        while (result := self.host.run_command(*arguments)).returncode != 0:
            if self.host.get_time_s() > deadline_s:
                self.errors.append(f"tfb {arguments} failed for 30 s: {result.stderr}")
                return
            time.sleep(0.05)

    def control_runs(self) -> None:
        """Every run reuses the frame ids. Odd runs are stopped with frames in flight."""
        plan = self.plan
        self.repeat_command("run", "start", "--run-id", 1, "--wait", "--timeout", 60)
        if self.host.get_time_s() > 0:
            self.errors.append(f"the first run started {self.host.get_time_s():.1f} s late")
        for run_id in range(1, plan.run_count + 1):
            end_s = plan.get_time_s((run_id - 1) * plan.run_tick_count + plan.run_frame_count)
            start_options = ("--run-id", run_id + 1, "--first-frame-id", 0)
            if run_id % 2 == 0 and run_id < plan.run_count:
                self.host.sleep_until(end_s + 1)
                self.repeat_command("run", "restart", *start_options)
                continue
            self.host.sleep_until(end_s - 0.2)
            last_frame_id = plan.run_frame_count - 1
            self.repeat_command("run", "stop", "--last-frame-id", last_frame_id, "--wait")
            if run_id < plan.run_count:
                self.repeat_command("run", "start", *start_options, "--allow-unready-receivers")

    def select_nodes(self, fault: Fault) -> list[Node]:
        indices = fault.indices
        if fault.role == "scheduler" and any(role == "scheduler" for role, _ in self.nodes):
            status = self.host.run_command("status", "--json", "--timeout", 0.5)
            leader = json.loads(status.stdout or "{}").get("leader") or "scheduler-0"
            leader_index = int(leader.split("-")[1])
            indices = tuple((leader_index + index) % self.plan.scheduler_count for index in indices)
        return [self.nodes[key] for index in indices if (key := (fault.role, index)) in self.nodes]

    def apply_fault(self, fault: Fault) -> None:
        self.host.sleep_until(fault.start_s - fault.preparation_s)
        nodes = self.select_nodes(fault)
        if not nodes:
            return
        # Two restarts of one node must not overlap, also if the driver is behind its plan.
        locked_nodes = [] if fault.kind == "pause_clients" else nodes
        with ExitStack() as locks:
            for node in sorted(locked_nodes, key=lambda node: node.index):
                locks.enter_context(node.fault_lock)
            superseded_records = self.apply_fault_to_nodes(nodes, fault)
        self.record_exits(superseded_records)

    def apply_fault_to_nodes(self, nodes: list[Node], fault: Fault) -> dict[subprocess.Popen, dict]:
        """Returns the fault's record for each process that it has superseded."""
        if fault.kind in ("old_disk", "rollback"):
            for node in nodes:
                # A file can be renamed during the copy; the result is one more kind of old disk.
                command = ["cp", "-a", node.data_directory, f"{node.data_directory}.old"]
                subprocess.run(command, check=False, stderr=subprocess.DEVNULL)
        self.host.sleep_until(fault.start_s)
        processes = [node.process for node in nodes]
        records = self.inject_fault(nodes, fault)
        if fault.successor:
            time.sleep(fault.successor.start_s)
            self.inject_fault(nodes, fault.successor)
        return dict(zip(processes, records, strict=True)) if fault.kind == "duplicate" else {}

    def inject_fault(self, nodes: list[Node], fault: Fault) -> list[dict]:
        start_s = self.host.get_time_s()
        is_partition = fault.kind in PACKET_FAULTS
        inject = self.inject_partition if is_partition else getattr(self, f"inject_{fault.kind}")
        with inject(nodes, fault):
            self.host.sleep_until(start_s + fault.duration_s)
        times = {"start_s": round(start_s, 3), "end_s": round(self.host.get_time_s(), 3)}
        records = [{"node": node.name, "kind": fault.kind, **times} for node in nodes]
        self.faults += records
        return records

    def record_exits(self, records: dict[subprocess.Popen, dict]) -> None:
        """Adds the time and status of each superseded process's exit to its fault's record."""
        deadline_s = self.plan.get_time_s(self.plan.tick_count) + SETTLING_S
        while records and self.host.get_time_s() < deadline_s:
            for process in [process for process in records if process.poll() is not None]:
                exit_s = round(self.host.get_time_s(), 3)
                records.pop(process).update(exit_s=exit_s, exit_status=process.returncode)
            time.sleep(0.05)

    @contextmanager
    def inject_partition(self, nodes: list[Node], fault: Fault) -> Iterator[None]:
        targets = ", ".join(get_loopback_address(node.role, node.index) for node in nodes)
        peers = "127.0.0.0/8"
        if fault.kind == "cut_paths":  # A receiver loses one sender; a replica, every other one.
            step = 2 if fault.role == "scheduler" else self.plan.sender_count
            senders = range(nodes[0].index % step, self.plan.sender_count, step)
            peers = ", ".join(get_loopback_address("sender", index) for index in senders)
        rules = ""
        verdict = "numgen random mod 100 < 3 drop" if fault.kind == "lose_packets" else "drop"
        if fault.kind != "block_input":
            rules += f"ip saddr {{ {targets} }} ip daddr {{ {peers} }} {verdict}; "
        if fault.kind != "block_output":
            rules += f"ip saddr {{ {peers} }} ip daddr {{ {targets} }} {verdict}; "
        table = f"table ip fault_{id(fault)}"
        script = f"{table} {{\nchain packets {{ type filter hook input priority 0; {rules}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
        yield
        subprocess.run(["nft", f"delete {table}"], check=True)

    def inject_pause(self, nodes: list[Node], _: Fault):
        return pause_processes([node.process for node in nodes])

    @contextmanager
    def inject_stutter(self, nodes: list[Node], fault: Fault) -> Iterator[None]:
        """Pauses the nodes for 20 to 250 ms at a time, with 40 ms between the pauses."""
        end_s = self.host.get_time_s() + fault.duration_s
        for pause_s in itertools.cycle((0.09, 0.02, 0.25, 0.035, 0.15)):
            if self.host.get_time_s() + pause_s > end_s:
                break
            with self.inject_pause(nodes, fault):
                time.sleep(pause_s)
            time.sleep(0.04)
        yield

    def inject_pause_clients(self, nodes: list[Node], _: Fault):
        return pause_processes([client for node in nodes for client in node.clients])

    @contextmanager
    def inject_kill(self, nodes: list[Node], _: Fault) -> Iterator[None]:
        kill_processes([node.process for node in nodes])
        yield
        for node in nodes:
            node.start_node()

    @contextmanager
    def inject_kill_clients(self, nodes: list[Node], _: Fault) -> Iterator[None]:
        kill_processes([client for node in nodes for client in node.clients])
        yield
        for node in nodes:
            node.start_clients()

    @contextmanager
    def inject_terminate(self, nodes: list[Node], fault: Fault) -> Iterator[None]:
        for node in nodes:
            node.process.terminate()
        yield
        with self.inject_kill(nodes, fault):  # A drain that is still incomplete is interrupted.
            pass

    @contextmanager
    def inject_crash_loop(self, nodes: list[Node], fault: Fault) -> Iterator[None]:
        """Kills the nodes again at several points of their recovery."""
        for uptime_s in (0.005, 0.02, 0.05, 0.1):
            with self.inject_kill(nodes, fault):
                pass
            time.sleep(uptime_s)
        with self.inject_kill(nodes, fault):
            yield

    @contextmanager
    def inject_wipe(self, nodes: list[Node], fault: Fault) -> Iterator[None]:
        with self.inject_kill_clients(nodes, fault), self.inject_kill(nodes, fault):
            for node in nodes:
                if node.data_directory.exists():  # Not yet, just after an earlier wipe.
                    shutil.rmtree(node.data_directory)
            yield

    @contextmanager
    def inject_old_disk(self, nodes: list[Node], fault: Fault) -> Iterator[None]:
        with self.inject_wipe(nodes, fault):
            for node in nodes:
                shutil.move(f"{node.data_directory}.old", node.data_directory)
            yield

    @contextmanager
    def inject_rollback(self, nodes: list[Node], fault: Fault) -> Iterator[None]:
        """Runs the nodes on their old disks, and then on their current disks again."""
        with self.inject_kill(nodes, fault):
            for node in nodes:
                node.data_directory.rename(f"{node.data_directory}.current")
                shutil.move(f"{node.data_directory}.old", node.data_directory)
            time.sleep(0.3)  # On several hosts, every replica has stopped by then.
        yield
        with self.inject_kill(nodes, fault):
            for node in nodes:
                shutil.rmtree(node.data_directory)
                shutil.move(f"{node.data_directory}.current", node.data_directory)

    @contextmanager
    def inject_duplicate(self, nodes: list[Node], _: Fault) -> Iterator[None]:
        """Starts a second process with each name. Every other first process is paused meanwhile."""
        with pause_processes([node.process for node in nodes if node.index % 2 == 0]):
            for node in nodes:
                node.move_to_new_root()
                node.start_node()
                node.start_clients()
            yield

    @contextmanager
    def inject_drain(self, nodes: list[Node], _: Fault) -> Iterator[None]:
        names = [node.name for node in nodes]
        self.repeat_command("drain", *names, "--force")
        yield
        self.repeat_command("undrain", *names)

    @contextmanager
    def inject_retire(self, nodes: list[Node], _: Fault) -> Iterator[None]:
        for node in nodes:
            node.is_retired = True
            kill_processes([node.process, *node.clients])
        yield
        self.repeat_command("retire", *(node.name for node in nodes))
