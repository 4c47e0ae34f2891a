"""Clients and replays after the exit of a node or a readout."""

import select
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from cluster_harness import PROJECT_DIRECTORY, wait_until
from frame_clients import consume_until_final, open_producer, publish_frames, start_run
from local_cluster import RECEIVERS, SENDERS

import tfb


@pytest.fixture(autouse=True)
def set_environment(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.setenv("PYTHONPATH", str(PROJECT_DIRECTORY / "python"))


def open_consumers(cluster):
    return [tfb.FrameConsumer(cluster.get_data_directory(name)) for name in RECEIVERS]


def acquire_any_frame(consumers):
    return next(filter(None, (consumer.acquire_frame(0) for consumer in consumers)), None)


def test_sender_restores_a_buffer_that_was_deleted_just_before_sigterm(operator_cluster):
    cluster = operator_cluster
    publish_frames(start_run(cluster), range(4))
    (cluster.get_data_directory(SENDERS[0]) / "pieces.buffer").unlink()
    cluster.nodes[SENDERS[0]].terminate()
    assert cluster.nodes[SENDERS[0]].wait(30) == 0
    cluster.start_node(SENDERS[0])

    held_piece_count = len(open_producer(cluster, SENDERS[0]).get_held_pieces())
    assert held_piece_count == 4


def test_refused_second_sender_replaces_no_deleted_buffer(operator_cluster):
    cluster = operator_cluster
    publish_frames(start_run(cluster), range(4))
    sender = cluster.nodes[SENDERS[0]]
    data_directory = cluster.get_data_directory(SENDERS[0])
    sender.send_signal(signal.SIGSTOP)
    shutil.rmtree(data_directory)
    cluster.start_node(SENDERS[0])
    assert cluster.nodes[SENDERS[0]].wait(30) != 0
    sender.send_signal(signal.SIGCONT)

    wait_until((data_directory / "pieces.buffer").exists)
    held_piece_count = len(open_producer(cluster, SENDERS[0]).get_held_pieces())
    assert held_piece_count == 4


def test_sender_obeys_a_sigterm_during_the_restoration_of_its_buffer(operator_cluster):
    cluster = operator_cluster
    publish_frames(start_run(cluster), range(4))
    sender = cluster.nodes[SENDERS[0]]
    options = ("-o", "sender.trace", "-e", "trace=fdatasync", "-p", sender.pid)
    tracer = cluster.start_program(
        "strace", *options, "-e", "inject=fdatasync:signal=SIGTERM:when=1", stderr=subprocess.PIPE
    )
    assert b"attached" in tracer.stderr.readline()
    (cluster.get_data_directory(SENDERS[0]) / "pieces.buffer").unlink()
    assert sender.wait(30) == 0
    cluster.start_node(SENDERS[0])

    assert len(open_producer(cluster, SENDERS[0]).get_held_pieces()) == 4


def test_event_just_before_sigterm_wakes_the_producer(operator_cluster):
    cluster = operator_cluster
    producers, consumers = start_run(cluster), open_consumers(cluster)
    for frame_id in range(10):
        publish_frames(producers, [frame_id])
        frame = wait_until(lambda: acquire_any_frame(consumers))
        while not producers[0].prepare_to_wait():
            producers[0].poll_events()
        # The pause puts the release and SIGTERM into one iteration of the sender's event loop.
        sender = cluster.nodes[SENDERS[0]]
        sender.send_signal(signal.SIGSTOP)
        frame.release_frame()
        time.sleep(0.05)
        sender.terminate()
        sender.send_signal(signal.SIGCONT)
        assert sender.wait(30) == 0

        is_readable = bool(select.select([producers[0].get_event_descriptor()], [], [], 0.3)[0])
        has_unsignalled_event = not is_readable and bool(producers[0].poll_events())
        assert not has_unsignalled_event
        cluster.start_node(SENDERS[0])


def test_crash_during_a_quarantine_leaves_only_valid_recordings(operator_cluster, tmp_path):
    cluster = operator_cluster
    publish_frames(start_run(cluster), [0])
    consumers = open_consumers(cluster)
    for name in RECEIVERS:
        options = ("-f", "-o", f"{name}.trace", "-e", "trace=rename", "-p", cluster.nodes[name].pid)
        tracer = cluster.start_program(
            "strace", *options, "-e", "inject=rename:signal=SIGKILL", stderr=subprocess.PIPE
        )
        assert b"attached" in tracer.stderr.readline()

    def abandon_until_failed(report):
        if frame := acquire_any_frame(consumers):
            frame.abandon_frame()
        for name in RECEIVERS:
            if cluster.nodes[name].poll() is not None:
                cluster.start_node(name)
        return report["failed"] == 1

    cluster.wait_for_output(["run", "report"], abandon_until_failed)
    paths = list(tmp_path.glob("**/quarantine/*.tfb"))
    assert paths
    empty_names = [path.name for path in paths if path.stat().st_size == 0]
    assert empty_names == []


def test_restarted_example_readout_sleeps_until_the_next_run(operator_cluster):
    cluster = operator_cluster
    publish_frames(start_run(cluster), [0])
    assert consume_until_final(cluster) == [0]
    example = PROJECT_DIRECTORY / "examples" / "readout.py"
    readout = cluster.start_program(sys.executable, example, f"data/{SENDERS[0]}", 1)
    process_directory = Path("/proc", str(readout.pid))
    wait_until(lambda: "pieces.buffer" in (process_directory / "maps").read_text())

    states = []
    for _ in range(100):
        time.sleep(0.02)
        states.append((process_directory / "stat").read_text().rpartition(")")[2].split()[0])
    assert readout.poll() is None
    assert max(states, key=states.count) == "S"
