"""Receivers that join and leave under names that no cluster file lists."""

import collections
import json
import signal
import time
import urllib.request

from cluster_harness import get_loopback_prefix, select_records, wait_until
from job_cluster import TIMEOUT_S

import tfb

JOB_COUNT = 20
REPLACEMENT_PERIOD_S = 10
ROUND_COUNT = 3
FRAME_COUNT = 8000  # 22.4 s, in which each readout's ring wraps.


def read_ledger(cluster):
    return [json.loads(line) for line in cluster.run_operator("ledger", "export").splitlines()]


def list_absences(ledger):
    conditions = select_records(ledger, "condition_observed", role="receiver")
    return {record["node"] for record in conditions if record["condition"] == "disconnected"}


def test_replacing_a_tenth_of_the_receivers_every_10_s_costs_no_frame(job_cluster):
    cluster = job_cluster
    new_names = (f"receiver-job-{index}" for index in range(100))
    jobs = collections.deque(next(new_names) for _ in range(JOB_COUNT))
    for name in jobs:
        cluster.start_job(name)
    cluster.wait_for_jobs(jobs)
    readouts = cluster.start_readouts(FRAME_COUNT)
    start_s = time.monotonic()
    ended, preempted = [], []
    for round_index in range(ROUND_COUNT):
        time.sleep(max(start_s + round_index * REPLACEMENT_PERIOD_S - time.monotonic(), 0))
        preempted.append(jobs.popleft())
        cluster.preempt_job(preempted[-1])
        ended.append(jobs.popleft())
        cluster.end_job(ended[-1])
        for _ in range(2):
            jobs.append(next(new_names))
            cluster.start_job(jobs[-1])
        if round_index == 1:
            cluster.kill_node(cluster.get_status()["leader"])
    assert [readout.wait(TIMEOUT_S) for readout in readouts] == [0, 0]
    report = cluster.finish_run(FRAME_COUNT)
    assert report["saved"] == report["reconstructed"] == FRAME_COUNT
    cluster.wait_for_jobs(jobs)

    # The names in the ledger must hold although later jobs have reused the ids.
    ledger = read_ledger(cluster)
    deliveries = cluster.collect_deliveries()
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
        if cluster.read_worker_output(name):
            wait_until(lambda name=name: cluster.read_worker_output(name)[-1] == "run 1 has ended")


def test_ended_job_leaves_no_absence_and_a_killed_one_blocks_no_run(job_cluster):
    cluster = job_cluster
    names = [f"receiver-kept-{index}" for index in range(3)]
    for name in names:
        cluster.start_job(name, has_worker=False)
    cluster.wait_for_jobs(names)
    cluster.end_job(names.pop())
    cluster.wait_for_jobs(names)
    assert not list_absences(read_ledger(cluster))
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
    cluster.wait_for_jobs(names)


def test_paused_job_offers_nothing_once_it_is_retired_and_the_run_ends_after_its_frames(
    job_cluster,
):
    cluster = job_cluster
    paused_name, other_name = names = ["receiver-job-paused", "receiver-job-other"]
    for name in names:
        cluster.start_job(name, has_worker=False)
    cluster.wait_for_jobs(names)
    frame_count = 10
    assert [readout.wait(TIMEOUT_S) for readout in cluster.start_readouts(frame_count)] == [0, 0]
    cluster.run_json("run", "stop", "--wait")
    saves = select_records(read_ledger(cluster), "frame_saved", receiver=paused_name)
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
    cluster.wait_for_jobs([other_name])
