"""Open defects. Each test fails only with KnownIssueError, so a set-up error is a real failure."""

import json
import os
import subprocess
import sys
import time

import pytest
from cluster_harness import PROJECT_DIRECTORY, wait_until
from isolated_host import run_on_isolated_host
from operator_cluster import PROGRAM, RECEIVERS, SENDERS, OperatorCluster
from test_buffer_replacement import SAMPLE
from test_sender_buffers import (
    consume_until_final,
    open_producer,
    publish_frames,
    publish_pieces,
    start_run,
    wait_for_outcomes,
)

import tfb


class KnownIssueError(Exception):
    pass


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def check_known_issue(actual, *, expected, defective):
    """A result other than `expected` and `defective` is another defect, and fails the test."""
    if actual == defective:
        raise KnownIssueError(f"expected {expected}, got {actual}")
    assert actual == expected


def replace_in_cluster_file(cluster, old_text, new_text):
    text = cluster.cluster_file.read_text()
    assert old_text in text
    cluster.cluster_file.write_text(text.replace(old_text, new_text))


@run_on_isolated_host
def resize_beside_idle_consumer(directory):
    """Writes the resized receiver's `log`, and its `exit_status`, which is null if it runs."""
    cluster = OperatorCluster(directory)
    replace_in_cluster_file(cluster, "slot_bytes = 4096", "slot_bytes = 262144")  # 16 MiB.
    cluster.initialize_cluster()
    data_directory = cluster.get_data_directory(RECEIVERS[0])
    data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=28m", "tmpfs", data_directory], check=True)
    cluster.start_node(RECEIVERS[0])
    with tfb.FrameConsumer(data_directory):
        cluster.kill_node(RECEIVERS[0])
        buffer = data_directory / "frames.buffer"
        old_bytes = buffer.stat().st_size
        replace_in_cluster_file(cluster, "slot_count = 64", "slot_count = 60")
        command = [PROGRAM, "receiver", "--config", cluster.cluster_file, "--name", RECEIVERS[0]]
        with (directory / "log").open("w") as log:
            receiver = subprocess.Popen(command, cwd=directory, stderr=log)

        def is_resized():
            try:
                return buffer.stat().st_size != old_bytes
            except FileNotFoundError:
                return False

        wait_until(lambda: receiver.poll() is not None or is_resized())
        (directory / "exit_status").write_text(json.dumps(receiver.poll()))


@mark_known_issue("an idle consumer keeps the space of the deleted buffer")
def test_resize_succeeds_beside_an_idle_consumer_if_only_one_buffer_fits(tmp_path):
    resize_beside_idle_consumer(directory=tmp_path)
    exit_status = json.loads((tmp_path / "exit_status").read_text())
    lacks_space = "No space left on device" in (tmp_path / "log").read_text()
    check_known_issue((exit_status, lacks_space), expected=(None, False), defective=(1, True))


def test_replay_does_not_fail_a_healthy_frame_with_its_batch(tmp_path):
    script = """
import os, sys, tfb
consumer = tfb.FrameConsumer(sys.argv[1])
while True:
    batch = list(filter(None, [consumer.acquire_frame(), consumer.acquire_frame(10)]))
    if any(frame.frame_id == 101 for frame in batch):
        os._exit(1)
    for frame in batch:
        frame.release_frame()
"""
    directory = tmp_path / "buffer"
    command = [PROGRAM, "replay", SAMPLE, "--data-directory", directory, "--json"]
    environment = os.environ | {"PYTHONPATH": str(PROJECT_DIRECTORY / "python")}
    with subprocess.Popen([*command, "--frame-count", "2"], stdout=subprocess.PIPE) as replay:
        while replay.poll() is None:
            worker = subprocess.Popen([sys.executable, "-c", script, directory], env=environment)
            wait_until(lambda worker=worker: (worker.poll(), replay.poll()) != (None, None), 120)
            worker.kill()
            worker.wait()
        report = json.load(replay.stdout)
    counts = (report["released_frame_count"], report["failed_frame_count"])
    assert counts == (1, 1)


@mark_known_issue("a producer notices the deletion of its buffer only every 0.1 s")
def test_piece_published_just_after_a_deletion_is_refused_or_saved(operator_cluster):
    cluster = operator_cluster
    other_producer = start_run(cluster)[1]
    # The producer's periodic check can fall between the deletion and the publication.
    for frame_id in range(1, 20, 2):
        with open_producer(cluster, SENDERS[0]) as producer:
            # A producer's first publication checks the file.
            publish_frames([producer, other_producer], [frame_id - 1])
            cluster.kill_node(SENDERS[0])
            (cluster.get_data_directory(SENDERS[0]) / "pieces.buffer").unlink()
            try:
                assert producer.publish_piece(1, frame_id, [])
                break
            except tfb.TfbError as error:
                if "deleted or replaced" not in str(error):
                    raise
            finally:
                cluster.start_node(SENDERS[0])
    else:
        return
    wait_until(open_producer(cluster, SENDERS[0]).is_sender_running)
    publish_pieces([other_producer], [frame_id])

    outcome = wait_for_outcomes(other_producer, 1)[frame_id]
    check_known_issue(outcome, expected="saved", defective="missing_piece")


def test_piece_of_another_run_is_counted_before_a_planned_end(operator_cluster):
    cluster = operator_cluster
    producers = start_run(cluster)
    cluster.run_json("run", "stop", "--last-frame-id", 19)
    wait_until(lambda: producers[0].get_run().end_frame_id == 20)
    publish_frames(producers, range(10))
    time.sleep(3)  # Discards within one frame deadline of a run's start are never counted.
    assert producers[0].publish_piece(1000, 10, [])
    assert wait_for_outcomes(producers[0], 1) == {10: "outside_run"}
    publish_frames(producers, range(10, 20))
    assert consume_until_final(cluster) == list(range(20))

    piece_count = cluster.run_json("run", "report")["discarded_pieces"]["outside_run"]
    assert piece_count == 1
