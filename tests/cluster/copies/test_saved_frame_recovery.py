"""What becomes of one saved frame when its receiver, its worker or its sender is replaced."""

import json
import shutil
import signal
import time
from pathlib import Path

import pytest
from cluster_harness import TIMEOUT_S, wait_until

import tfb

SUPERSEDED = 4
PAYLOAD = b"detector data"
CLUSTER_FILE = """
cluster_id = "recovery-test"

[[scheduler_group]]
names = "scheduler-0"
addresses = "{prefix}.1"
data_directory = "data/{{name}}"

[[sender_group]]
names = "sender-0"
addresses = "{prefix}.2"
data_directory = "data/{{name}}"
buffer_bytes = 1_000_000

[[receiver_group]]
names = "receiver-0"
addresses = "{prefix}.3"
data_directory = "buffers/{{name}}"
slot_bytes = 4096
capacity_hz = 1000
"""


def save_frame(cluster):
    cluster.run_operator("bootstrap", "--name", "scheduler-0")
    for name in ("scheduler-0", "sender-0", "receiver-0"):
        cluster.start_node(name)
    cluster.run_operator("run", "start", "--wait")
    with tfb.PieceProducer(cluster.directory / "data/sender-0") as producer:
        loan = producer.loan_buffer(len(PAYLOAD))
        loan.payload[:] = list(PAYLOAD)
        producer.publish_loan(1, 0, loan)
        wait_until(lambda: cluster.select_records("frame_saved"))


def wipe_sender(cluster):
    cluster.kill_node("sender-0")
    shutil.rmtree(cluster.directory / "data/sender-0")
    cluster.start_node("sender-0")


def start_second_receiver(cluster):
    other_file = cluster.directory / "other.toml"
    other_file.write_text(cluster.cluster_file.read_text().replace("buffers/", "other/"))
    cluster.start_node("receiver-0", other_file)
    wait_until(lambda: cluster.select_records("frame_assigned", is_saved=True))


def wait_for_result(cluster):
    (release,) = wait_until(lambda: cluster.select_records("frame_released"))
    return release["result"]


@pytest.fixture
def cluster(run_with_saved_frame):
    return run_with_saved_frame(CLUSTER_FILE, save_frame)


@pytest.fixture
def consumer(cluster):
    return tfb.FrameConsumer(cluster.directory / "buffers/receiver-0")


@pytest.mark.parametrize("is_held", [True, False])
def test_last_copy_on_a_superseded_receiver_is_reconstructed(cluster, consumer, is_held):
    frame = consumer.acquire_frame(TIMEOUT_S) if is_held else None
    first_receiver = cluster.nodes["receiver-0"]
    wipe_sender(cluster)
    first_receiver.send_signal(signal.SIGSTOP)
    start_second_receiver(cluster)
    first_receiver.send_signal(signal.SIGCONT)
    with frame or wait_until(lambda: consumer.acquire_frame(0)) as acquired:
        assert bytes(acquired.pieces[0]) == PAYLOAD
    assert wait_for_result(cluster) == "reconstructed"
    assert first_receiver.wait(TIMEOUT_S) == SUPERSEDED


def test_frame_without_any_copy_is_lost(cluster):
    wipe_sender(cluster)
    cluster.kill_node("receiver-0")
    start_second_receiver(cluster)
    assert wait_for_result(cluster) == "lost"


def test_frame_survives_repeated_losses_of_receiver_and_worker(cluster, consumer):
    for _ in range(3):
        frame = consumer.acquire_frame(TIMEOUT_S)
        cluster.kill_node("receiver-0")
        frame.abandon_frame()
        cluster.start_node("receiver-0")
    frame = wait_until(lambda: consumer.acquire_frame(0))
    frame.release_frame()
    assert wait_for_result(cluster) == "reconstructed"


@pytest.mark.parametrize("outage_s", [0, 2])
def test_frame_survives_workers_that_exit_just_after_their_start(cluster, outage_s):
    data_directory = cluster.directory / "buffers/receiver-0"
    with tfb.FrameConsumer(data_directory) as worker:
        frame = worker.acquire_frame(TIMEOUT_S)
        # As at a process's exit, the receiver sees the frame and the worker go together.
        cluster.nodes["receiver-0"].send_signal(signal.SIGSTOP)
        frame.abandon_frame()
    del frame
    cluster.nodes["receiver-0"].send_signal(signal.SIGCONT)
    time.sleep(outage_s)
    for _ in range(2):
        with tfb.FrameConsumer(data_directory) as worker:
            assert worker.acquire_frame(0.05) is None
    with tfb.FrameConsumer(data_directory) as worker, worker.acquire_frame(TIMEOUT_S) as frame:
        assert frame.is_possible_redelivery
    assert wait_for_result(cluster) == "reconstructed"


def test_failed_frame_survives_the_loss_of_tmpfs(cluster, consumer):
    for _ in range(3):
        consumer.acquire_frame(TIMEOUT_S).abandon_frame()
    assert wait_for_result(cluster) == "failed"
    cluster.kill_node("receiver-0")
    shutil.rmtree(cluster.directory / "buffers/receiver-0")
    path = Path("state/tfb/recovery-test/receiver-0/quarantine/run-1-frame-0.tfb")
    frames = tfb.read_recording(cluster.directory / path)
    assert [bytes(frame.pieces[0]) for frame in frames] == [PAYLOAD]


def test_receiver_without_a_worker_is_diagnosed_before_it_is_full(cluster):
    def list_active_findings():
        findings = json.loads(cluster.run_operator("diagnose", "--json"))["findings"]
        return [(entry["cause"], entry["nodes"]) for entry in findings if entry["is_active"]]

    wait_until(lambda: list_active_findings() == [("worker_absent", ["receiver-0"])])
    with tfb.FrameConsumer(cluster.directory / "buffers/receiver-0"):
        wait_until(lambda: list_active_findings() == [])
