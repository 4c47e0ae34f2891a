"""The cluster of every test that starts and stops its nodes by itself, without a scenario."""

import json
import shutil
import subprocess
import time
from pathlib import Path

from cluster_harness import (
    PROGRAM_DIRECTORY,
    PROJECT_DIRECTORY,
    TIMEOUT_S,
    get_loopback_prefix,
    select_records,
    wait_until,
)

PROGRAM = PROGRAM_DIRECTORY / "tfb"
PIECE_BYTES = 1000
SCHEDULERS = [f"scheduler-{index}" for index in range(3)]
SENDERS = [f"sender-{index}" for index in range(2)]
RECEIVERS = [f"receiver-{index}" for index in range(4)]
CLUSTER_FILE = """
cluster_id = "operator-test"
cluster_key_file = "cluster.key"
operator_key_file = "operator.key"

[[scheduler_group]]
names = "scheduler-[0-2]"
addresses = "{prefix}.[11-13]"
data_directory = "data/{{name}}"

[[sender_group]]
names = "sender-[0-1]"
addresses = "{prefix}.[14-15]"
data_directory = "data/{{name}}"
buffer_bytes = 2_000_000
""" + "".join(
    f"""
[[receiver_group]]
names = "receiver-{names}"
addresses = "{{prefix}}.{addresses}"
labels = {{{{ rack = "{rack}" }}}}
data_directory = "data/{{{{name}}}}"
slot_bytes = 4096
slot_count = 64
capacity_hz = 100
"""
    for names, addresses, rack in [("[0-1]", "[16-17]", "a"), ("[2-3]", "[18-19]", "b")]
)


class LocalCluster:
    """The cluster file and the processes of one test. The constructor starts no process.

    `template` is a cluster file in which `{prefix}` stands for a loopback network.
    `start_cluster` and the emulators need its nodes to be SCHEDULERS, SENDERS and `receivers`.
    """

    def __init__(self, directory, template=CLUSTER_FILE, receivers=RECEIVERS):
        self.directory = directory
        self.cluster_file = directory / "cluster.toml"
        self.cluster_file.write_text(template.format(prefix=get_loopback_prefix()))
        self.checkout = PROJECT_DIRECTORY  # Supplies the programs and the examples.
        self.senders = SENDERS  # Those that a test publishes on.
        self.receivers = receivers
        self.children = []
        self.nodes = {}
        self.workers = {}  # By receiver name.
        self.owner = None  # The receiver of the frame that `run_with_saved_frame` has saved.

    def get_program(self, name="tfb"):
        return self.checkout / "build" / "bin" / name

    def get_data_directory(self, name):
        return self.directory / "data" / name

    def replace_in_cluster_file(self, old_text, new_text):
        text = self.cluster_file.read_text()
        assert old_text in text
        self.cluster_file.write_text(text.replace(old_text, new_text))

    def generate_keys(self):
        for key_file in ("cluster.key", "operator.key"):
            subprocess.run(
                [self.get_program(), "key", "generate", self.directory / key_file], check=True
            )

    def initialize_cluster(self):
        self.generate_keys()
        for name in SCHEDULERS:
            self.run_operator("bootstrap", "--name", name)

    def start_cluster(self):
        self.initialize_cluster()
        for name in SCHEDULERS + SENDERS + self.receivers:
            self.start_node(name)
        self.wait_for_status(
            lambda status: (
                status["receivers"]["ready"] == len(self.receivers)
                and status["senders"]["up"] == len(SENDERS)
                and status["tolerated_failure_count"] == 1
            )
        )

    def stop_cluster(self):
        for child in self.children:
            child.kill()
            child.wait()
        self.remove_restart_records()

    def list_restart_records(self):
        """Returns the shared memory ids of the schedulers that have exited."""
        process_ids = {str(child.pid) for child in self.children}
        header, *rows = map(str.split, Path("/proc/sysvipc/shm").read_text().splitlines())
        return [
            segment["shmid"]
            for segment in (dict(zip(header, row, strict=True)) for row in rows)
            # A reader of /proc can be the last process to detach it.
            if {segment["cpid"], segment["lpid"]} & process_ids and segment["nattch"] == "0"
        ]

    def remove_restart_records(self):
        """Has the effect of a reboot on the schedulers that have exited."""
        for segment_id in self.list_restart_records():
            subprocess.run(["ipcrm", "--shmem-id", segment_id], check=True)

    def start_program(self, *arguments, stderr=None):
        command = list(map(str, arguments))
        self.children.append(subprocess.Popen(command, cwd=self.directory, stderr=stderr))
        return self.children[-1]

    def start_node(self, name, cluster_file=None, stderr=None):
        role = name.partition("-")[0]
        options = ("--config", cluster_file or self.cluster_file, "--name", name)
        self.nodes[name] = self.start_program(self.get_program(), role, *options, stderr=stderr)

    def kill_node(self, name, wipes_disk=False):
        self.nodes[name].kill()
        self.nodes[name].wait()
        if wipes_disk:
            shutil.rmtree(self.get_data_directory(name))

    def stop_node(self, name):
        self.nodes[name].terminate()
        assert self.nodes[name].wait(TIMEOUT_S) == 0

    def restart_nodes(self, names, wipes_disk=False):
        """Kills all of the nodes before it starts any."""
        for name in names:
            self.kill_node(name, wipes_disk)
        for name in names:
            self.start_node(name)

    def run_operator(self, *arguments):
        command = [self.get_program(), *arguments, "--config", self.cluster_file]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def run_command(self, *arguments, config=None):
        command = [
            self.get_program(),
            *map(str, arguments),
            "--config",
            config or self.cluster_file,
        ]
        return subprocess.run(command, capture_output=True, text=True, timeout=90, check=False)

    def run_json(self, *arguments, exit_status=0, config=None):
        """`exit_status=None` accepts any."""
        result = self.run_command(*arguments, "--json", config=config)
        assert exit_status in (None, result.returncode), result.stdout + result.stderr
        return json.loads(result.stdout)

    def has_majority(self):
        command = [self.get_program(), "status", "--config", self.cluster_file]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    def get_status(self):
        return json.loads(self.run_operator("status", "--json", "--timeout", "30"))

    def export_ledger(self, *options):
        lines = self.run_operator("ledger", "export", *options).splitlines()
        return list(map(json.loads, lines))

    def select_records(self, record_type, **fields):
        return select_records(self.export_ledger(), record_type, **fields)

    def list_followers(self):
        leader = self.get_status()["leader"]
        return [name for name in SCHEDULERS if name != leader]

    def wait_for_output(self, arguments, predicate):
        def find_output():
            output = self.run_json(*arguments, exit_status=None)
            return output if "error" not in output and predicate(output) else None

        return wait_until(find_output)

    def wait_for_status(self, predicate):
        return self.wait_for_output(["status", "--nodes"], predicate)

    def wait_for_voters(self):
        return self.wait_for_status(lambda status: status["tolerated_failure_count"] == 1)

    def write_plan(self, sender_count, receiver_count, frame_count, events, frame_period_ms=10):
        plan = {
            "seed": 1,
            "frame_period_ms": frame_period_ms,
            "runs": [{"run_id": 1, "first_frame_id": 0, "frame_count": frame_count, "start_s": 0}],
            "sender_groups": [{"count": sender_count, "piece_bytes": PIECE_BYTES}],
            "receiver_groups": [{"count": receiver_count, "processing_time_s": 0.001}],
            "events": events,
        }
        (self.directory / "plan").write_text(json.dumps(plan))

    def start_emulator(self, role, index, data_directory):
        program = self.get_program(f"tfb-{role}-emulator")
        record_file = self.directory / f"{role}-{index}.record"
        child = self.start_program(program, "plan", "start", index, data_directory, record_file)
        wait_until(record_file.exists)
        return child

    def start_consumer(self, index):
        self.start_emulator("reconstruction", index, self.get_data_directory(self.receivers[index]))

    def release_emulators(self):
        (self.directory / "start.new").write_text(str(time.monotonic_ns() + 200_000_000))
        (self.directory / "start.new").rename(self.directory / "start")

    def start_run(self, frame_count, *events, consumer_indexes=range(4), frame_period_ms=10):
        self.write_plan(len(SENDERS), len(self.receivers), frame_count, events, frame_period_ms)
        self.run_json("run", "start", "--wait")
        for index, name in enumerate(SENDERS):
            self.start_emulator("readout", index, self.get_data_directory(name))
        for index in consumer_indexes:
            self.start_consumer(index)
        self.release_emulators()

    def finish_run(self, frame_count):
        """Returns the final run report."""
        self.wait_for_output(["run", "report"], lambda report: report["total"] == frame_count)
        self.run_json("run", "stop", "--last-frame-id", frame_count - 1, "--wait")
        return self.wait_for_output(["run", "report"], lambda report: report["is_final"])
