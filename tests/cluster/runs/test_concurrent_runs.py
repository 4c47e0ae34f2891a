"""Two runs share a cluster. See docs/operations/concurrent-runs.md."""

import itertools
import re
import time
from collections import defaultdict
from contextlib import ExitStack

import pytest
from cluster_harness import RECEIVERS as RECEIVER_GROUP
from cluster_harness import make_event, wait_until
from local_cluster import RECEIVERS, SENDERS
from metrics_endpoints import create_monitored_cluster, fetch_text, list_metrics_addresses

import tfb


@pytest.fixture
def cluster(tmp_path):
    cluster = create_monitored_cluster(tmp_path)
    try:
        cluster.start_cluster()
        yield cluster
    finally:
        cluster.stop_cluster()


def start_run(cluster, run_id, sender, *receivers):
    cluster.run_json(
        *("run", "start", "--run-id", run_id, "--first-frame-id", 0, "--wait"),
        *("--senders", sender, "--receivers", *receivers),
    )


def publish_frames(cluster, sender, run_id, frame_ids):
    with tfb.PieceProducer(cluster.get_data_directory(sender)) as producer:
        for frame_id in frame_ids:
            loan = producer.loan_buffer(len(sender))
            loan.payload[:] = list(sender.encode())
            producer.publish_loan(run_id, frame_id, loan)


def reconstruct_frames(cluster, receivers, frame_count):
    """Returns the run id, the frame id and the pieces of each, in order."""
    frames = []
    with ExitStack() as stack:
        directories = map(cluster.get_data_directory, receivers)
        consumers = [stack.enter_context(tfb.FrameConsumer(path)) for path in directories]

        def has_all_frames():
            for frame in filter(None, [consumer.acquire_frame(0) for consumer in consumers]):
                with frame:
                    pieces = [bytes(piece).decode() for piece in frame.pieces.values()]
                    frames.append((frame.run_id, frame.frame_id, pieces))
            return len(frames) >= frame_count

        wait_until(has_all_frames)
    return sorted(frames)


def list_runs(cluster):
    runs = cluster.wait_for_status(lambda status: status["rates"])["runs"]
    return [(run["run_id"], run["sender_count"], run["receiver_count"]) for run in runs]


def test_overlaps_and_ambiguous_commands_are_refused_and_change_nothing(cluster):
    start_run(cluster, 1, "sender-0", "receiver-[0-1]")

    def expect_refusal(command, *expected_texts):
        result = cluster.run_command(*command.split())
        assert result.returncode == 1, result.stdout + result.stderr
        assert all(text in result.stderr for text in expected_texts), result.stderr

    expect_refusal("run start --receivers receiver-2", "run 1 is still active", "sender-0")
    expect_refusal("run start --senders sender-1", "receivers are in run 1", "receiver-")
    start_run(cluster, 2, "sender-1", "receiver-2")
    expect_refusal("run include sender-1 --run-id 1", "senders are in run 2", "sender-1")
    expect_refusal("run assign receiver-3 --run-id 3", "run 3 is not active")
    expect_refusal("run restart --run-id 3", "the runs 1, 2 are active", "--from-run-id")
    for command in ("run stop", "run exclude sender-0", "run assign receiver-3", "run report"):
        expect_refusal(command, "the runs 1, 2 are active", "--run-id")
    assert list_runs(cluster) == [(1, 1, 2), (2, 1, 1)]

    cluster.run_json("run", "stop", "--run-id", 2, "--wait")
    assert cluster.run_json("run", "report")["run_id"] == 1
    assert cluster.run_json("run", "stop", "--wait")["run"]["run_id"] == 1


def test_filling_run_is_visible_beside_an_idle_one(cluster):
    start_run(cluster, 1, "sender-0", "receiver-0")
    start_run(cluster, 2, "sender-1", "receiver-[1-3]")
    frame_ids = itertools.count()
    urls = [f"http://{address}/metrics" for address in list_metrics_addresses(cluster)[:3]]

    def shows_each_run():
        publish_frames(cluster, "sender-0", 1, [next(frame_ids)])
        time.sleep(0.2)
        samples = re.findall(
            r'tfb_run_(\w+){.*run_id="(\d)".*} (\S+)\n', "".join(map(fetch_text, urls))
        )
        gauges = defaultdict(
            float, {(name, int(run_id)): float(text) for name, run_id, text in samples}
        )
        return (
            gauges["frame_rate_hz", 1]
            == gauges["fill_rate_hz", 1]
            > gauges["frame_rate_hz", 2]
            == 0
            and gauges["free_slots", 1] < gauges["slots", 1] == gauges["free_slots", 2] / 3
            and gauges["capacity_hz", 1] == pytest.approx(gauges["capacity_hz", 2] / 3)
        )

    wait_until(shows_each_run)


def test_nodes_move_between_runs_with_equal_frame_ids(cluster):
    start_run(cluster, 1, "sender-0", "receiver-[0-3]")
    cluster.run_json("run", "unassign", "receiver-[1-3]", "--wait", "--force")
    start_run(cluster, 2, "sender-1", "receiver-1")
    publish_frames(cluster, "sender-0", 1, range(3))
    publish_frames(cluster, "sender-1", 2, range(2))
    cluster.wait_for_status(
        lambda status: [run["frames"]["saved"] for run in status["runs"]] == [3, 2]
    )
    url = f"http://{list_metrics_addresses(cluster)[0]}/metrics"
    wait_until(
        lambda: re.search(r'tfb_run_frames_total{.*"saved",run_id="2".*} 2\n', fetch_text(url))
    )

    cluster.run_json("run", "assign", "receiver-1", "--run-id", 1, "--force")
    cluster.run_json("run", "assign", "receiver-2", "--run-id", 2, "--wait")
    nodes = cluster.wait_for_status(lambda status: status["rates"])["receiver_nodes"]
    assert [(node["run_id"], node["is_moving"]) for node in nodes] == [
        (1, False),
        (1, True),
        (2, False),
        (None, False),
    ]
    assert reconstruct_frames(cluster, ["receiver-1"], 2) == [
        (2, index, ["sender-1"]) for index in range(2)
    ]
    cluster.run_json("run", "assign", "receiver-1", "--run-id", 1, "--wait")
    publish_frames(cluster, "sender-1", 2, [2])
    assert reconstruct_frames(cluster, ["receiver-2"], 1) == [(2, 2, ["sender-1"])]
    assert reconstruct_frames(cluster, ["receiver-0"], 3) == [
        (1, index, ["sender-0"]) for index in range(3)
    ]

    cluster.run_json("run", "stop", "--run-id", 1, "--wait")
    start_run(cluster, 3, SENDERS[0], *RECEIVERS[:2])
    cluster.run_json("run", "stop", "--run-id", 2, "--wait")
    cluster.run_json("run", "stop", "--wait")
    start_run(cluster, 4, "sender-*", "receiver-*")
    for sender in SENDERS:
        publish_frames(cluster, sender, 4, [0])
    assert reconstruct_frames(cluster, RECEIVERS, 1) == [(4, 0, SENDERS)]


def test_stalled_workers_of_one_run_cost_another_no_frame(run_scenario):
    output = run_scenario(
        make_event(0.5, "set_speed", "reconstruction:0-1", 4, factor=0),
        make_event(1, "assign_receivers", "receivers:8-9", run_index=1),
        make_event(1.2, "kill", "leader", 1),
        receivers=[RECEIVER_GROUP | {"count": 10, "processing_time_s": 0.01}],
        runs=[{"senders": "0-1", "receivers": "0-1"}, {"senders": "2-3", "receivers": "2-7"}],
        duration_s=6,
        allows_drops=True,
    )
    assert output.select_records("frames_dropped", run_id=1, reason="no_credit")
    assert not output.select_records("frames_dropped", run_id=2)
    assert output.select_records("frame_saved", run_id=2, receiver="receiver-9")
