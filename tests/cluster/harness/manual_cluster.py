"""A cluster whose processes a test starts by itself, without a scenario."""

import json
import subprocess
import time

from cluster_harness import (
    LAUNCHER,
    PROGRAM_DIRECTORY,
    get_loopback_prefix,
    select_records,
    wait_until,
)

PIECE_BYTES = 1000
FRAME_COUNT = 100
CLUSTER_FILE = """
cluster_id = "up-test"

[[scheduler_group]]
names = "scheduler-[0-2]"
hosts = ["left", "left", "right"]
addresses = "{prefix}.[1-3]"
data_directory = "data/{{name}}"

[[sender_group]]
names = "sender-0"
hosts = "left"
addresses = "{prefix}.4"
data_directory = "data/{{name}}"
buffer_bytes = 2_000_000

[[receiver_group]]
names = "receiver-[0-1]"
hosts = "right"
addresses = "{prefix}.[5-6]"
data_directory = "data/{{name}}"
slot_bytes = 4096
slot_count = 64
capacity_hz = 100
"""


class ManualCluster:
    def __init__(self, directory, template=CLUSTER_FILE):
        self.directory = directory
        self.cluster_file = directory / "cluster.toml"
        self.cluster_file.write_text(template.format(prefix=get_loopback_prefix()))
        self.children = []
        self.nodes = {}

    def start_program(self, *arguments, stderr=None):
        command = list(map(str, arguments))
        self.children.append(subprocess.Popen(command, cwd=self.directory, stderr=stderr))
        return self.children[-1]

    def start_node(self, name, cluster_file=None, stderr=None):
        role = name.partition("-")[0]
        options = ("--config", cluster_file or self.cluster_file, "--name", name)
        self.nodes[name] = self.start_program(
            PROGRAM_DIRECTORY / "tfb", role, *options, stderr=stderr
        )

    def kill_node(self, name):
        self.nodes[name].kill()
        self.nodes[name].wait()

    def start_nodes(self, *options):
        return self.start_program(LAUNCHER, "up", self.cluster_file, *options)

    def start_emulator(self, role, index, data_directory):
        program = PROGRAM_DIRECTORY / f"tfb-{role}-emulator"
        record_file = self.directory / f"{role}-{index}.record"
        child = self.start_program(program, "plan", "start", index, data_directory, record_file)
        wait_until(record_file.exists)
        return child

    def run_operator(self, *arguments):
        command = [PROGRAM_DIRECTORY / "tfb", *arguments, "--config", self.cluster_file]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def has_majority(self):
        command = [PROGRAM_DIRECTORY / "tfb", "status", "--config", self.cluster_file]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    def get_status(self):
        return json.loads(self.run_operator("status", "--json", "--timeout", "30"))

    def select_records(self, record_type, **fields):
        ledger = map(json.loads, self.run_operator("ledger", "export").splitlines())
        return select_records(ledger, record_type, **fields)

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

    def start_load(self, *events):
        """Returns the reconstruction emulators."""
        self.write_plan(1, 2, FRAME_COUNT, events)
        self.run_operator("run", "start", "--wait")
        self.start_emulator("readout", 0, "data/sender-0")
        emulators = [self.start_emulator("reconstruction", i, f"data/receiver-{i}") for i in (0, 1)]
        self.release_emulators()
        return emulators

    def release_emulators(self):
        (self.directory / "start.new").write_text(str(time.monotonic_ns() + 200_000_000))
        (self.directory / "start.new").rename(self.directory / "start")
