"""A cluster whose receivers are batch jobs, each with one example worker."""

import collections
import shutil
import signal
import subprocess

from cluster_harness import PROGRAM_DIRECTORY, wait_until
from manual_cluster import ManualCluster
from operator_cluster import SCHEDULERS, SENDERS, OperatorCluster

PIECE_BYTES = 1000
TIMEOUT_S = 60
CLUSTER_FILE = """
cluster_id = "job-test"
cluster_key_file = "cluster.key"
operator_key_file = "operator.key"

[[scheduler_group]]
names = "scheduler-[0-2]"
addresses = "{prefix}.[11-13]"
metrics_port = 7490
data_directory = "data/{{name}}"

[[sender_group]]
names = "sender-[0-1]"
addresses = "{prefix}.[14-15]"
data_directory = "data/{{name}}"
buffer_bytes = 6_000_000
""" + "".join(
    f"""
[[receiver_group]]
job_names = "{pattern}"
job_count = 20
{retirement}
data_directory = "data/{{{{name}}}}"
slot_bytes = 2048
slot_count = 32
capacity_hz = 100
"""
    for pattern, retirement in [("receiver-job-*", "retire_after_s = 5"), ("receiver-kept-*", "")]
)


class JobCluster(OperatorCluster):
    def __init__(self, directory):
        ManualCluster.__init__(self, directory, CLUSTER_FILE)
        self.workers = {}

    def start_cluster(self):
        self.initialize_cluster()
        for name in SCHEDULERS + SENDERS:
            self.start_node(name)
        self.wait_for_status(
            lambda status: (
                status["senders"]["up"] == len(SENDERS) and status["tolerated_failure_count"] == 1
            )
        )

    def start_job(self, name, has_worker=True):
        self.start_node(name)
        if not has_worker:
            return
        command = [PROGRAM_DIRECTORY / "example-reconstruction", self.get_data_directory(name)]
        with open(self.directory / f"{name}.out", "w") as output:
            self.workers[name] = subprocess.Popen(command, stdout=output, stderr=output)
        self.children.append(self.workers[name])

    def wait_for_jobs(self, names):
        """Waits until the status lists exactly `names`, and all are ready."""
        self.wait_for_status(
            lambda status: (
                {node["name"] for node in status["receiver_nodes"]} == set(names)
                and status["receivers"]["ready"] == len(names)
            )
        )

    def end_job(self, name):
        self.nodes[name].terminate()
        assert self.nodes[name].wait(TIMEOUT_S) == 0
        if name in self.workers:
            if self.read_worker_output(name):
                wait_until(lambda: self.read_worker_output(name)[-1].endswith("has ended"))
            self.workers[name].kill()
        shutil.rmtree(self.get_data_directory(name))

    def fill_job(self, name):
        """Pauses the job's worker until the job has saved frames."""
        self.workers[name].send_signal(signal.SIGSTOP)
        self.wait_for_status(
            lambda status: any(
                node["name"] == name and node["saved_count"] >= 3
                for node in status["receiver_nodes"]
            )
        )

    def preempt_job(self, name):
        self.fill_job(name)
        self.workers[name].kill()
        self.kill_node(name, wipes_disk=True)

    def start_readouts(self, frame_count):
        self.run_json("run", "start", "--first-frame-id", 0, "--wait")
        program = PROGRAM_DIRECTORY / "example-ring-readout"
        return [
            self.start_program(program, self.get_data_directory(name), frame_count, PIECE_BYTES)
            for name in SENDERS
        ]

    def read_worker_output(self, name):
        return (self.directory / f"{name}.out").read_text().splitlines()

    def collect_deliveries(self):
        """Returns the jobs that have processed each frame id. It verifies the payloads."""
        deliveries = collections.defaultdict(list)
        for name in self.workers:
            for words in map(str.split, self.read_worker_output(name)):
                if words[2] == "frame":
                    frame_id = int(words[3])
                    assert int(words[5]) == frame_id % 256 * PIECE_BYTES * len(SENDERS)
                    deliveries[frame_id].append(name)
        return deliveries
