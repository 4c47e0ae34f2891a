"""Holds many unreleased frames through faults and operator commands, and prints what each cost.

Run 1 holds the frames, and its first readout skips one in 100. Run 2 is concurrent, on its own
nodes. The exit status is 1 if a step fails, a saved frame is lost or wrong, the leader changes
without a fault, or run 2 drops a frame while the schedulers serve. It needs root.
"""

import argparse
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

sys.path[:0] = [str(Path(__file__).parent / "harness"), str(Path(__file__).parents[2] / "python")]

from cluster_harness import wait_until  # noqa: E402
from local_cluster import SCHEDULERS, LocalCluster  # noqa: E402

SLOT_COUNT = 4096
SKIP_PERIOD = 100
OTHER_RATE_HZ = 100
STEP_TIMEOUT_S = 120
METRICS_PORT = 7410
CLUSTER_FILE = """
cluster_id = "unreleased-frames"
cluster_key_file = "cluster.key"
operator_key_file = "operator.key"
frame_period_ms = {frame_period_ms}

[[scheduler_group]]
names = "scheduler-[0-2]"
addresses = "127.0.1.[1-3]"
metrics_port = {metrics_port}
data_directory = "data/{{{{name}}}}"

[[sender_group]]
names = "sender-[0-2]"
addresses = "127.0.2.[1-3]"
data_directory = "data/{{{{name}}}}"
buffer_bytes = {buffer_bytes}
max_piece_count = {max_piece_count}

[[receiver_group]]
names = "receiver-[1-{receiver_count}]"
data_directory = "data/{{{{name}}}}"
labels = {{{{ run = "1" }}}}
buffer_bytes = 1_048_576
slot_count = {slot_count}
worker_count = {worker_count}
capacity_hz = {capacity_hz}

[[receiver_group]]
names = "receiver-other-[1-2]"
data_directory = "data/{{{{name}}}}"
labels = {{{{ run = "2" }}}}
slot_bytes = 256
slot_count = 256
capacity_hz = {other_rate_hz}
"""


def get_scheduler_url(name: str, path: str) -> str:
    return f"http://127.0.1.{SCHEDULERS.index(name) + 1}:{METRICS_PORT}{path}"


def fetch_page(url: str) -> bytes:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=STEP_TIMEOUT_S) as response:
        return response.read()


class StepProbe(threading.Thread):
    """Times trivial requests that a replica's own thread answers, so each waits for its step."""

    def __init__(self, name: str) -> None:
        super().__init__(daemon=True)
        self.url = get_scheduler_url(name, "/none")
        self.max_delay_s = 0.0
        self.start()

    def run(self) -> None:
        while True:
            start_time = time.monotonic()
            try:
                fetch_page(self.url)
            except urllib.error.HTTPError:
                self.max_delay_s = max(self.max_delay_s, time.monotonic() - start_time)
            except OSError:
                pass  # The replica is down.
            time.sleep(0.01)


class Benchmark:
    def __init__(self, directory: Path, frame_count: int, options: argparse.Namespace) -> None:
        self.frame_count, self.rate_hz = frame_count, options.rate_hz
        self.receivers = [f"receiver-{index + 1}" for index in range(options.receiver_count)]
        max_piece_count = 2 ** math.ceil(math.log2(frame_count + 30 * self.rate_hz))
        template = CLUSTER_FILE.format(
            frame_period_ms=1000 / self.rate_hz,
            metrics_port=METRICS_PORT,
            buffer_bytes=64 * max_piece_count,
            max_piece_count=max_piece_count,
            receiver_count=len(self.receivers),
            slot_count=SLOT_COUNT,
            worker_count=min(SLOT_COUNT, math.ceil(1.2 * frame_count / len(self.receivers))),
            capacity_hz=1.2 * self.rate_hz / len(self.receivers),
            other_rate_hz=OTHER_RATE_HZ,
        )
        os.environ["XDG_STATE_HOME"] = str(directory / "state")  # For the backups.
        self.cluster = LocalCluster(directory, template)
        self.log_file = (directory / "nodes.log").open("a")
        self.loads: list[subprocess.Popen[str]] = []
        self.probes = {name: StepProbe(name) for name in SCHEDULERS}
        self.failures: list[str] = []

    def start_nodes(self, *names: str) -> None:
        for name in names:
            self.cluster.start_node(name, stderr=self.log_file)

    def run_json(self, *arguments: object) -> dict:
        return self.cluster.run_json(*arguments, "--timeout", 80)

    def start_run(self, senders: list[str], receivers: list[str], *load_arguments: float) -> None:
        run_id = len(self.loads) + 1
        selection = [f"--senders={name}" for name in senders] + [f"--receiver-label=run={run_id}"]
        self.run_json("run", "start", "--run-id", run_id, "--wait", *selection)
        command = [self.cluster.get_program("tfb-hold-load"), run_id, *load_arguments]
        command += [*map(self.cluster.get_data_directory, senders), "--"]
        command += map(self.cluster.get_data_directory, receivers)
        pipe = subprocess.PIPE
        self.loads.append(subprocess.Popen(map(str, command), stdin=pipe, stdout=pipe, text=True))
        self.cluster.children.append(self.loads[-1])

    def command_load(self, run_id: int, command: str = "report") -> dict:
        load = self.loads[run_id - 1]
        print(command, file=load.stdin, flush=True)
        return json.loads(load.stdout.readline())

    def get_replicas(self) -> dict:
        return self.cluster.wait_for_output(["replica", "list"], lambda reply: reply["leader"])

    def wait_for_saves(self) -> None:
        """Returns once run 1 has had a second without a drop."""

        def is_saving() -> bool:
            before = self.run_json("status")["runs"][0]["frames"]
            time.sleep(1)
            after = self.run_json("status")["runs"][0]["frames"]
            return after["saved"] - before["saved"] > 0.9 * self.rate_hz

        wait_until(is_saving, STEP_TIMEOUT_S)

    def wait_for_voters(self) -> None:
        wait_until(lambda: self.get_replicas()["tolerated_failure_count"] == 1, STEP_TIMEOUT_S)

    def read_process(self, name: str) -> tuple[float, float]:
        """Returns the CPU time of its main thread in seconds, and its resident memory in MB."""
        process_id = self.cluster.nodes[name].pid
        cpu_time_ns = Path(f"/proc/{process_id}/task/{process_id}/schedstat").read_text().split()[0]
        page_count = Path(f"/proc/{process_id}/statm").read_text().split()[1]
        return int(cpu_time_ns) / 1e9, int(page_count) * os.sysconf("SC_PAGESIZE") / 1e6

    def fill_slots(self) -> None:
        self.cluster.initialize_cluster()
        others = ["receiver-other-1", "receiver-other-2"]
        self.start_nodes(*SCHEDULERS, "sender-0", "sender-1", "sender-2", *self.receivers, *others)
        hold_time_s = self.frame_count / (self.rate_hz * (1 - 1 / SKIP_PERIOD))
        senders = ["sender-0", "sender-1"]
        self.start_run(senders, self.receivers, self.rate_hz, hold_time_s, SKIP_PERIOD)
        self.start_run(["sender-2"], others, OTHER_RATE_HZ, 0, 0)
        time.sleep(hold_time_s)

    def hold_frames(self) -> dict:
        leader = self.get_replicas()["leader"]
        cpu_time_s, start_time = self.read_process(leader)[0], time.monotonic()
        time.sleep(10)
        frame_count = self.rate_hz * (time.monotonic() - start_time)
        cpu_time_s = self.read_process(leader)[0] - cpu_time_s
        return {"leader_us_per_frame": round(1e6 * cpu_time_s / frame_count, 1)}

    def run_queries(self) -> None:
        for name in SCHEDULERS:
            assert b"tfb_scheduler_term" in fetch_page(get_scheduler_url(name, "/metrics"))
        pending_count = self.run_json("status", "--nodes")["frames"]["pending"]
        assert abs(pending_count - self.command_load(1)["unreleased"]) < 2 * self.rate_hz
        assert len(self.run_json("frames", "--waiting", "--limit", 1000)["frames"]) == 1000
        self.run_json("frames", "--run-id", 1, "--id", 0)
        self.run_json("run", "report", "--run-id", 1)
        self.run_json("run", "list")
        self.run_json("events")
        self.run_json("diagnose")

    def run_commands(self) -> None:
        self.run_json("drain", "--force", self.receivers[-1])
        self.run_json("undrain", self.receivers[-1])
        self.run_json("capacity", "receiver-other-*", "--hz", 2 * OTHER_RATE_HZ)
        self.run_json("run", "unassign", "--force", self.receivers[-1])
        self.run_json("run", "assign", "--run-id", 1, self.receivers[-1])
        self.run_json("abandon", "--run-id", 1)

    def kill_leader(self) -> None:
        leader = self.get_replicas()["leader"]
        self.cluster.kill_node(leader)
        self.wait_for_saves()
        self.start_nodes(leader)
        self.wait_for_voters()

    def wipe_follower(self) -> None:
        leader = self.get_replicas()["leader"]
        follower = next(name for name in SCHEDULERS if name != leader)
        self.cluster.kill_node(follower, wipes_disk=True)
        time.sleep(1)
        self.start_nodes(follower)
        self.wait_for_voters()

    def restart_sender(self) -> None:
        self.cluster.kill_node("sender-1")
        self.start_nodes("sender-1")

    def retire_receiver(self) -> None:
        self.cluster.kill_node(self.receivers[0])
        self.command_load(1, "lose")
        time.sleep(10)
        self.run_json("retire", self.receivers[0])

    def stall_workers(self) -> None:
        self.command_load(1, "stall")
        time.sleep(15)
        self.command_load(1, "resume")

    def force_recovery(self) -> None:
        """Loses the decisions of about five seconds."""
        leader = self.get_replicas()["leader"]
        survivor = next(name for name in SCHEDULERS if name != leader)
        self.cluster.kill_node(survivor)
        time.sleep(5)
        for name in set(SCHEDULERS) - {survivor}:
            self.cluster.kill_node(name, wipes_disk=True)
        self.cluster.remove_restart_records()
        self.cluster.run_operator("replica", "recover", "--force", "--name", survivor)
        self.start_nodes(*SCHEDULERS)
        wait_until(self.cluster.has_majority, STEP_TIMEOUT_S)
        self.wait_for_voters()

    def release_frames(self) -> None:
        for run_id in (1, 2):
            self.command_load(run_id, "end")
        for run_id in (1, 2):
            self.run_json("run", "stop", "--run-id", run_id, "--wait")
            wait_until(
                lambda key=run_id: self.command_load(key)["held_pieces"] == 0, STEP_TIMEOUT_S
            )
            counts, report = (
                self.command_load(run_id),
                self.run_json("run", "report", "--run-id", run_id),
            )
            assert (counts["unreleased"], counts["wrong"], report["lost"]) == (0, 0, 0), counts
            assert report["total"] == counts["published"], (report["total"], counts)

    def measure_step(self, step, has_election: bool = False, has_outage: bool = False) -> None:
        term, before = self.get_replicas()["term"], [self.command_load(1), self.command_load(2)]
        for probe in self.probes.values():
            probe.max_delay_s = 0
        start_time = time.monotonic()
        figures = step() or {}
        if step != self.release_frames:
            self.wait_for_saves()
        duration_s = time.monotonic() - start_time
        replicas, after = self.get_replicas(), [self.command_load(1), self.command_load(2)]
        drop_counts = [
            new["dropped"] - old["dropped"] for old, new in zip(before, after, strict=True)
        ]
        figures |= {
            "duration_s": round(duration_s, 1),
            "unreleased": after[0]["unreleased"],
            "is_leader_changed": replicas["term"] != term,
            "dropped": drop_counts,
            "max_latency_ms": [counts["max_latency_ms"] for counts in after],
            "leader_step_ms": round(1e3 * self.probes[replicas["leader"]].max_delay_s),
            "leader_mb": round(self.read_process(replicas["leader"])[1]),
        }
        print(f"{self.frame_count:>8} {step.__name__:<16}{json.dumps(figures)}", flush=True)
        if figures["is_leader_changed"] and not has_election:
            self.failures.append(f"{step.__name__}: an election without a fault")
        if drop_counts[1] > 0 and not has_outage:
            self.failures.append(f"{step.__name__}: run 2 has dropped {drop_counts[1]} frames")

    def run_steps(self) -> None:
        self.fill_slots()
        for step in (self.hold_frames, self.run_queries, self.run_commands):
            self.measure_step(step)
        self.measure_step(self.kill_leader, has_election=True)
        for step in (
            self.wipe_follower,
            self.restart_sender,
            self.retire_receiver,
            self.stall_workers,
        ):
            self.measure_step(step)
        self.measure_step(self.force_recovery, has_election=True, has_outage=True)
        self.measure_step(self.release_frames)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("frame_counts", nargs="*", type=int, default=[10**4, 10**5, 10**6])
    parser.add_argument("--rate-hz", type=float, default=5000)
    parser.add_argument("--receiver-count", type=int, default=280)
    parser.add_argument("--log-directory", type=Path, help="keeps the log of the nodes")
    options = parser.parse_args()
    if os.getpid() != 1:
        namespaces = [
            "--net",
            "--mount",
            "--ipc",
            "--pid",
            "--fork",
            "--kill-child",
            "--mount-proc",
        ]
        return subprocess.run(
            ["unshare", *namespaces, sys.executable, *sys.argv], check=False
        ).returncode
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    failures = []
    for frame_count in options.frame_counts:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
            benchmark = Benchmark(Path(directory), frame_count, options)
            try:
                benchmark.run_steps()
            except (AssertionError, subprocess.SubprocessError) as error:
                benchmark.failures.append(repr(error))
            benchmark.cluster.stop_cluster()
            if options.log_directory:
                shutil.copy(benchmark.log_file.name, options.log_directory / f"{frame_count}.log")
            failures += [f"{frame_count} frames: {failure}" for failure in benchmark.failures]
    print(*failures or ["passed"], sep="\n")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
