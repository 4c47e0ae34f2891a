"""Receivers that join and leave under names that no cluster file lists."""

import collections
import shutil
import signal
import subprocess
import time
import urllib.request

import pytest
from cluster_harness import (
    PROGRAM_DIRECTORY,
    TIMEOUT_S,
    get_loopback_prefix,
    select_records,
    wait_until,
)
from decision_loss import deliver_frame, save_frame, start_run_at_zero, wait_for_result
from local_cluster import SCHEDULERS, SENDERS, LocalCluster

import tfb

JOB_COUNT = 20
REPLACEMENT_PERIOD_S = 10
ROUND_COUNT = 3
FRAME_COUNT = 8000  # 22.4 s, in which each readout's ring wraps.
PIECE_BYTES = 1000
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


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """Running schedulers and senders, whose receivers are batch jobs."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = LocalCluster(tmp_path, CLUSTER_FILE, receivers=[])
    try:
        cluster.start_cluster()
        yield cluster
    finally:
        cluster.stop_cluster()


def start_job(cluster, name, has_worker=True):
    cluster.start_node(name)
    if not has_worker:
        return
    command = [PROGRAM_DIRECTORY / "example-reconstruction", cluster.get_data_directory(name)]
    with open(cluster.directory / f"{name}.out", "w") as output:
        cluster.workers[name] = subprocess.Popen(command, stdout=output, stderr=output)
    cluster.children.append(cluster.workers[name])


def wait_for_jobs(cluster, names):
    """Waits until the status lists exactly `names`, and all are ready."""
    cluster.wait_for_status(
        lambda status: (
            {node["name"] for node in status["receiver_nodes"]} == set(names)
            and status["receivers"]["ready"] == len(names)
        )
    )


def end_job(cluster, name):
    cluster.nodes[name].terminate()
    assert cluster.nodes[name].wait(TIMEOUT_S) == 0
    if name in cluster.workers:
        if read_worker_output(cluster, name):
            wait_until(lambda: read_worker_output(cluster, name)[-1].endswith("has ended"))
        cluster.workers[name].kill()
    shutil.rmtree(cluster.get_data_directory(name))


def fill_job(cluster, name):
    """Pauses the job's worker until the job has saved frames."""
    cluster.workers[name].send_signal(signal.SIGSTOP)
    cluster.wait_for_status(
        lambda status: any(
            node["name"] == name and node["saved_count"] >= 3 for node in status["receiver_nodes"]
        )
    )


def preempt_job(cluster, name):
    fill_job(cluster, name)
    cluster.workers[name].kill()
    cluster.kill_node(name, wipes_disk=True)


def start_readouts(cluster, frame_count):
    cluster.run_json("run", "start", "--first-frame-id", 0, "--wait")
    program = PROGRAM_DIRECTORY / "example-ring-readout"
    return [
        cluster.start_program(program, cluster.get_data_directory(name), frame_count, PIECE_BYTES)
        for name in SENDERS
    ]


def read_worker_output(cluster, name):
    return (cluster.directory / f"{name}.out").read_text().splitlines()


def collect_deliveries(cluster):
    """Returns the jobs that have processed each frame id. It verifies the payloads."""
    deliveries = collections.defaultdict(list)
    for name in cluster.workers:
        for words in map(str.split, read_worker_output(cluster, name)):
            if words[2] == "frame":
                frame_id = int(words[3])
                assert int(words[5]) == frame_id % 256 * PIECE_BYTES * len(SENDERS)
                deliveries[frame_id].append(name)
    return deliveries


def list_absences(ledger):
    conditions = select_records(ledger, "condition_observed", role="receiver")
    return {record["node"] for record in conditions if record["condition"] == "disconnected"}


def test_replacing_a_tenth_of_the_receivers_every_10_s_costs_no_frame(cluster):
    new_names = (f"receiver-job-{index}" for index in range(100))
    jobs = collections.deque(next(new_names) for _ in range(JOB_COUNT))
    for name in jobs:
        start_job(cluster, name)
    wait_for_jobs(cluster, jobs)
    readouts = start_readouts(cluster, FRAME_COUNT)
    start_s = time.monotonic()
    ended, preempted = [], []
    for round_index in range(ROUND_COUNT):
        time.sleep(max(start_s + round_index * REPLACEMENT_PERIOD_S - time.monotonic(), 0))
        preempted.append(jobs.popleft())
        preempt_job(cluster, preempted[-1])
        ended.append(jobs.popleft())
        end_job(cluster, ended[-1])
        for _ in range(2):
            jobs.append(next(new_names))
            start_job(cluster, jobs[-1])
        if round_index == 1:
            cluster.kill_node(cluster.get_status()["leader"])
    assert [readout.wait(TIMEOUT_S) for readout in readouts] == [0, 0]
    report = cluster.finish_run(FRAME_COUNT)
    assert report["saved"] == report["reconstructed"] == FRAME_COUNT
    wait_for_jobs(cluster, jobs)

    # The names in the ledger must hold although later jobs have reused the ids.
    ledger = cluster.export_ledger()
    deliveries = collect_deliveries(cluster)
    assert sorted(deliveries) == list(range(FRAME_COUNT))
    for release in select_records(ledger, "frame_released"):
        names = deliveries[release["frame_id"]]
        assert release["receiver"] in names
        assert set(names) - {release["receiver"]} <= set(preempted)
    retirements = select_records(ledger, "receiver_changed", is_retired=True)
    assert [record["receiver"] for record in retirements] == preempted
    departures = select_records(ledger, "receiver_changed", has_left=True)
    assert sorted(record["receiver"] for record in departures) == sorted(ended + preempted)
    assert not list_absences(ledger) & set(ended)
    for name in jobs:
        if read_worker_output(cluster, name):
            wait_until(lambda name=name: read_worker_output(cluster, name)[-1] == "run 1 has ended")


def test_ended_job_leaves_no_absence_and_a_killed_one_blocks_no_run(cluster):
    names = [f"receiver-kept-{index}" for index in range(3)]
    for name in names:
        start_job(cluster, name, has_worker=False)
    wait_for_jobs(cluster, names)
    end_job(cluster, names.pop())
    wait_for_jobs(cluster, names)
    assert not list_absences(cluster.export_ledger())
    assert cluster.run_json("diagnose")["findings"] == []
    leader_index = int(cluster.get_status()["leader"][-1])
    url = f"http://{get_loopback_prefix()}.{11 + leader_index}:7490/metrics"
    with urllib.request.urlopen(url, timeout=TIMEOUT_S) as response:
        lines = response.read().decode().splitlines()
    assert [line.split()[-1] for line in lines if line.startswith("tfb_farm_down_receivers")] == [
        "0"
    ]

    killed_name = names.pop()
    cluster.kill_node(killed_name)
    cluster.wait_for_status(lambda status: status["receivers"]["down_nodes"] == [killed_name])
    cluster.run_json("run", "start", "--wait")
    cluster.run_json("retire", killed_name)
    wait_for_jobs(cluster, names)


def test_terminated_job_leaves_after_a_recovery_has_lost_its_registration(cluster):
    name, survivor = "receiver-kept-0", SCHEDULERS[0]
    cluster.wait_for_voters()
    cluster.kill_node(survivor)
    start_job(cluster, name, has_worker=False)
    wait_for_jobs(cluster, [name])
    for replica in SCHEDULERS[1:]:
        cluster.kill_node(replica, wipes_disk=True)
    cluster.nodes[name].terminate()
    with pytest.raises(subprocess.TimeoutExpired):
        cluster.nodes[name].wait(2)  # Longer than an empty, unregistered receiver waits.

    cluster.run_operator("replica", "recover", "--force", "--name", survivor)
    for replica in SCHEDULERS:
        cluster.start_node(replica)

    assert cluster.nodes[name].wait(TIMEOUT_S) == 0
    wait_for_jobs(cluster, [])
    wait_until(lambda: cluster.select_records("receiver_changed", receiver=name, has_left=True))


def test_paused_job_offers_nothing_once_it_is_retired_and_the_run_ends_after_its_frames(
    cluster,
):
    paused_name, other_name = names = ["receiver-job-paused", "receiver-job-other"]
    for name in names:
        start_job(cluster, name, has_worker=False)
    wait_for_jobs(cluster, names)
    frame_count = 10
    assert [readout.wait(TIMEOUT_S) for readout in start_readouts(cluster, frame_count)] == [0, 0]
    cluster.run_json("run", "stop", "--wait")
    saves = select_records(cluster.export_ledger(), "frame_saved", receiver=paused_name)
    assert saves
    cluster.nodes[paused_name].send_signal(signal.SIGSTOP)

    marks = {}
    consumer = tfb.FrameConsumer(cluster.get_data_directory(other_name))
    while isinstance(event := consumer.acquire_event(TIMEOUT_S), tfb.AcquiredFrame):
        with event as frame:
            assert frame.get_sender_names() == {0: "sender-0", 1: "sender-1"}
            marks[frame.frame_id] = frame.is_possible_redelivery
    assert event == tfb.RunEnd(1)
    moved_ids = {save["frame_id"] for save in saves}
    assert marks == {frame_id: frame_id in moved_ids for frame_id in range(frame_count)}
    assert tfb.FrameConsumer(cluster.get_data_directory(paused_name)).acquire_frame(0) is None
    cluster.nodes[paused_name].send_signal(signal.SIGCONT)
    assert cluster.nodes[paused_name].wait(TIMEOUT_S) == 4
    wait_for_jobs(cluster, [other_name])


def test_retired_job_that_returns_delivers_the_frame_of_its_backup(cluster):
    owner, holder = "receiver-kept-0", "receiver-job-holder"
    start_job(cluster, owner, has_worker=False)
    wait_for_jobs(cluster, [owner])
    start_run_at_zero(cluster)
    save_frame(cluster)
    cluster.kill_node(owner)
    start_job(cluster, holder, has_worker=False)
    wait_until(lambda: cluster.select_records("pieces_released"))
    cluster.start_node(owner)
    wait_for_jobs(cluster, [owner, holder])
    cluster.nodes[holder].send_signal(signal.SIGSTOP)
    wait_for_jobs(cluster, [owner])
    cluster.kill_node(owner, wipes_disk=True)
    cluster.start_node(owner)
    cluster.wait_for_output(
        ["frames", "--waiting"], lambda reply: reply["frames"][0]["waits_for"] == "holders"
    )

    cluster.nodes[holder].send_signal(signal.SIGCONT)
    deliver_frame(cluster, holder)
    assert wait_for_result(cluster) == "reconstructed"
    assert cluster.nodes[holder].wait(TIMEOUT_S) == 4


def test_removal_of_a_job_that_has_left_is_safe_to_repeat(cluster):
    name = "receiver-kept-0"
    start_job(cluster, name, has_worker=False)
    wait_for_jobs(cluster, [name])
    cluster.kill_node(name, wipes_disk=True)
    cluster.wait_for_status(lambda status: status["receivers"]["down_nodes"] == [name])
    cluster.run_json("retire", name, "--timeout", 30)
    wait_for_jobs(cluster, [])
    start_job(cluster, "receiver-kept-1", has_worker=False)
    wait_for_jobs(cluster, ["receiver-kept-1"])

    for command in (["retire"], ["drain", "--wait"]):
        assert "have left already" in cluster.run_json(*command, name)["message"]
        assert cluster.run_command(*command, "receiver-kept-9").returncode == 1
    wait_for_jobs(cluster, ["receiver-kept-1"])
