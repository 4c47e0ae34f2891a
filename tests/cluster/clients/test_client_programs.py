"""The examples, the Python producer, and recordings, on a real cluster."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from cluster_harness import (
    LAUNCHER,
    PROGRAM_DIRECTORY,
    PROJECT_DIRECTORY,
    TIMEOUT_S,
    get_loopback_prefix,
    wait_until,
)

import tfb

TFB = PROGRAM_DIRECTORY / "tfb"
EXAMPLE_DIRECTORY = PROJECT_DIRECTORY / "examples"
CLUSTER_FILE = """
cluster_id = "client-test"

[[scheduler_group]]
names = "scheduler-0"
addresses = "{prefix}.1"
data_directory = "{{name}}"

[[sender_group]]
names = "sender-[0-1]"
addresses = "{prefix}.[2-3]"
data_directory = "{{name}}"
buffer_bytes = 1_000_000

[[receiver_group]]
names = "receiver-0"
addresses = "{prefix}.4"
data_directory = "{{name}}"
slot_bytes = 8192
slot_count = 64
capacity_hz = 1000
"""


@pytest.fixture
def start_program(tmp_path):
    """Starts a cluster in tmp_path. Programs run there, with their output in a pipe."""
    cluster_file = tmp_path / "cluster.toml"
    cluster_file.write_text(CLUSTER_FILE.format(prefix=get_loopback_prefix()))
    variables = {"TFB_CONFIG": str(cluster_file), "PYTHONPATH": str(PROJECT_DIRECTORY / "python")}
    processes = []

    def start_process(*command, stderr=None):
        options = {"stderr": stderr, "cwd": tmp_path, "env": os.environ | variables, "text": True}
        processes.append(subprocess.Popen(command, stdout=subprocess.PIPE, **options))
        return processes[-1]

    start_process(LAUNCHER, "up", cluster_file)
    yield start_process
    for process in reversed(processes):
        process.terminate()
        process.communicate(timeout=TIMEOUT_S)


def read_output(process):
    output, _ = process.communicate(timeout=TIMEOUT_S)
    assert process.returncode == 0, output
    return output


@pytest.mark.parametrize(
    "reconstruction_command",
    [
        [PROGRAM_DIRECTORY / "example-reconstruction"],
        [PROGRAM_DIRECTORY / "example-reconstruction-c"],
        [sys.executable, EXAMPLE_DIRECTORY / "reconstruction.py"],
    ],
    ids=["cpp", "c", "python"],
)
def test_examples_build_frames(tmp_path, start_program, reconstruction_command):
    reconstruction = start_program(*reconstruction_command, "receiver-0", stderr=subprocess.STDOUT)
    readouts = [
        start_program(PROGRAM_DIRECTORY / "example-readout", "sender-0", "50"),
        start_program(sys.executable, EXAMPLE_DIRECTORY / "readout.py", "sender-1", "50"),
    ]
    # The interpreter can need longer to start than a frame waits for its pieces.
    wait_until(lambda: "pieces.buffer" in Path(f"/proc/{readouts[1].pid}/maps").read_text())
    wait_until((tmp_path / "sender-1" / "producer.fifo").exists)
    read_output(start_program(TFB, "run", "start", "--wait"))
    assert [read_output(readout) for readout in readouts] == ["saved 50 of 50 frames\n"] * 2
    lines = {reconstruction.stdout.readline() for _ in range(50)}
    assert lines == {f"run 1 frame {index} sum {index * 8192}\n" for index in range(50)}
    read_output(start_program(TFB, "run", "stop", "--wait"))
    assert reconstruction.stdout.readline() == "run 1 has ended\n"


@pytest.mark.parametrize("program_name", ["example-reconstruction", "example-reconstruction-c"])
def test_example_releases_no_frame_whose_result_it_cannot_write(
    tmp_path, start_program, program_name
):
    command = ("sh", "-c", 'exec "$0" receiver-0 > /dev/full', PROGRAM_DIRECTORY / program_name)
    reconstruction = start_program(*command)
    for name in ("sender-0", "sender-1"):
        start_program(PROGRAM_DIRECTORY / "example-readout", name, "1")
    wait_until((tmp_path / "sender-1" / "producer.fifo").exists)
    read_output(start_program(TFB, "run", "start", "--wait"))
    assert reconstruction.wait(timeout=TIMEOUT_S) == 2
    command = ("timeout", str(TIMEOUT_S), PROGRAM_DIRECTORY / program_name, "receiver-0")
    successor = start_program(*command)
    assert successor.stdout.readline() == "run 1 frame 0 sum 0\n"


def test_recording_replayed_through_senders_is_recorded_again(tmp_path, start_program):
    sample = PROJECT_DIRECTORY / "tests" / "samples" / "recording-v1.tfb"
    options = ("--frame-count", "6", "--json")
    replay = start_program(TFB, "replay", sample, "--senders", "sender-*", *options)
    recorder = start_program(TFB, "record", "copy.tfb", "--data-directory", "receiver-0", *options)
    read_output(start_program(TFB, "run", "start", "--wait"))
    assert json.loads(read_output(replay))["piece_outcomes"] == {"saved": 12}
    read_output(recorder)
    frames = sorted(
        (frame.run_id, frame.frame_id, b"+".join(map(bytes, frame.pieces.values())))
        for frame in tfb.read_recording(tmp_path / "copy.tfb")
    )
    assert frames == [(1, index, (b"alpha+", b"beta+gamma")[index % 2]) for index in range(6)]
    start_program(PROGRAM_DIRECTORY / "example-reconstruction", "receiver-0").stdout.readline()


def test_recorder_ends_normally_at_sighup(tmp_path, start_program):
    command = ("env", "--default-signal=HUP", TFB, "record", "copy.tfb")
    recorder = start_program(*command, "--data-directory", "receiver-0")
    wait_until((tmp_path / "copy.tfb").exists)
    recorder.send_signal(signal.SIGHUP)
    assert recorder.wait(timeout=TIMEOUT_S) == 0
    assert list(tfb.read_recording(tmp_path / "copy.tfb")) == []


def test_replay_selects_senders_by_range_and_reports_errors_as_json(start_program):
    sample = PROJECT_DIRECTORY / "tests" / "samples" / "recording-v1.tfb"
    replay = start_program(TFB, "replay", sample, "--senders", "sender-[0-10]", "--json")
    output, _ = replay.communicate(timeout=TIMEOUT_S)
    assert replay.returncode == 1
    assert "matches sender-[2-9] sender-10" in json.loads(output.splitlines()[-1])["error"]


def wait_for_events(producer, count):
    events = []
    while len(events) < count:
        assert producer.wait_for_events(TIMEOUT_S)
        events += producer.poll_events()
    return events


def test_python_producer_publishes_segments_loans_and_skips(tmp_path, start_program):
    first, second = (tfb.PieceProducer(tmp_path / f"sender-{index}") for index in range(2))
    read_output(start_program(TFB, "run", "start", "--wait"))
    wait_until(lambda: first.get_run() == second.get_run() == (1, 0, None, True))
    assert first.is_sender_running()

    first.get_region()[:6] = list(b"abcdef")
    assert first.publish_piece(1, 0, [(4, 2), (0, 3)], tag=2**64 - 1)
    assert first.get_held_pieces() == [(1, 0, 2**64 - 1, [(4, 2), (0, 3)])]
    assert second.loan_buffer(1_000_001) is None
    assert second.loan_buffer(1_000_000)  # Cancelled at once, as nothing refers to it.
    loan = second.loan_buffer(100)
    loan.payload[:] = ord("x")
    assert second.publish_loan(1, 0, loan, size_bytes=2)
    assert not loan.payload.flags.writeable
    with tfb.FrameConsumer(tmp_path / "receiver-0").acquire_frame(TIMEOUT_S) as frame:
        assert list(map(bytes, frame.pieces.values())) == [b"efabc", b"xx"]
    assert wait_for_events(first, 2) == [(1, 0, 2**64 - 1, flag, "saved") for flag in (False, True)]

    assert first.skip_frame(1, 1)
    assert wait_for_events(first, 2)[0].outcome == "missing_piece"
    assert first.report_overflow(1, 2)
    assert wait_for_events(first, 2)[0].outcome == "sender_overflow"

    with pytest.raises(ValueError, match="published already"):
        second.publish_loan(1, 3, loan)
    with pytest.raises(ValueError, match="frame_id=-1"):
        first.skip_frame(1, -1)
    with pytest.raises(ValueError, match="exceeds region_bytes=1000000"):
        first.publish_piece(1, 3, [(999_999, 2)])
    with pytest.raises(tfb.TfbError, match="another producer"):
        tfb.PieceProducer(tmp_path / "sender-0")
