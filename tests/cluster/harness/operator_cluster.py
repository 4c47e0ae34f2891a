"""A cluster with keys and labels, whose nodes the operator tests stop and start one by one."""

import json
import shutil
import subprocess
from pathlib import Path

from cluster_harness import PROGRAM_DIRECTORY, wait_until
from manual_cluster import ManualCluster

PROGRAM = PROGRAM_DIRECTORY / "tfb"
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


class OperatorCluster(ManualCluster):
    def __init__(self, directory):
        super().__init__(directory, CLUSTER_FILE)

    def initialize_cluster(self):
        for key_file in ("cluster.key", "operator.key"):
            subprocess.run([PROGRAM, "key", "generate", self.directory / key_file], check=True)
        for name in SCHEDULERS:
            self.run_operator("bootstrap", "--name", name)

    def start_cluster(self):
        self.initialize_cluster()
        for name in SCHEDULERS + SENDERS + RECEIVERS:
            self.start_node(name)
        self.wait_for_status(
            lambda status: (
                status["receivers"]["ready"] == len(RECEIVERS)
                and status["senders"]["up"] == len(SENDERS)
                and status["tolerated_failure_count"] == 1
            )
        )

    def stop_cluster(self):
        for child in self.children:
            child.kill()
            child.wait()
        self.remove_restart_records()

    def remove_restart_records(self):
        """Has the effect of a reboot on the schedulers that have exited."""
        process_ids = {str(child.pid) for child in self.children}
        header, *rows = map(str.split, Path("/proc/sysvipc/shm").read_text().splitlines())
        for segment in (dict(zip(header, row, strict=True)) for row in rows):
            if segment["lpid"] in process_ids and segment["nattch"] == "0":
                subprocess.run(["ipcrm", "--shmem-id", segment["shmid"]], check=True)

    def kill_node(self, name, wipes_disk=False):
        super().kill_node(name)
        if wipes_disk:
            shutil.rmtree(self.get_data_directory(name))

    def get_data_directory(self, name):
        return self.directory / "data" / name

    def run_command(self, *arguments, config=None):
        command = [PROGRAM, *map(str, arguments), "--config", config or self.cluster_file]
        return subprocess.run(command, capture_output=True, text=True, timeout=90, check=False)

    def run_json(self, *arguments, exit_status=0, config=None):
        """`exit_status=None` accepts any."""
        result = self.run_command(*arguments, "--json", config=config)
        assert exit_status in (None, result.returncode), result.stdout + result.stderr
        return json.loads(result.stdout)

    def wait_for_output(self, arguments, predicate):
        def find_output():
            output = self.run_json(*arguments, exit_status=None)
            return output if "error" not in output and predicate(output) else None

        return wait_until(find_output)

    def wait_for_status(self, predicate):
        return self.wait_for_output(["status", "--nodes"], predicate)

    def list_followers(self):
        leader = self.get_status()["leader"]
        return [name for name in SCHEDULERS if name != leader]

    def start_run(self, frame_count, *events, consumer_indexes=range(4), frame_period_ms=10):
        self.write_plan(len(SENDERS), len(RECEIVERS), frame_count, events, frame_period_ms)
        self.run_json("run", "start", "--wait")
        for index, name in enumerate(SENDERS):
            self.start_emulator("readout", index, self.get_data_directory(name))
        for index in consumer_indexes:
            self.start_consumer(index)
        self.release_emulators()

    def start_consumer(self, index):
        self.start_emulator("reconstruction", index, self.get_data_directory(RECEIVERS[index]))

    def finish_run(self, frame_count):
        """Returns the final run report."""
        self.wait_for_output(["run", "report"], lambda report: report["total"] == frame_count)
        self.run_json("run", "stop", "--last-frame-id", frame_count - 1, "--wait")
        return self.wait_for_output(["run", "report"], lambda report: report["is_final"])
