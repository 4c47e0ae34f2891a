"""The Python consumer, monitor and reader, `tfb record`, and `tfb replay` without a cluster."""

import gc
import json
import select
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

import tfb

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
TFB = PROJECT_DIRECTORY / "build" / "bin" / "tfb"
SAMPLE = PROJECT_DIRECTORY / "tests" / "samples" / "recording-v1.tfb"
SAMPLE_FRAMES = [(7, 100, {0: b"alpha", 1: b""}), (7, 101, {0: b"beta", 1: b"gamma"})]
TIMEOUT_S = 60


def describe_frame(frame):
    return frame.run_id, frame.frame_id, {key: bytes(piece) for key, piece in frame.pieces.items()}


def read_frames(path):
    return [describe_frame(frame) for frame in list(tfb.read_recording(path))]


def finish_command(process):
    output, _ = process.communicate(timeout=TIMEOUT_S)
    return process.returncode, json.loads(output)


def run_failing_command(*arguments):
    result = subprocess.run([TFB, *arguments], capture_output=True, text=True, check=False)
    return result.returncode, result.stderr


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "buffer"


@pytest.fixture
def start_command(directory):
    processes = []

    def start_process(*arguments):
        command = [TFB, *arguments, "--data-directory", directory, "--json"]
        processes.append(subprocess.Popen(command, stdout=subprocess.PIPE))
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.communicate()


def test_reader_yields_complete_frames_before_an_error(tmp_path):
    assert read_frames(SAMPLE) == SAMPLE_FRAMES
    path = tmp_path / "corrupt.tfb"
    path.write_bytes(SAMPLE.read_bytes().replace(b"gamma", b"gamme"))
    frames = tfb.read_recording(path)
    assert next(frames).frame_id == 100
    with pytest.raises(tfb.TfbError, match="offset 256 has a wrong checksum for sender_id=1"):
        next(frames)
    assert list(frames) == []


def test_reader_yields_each_frame_once_after_an_interruption_at_any_call():
    remaining_call_count = 0

    def interrupt_call(_stack_frame, _event, _argument):
        nonlocal remaining_call_count
        remaining_call_count -= 1
        if remaining_call_count == 0:
            raise KeyboardInterrupt

    previous_trace_function = sys.gettrace()
    call_count = 0
    while remaining_call_count == 0:
        remaining_call_count = call_count = call_count + 1
        reader, frames = tfb.read_recording(SAMPLE), []
        gc.collect()  # No finalizer of an earlier test may get the exception.
        sys.settrace(interrupt_call)
        try:
            frames.extend(reader)
        except KeyboardInterrupt:
            frames.extend(reader)
        finally:
            sys.settrace(previous_trace_function)
        assert list(map(describe_frame, frames)) == SAMPLE_FRAMES, f"call_count={call_count}"


def test_consumer_reads_replayed_frames_without_a_copy(directory, start_command):
    replay = start_command("replay", SAMPLE, "--frame-count", "20")
    with tfb.FrameConsumer(directory) as consumer:
        region = consumer.get_region()
        assert select.select([consumer.get_event_descriptor()], [], [], TIMEOUT_S)[0]
        for expected in SAMPLE_FRAMES * 10:
            with consumer.acquire_frame(TIMEOUT_S) as frame:
                assert describe_frame(frame) == expected
                piece = frame.pieces[0]
                assert 0 <= piece.ctypes.data - region.ctypes.data < region.size
                assert not piece.flags.writeable
            assert not frame.pieces
        assert consumer.acquire_frame(0.01) is None
    with pytest.raises(ValueError, match="closed"):
        consumer.acquire_frame()
    status, report = finish_command(replay)
    assert (status, report["released_frame_count"]) == (0, 20)


def test_replay_takes_several_files(directory, start_command):
    replay = start_command("replay", SAMPLE, SAMPLE, SAMPLE)
    consumer = tfb.FrameConsumer(directory)
    for expected in SAMPLE_FRAMES * 3:
        with consumer.acquire_frame(TIMEOUT_S) as frame:
            assert describe_frame(frame) == expected
    assert finish_command(replay)[0] == 0


def test_exception_abandons_the_frame_until_it_fails(directory, start_command):
    replay = start_command("replay", SAMPLE, "--frame-count", "1")
    consumer = tfb.FrameConsumer(directory)
    marks = []
    for _ in range(3):
        with pytest.raises(KeyError), consumer.acquire_frame(TIMEOUT_S) as frame:
            marks.append(frame.is_possible_redelivery)
            frame.pieces[9]
    assert marks == [True, True, True]
    status, report = finish_command(replay)
    assert (status, report["failed_frame_count"]) == (1, 1)


def test_array_keeps_its_frame_and_its_consumer_alive(directory, start_command):
    start_command("replay", SAMPLE, "--frame-count", "1")
    piece = tfb.FrameConsumer(directory).acquire_frame(TIMEOUT_S).pieces[0]
    gc.collect()
    other = tfb.FrameConsumer(directory)
    assert other.acquire_frame(0.3) is None
    assert bytes(piece) == b"alpha"
    del piece
    assert other.acquire_frame(TIMEOUT_S).is_possible_redelivery


def test_monitor_and_record_sample_frames_that_no_worker_took(tmp_path, directory, start_command):
    start_command("replay", SAMPLE)
    recorder = start_command("record", tmp_path / "copy.tfb")
    with tfb.FrameMonitor(directory) as monitor:
        samples = [monitor.sample_frame(TIMEOUT_S) for _ in SAMPLE_FRAMES]
        assert monitor.sample_frame(0) is None
    assert list(map(describe_frame, samples)) == SAMPLE_FRAMES

    path, deadline_s = tmp_path / "copy.tfb", time.monotonic() + TIMEOUT_S
    while not path.exists() or path.stat().st_size < SAMPLE.stat().st_size:
        assert time.monotonic() < deadline_s
        time.sleep(0.01)
    recorder.send_signal(signal.SIGINT)
    assert finish_command(recorder) == (0, {"frame_count": 2, "file_bytes": path.stat().st_size})
    status, message = run_failing_command("record", path, "--data-directory", directory)
    assert (status, "File exists" in message) == (1, True)
    assert path.read_bytes() == SAMPLE.read_bytes()


def test_record_ends_at_a_complete_frame_at_a_file_size_limit(tmp_path, directory, start_command):
    start_command("replay", SAMPLE)
    path = tmp_path / "copy.tfb"
    limit = f"--fsize={SAMPLE.stat().st_size - 1}"
    command = ["prlimit", limit, TFB, "record", path, "--data-directory", directory]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S, check=False)
    assert (result.returncode, "File too large" in result.stderr) == (1, True)
    assert read_frames(path) == SAMPLE_FRAMES[:1]


def test_replay_times_out_and_can_be_repeated(directory, start_command):
    for _ in range(2):
        status, report = finish_command(start_command("replay", SAMPLE, "--timeout", "0"))
        assert (status, report["released_frame_count"]) == (3, 0)
    assert tfb.FrameConsumer(directory).acquire_frame(0) is None


def test_bad_input_names_the_cause(tmp_path):
    (tmp_path / "identity").touch()
    for arguments, expected in [
        (("--data-directory", tmp_path), (1, "is not empty")),
        ((), (2, "exactly one of")),
        (("--data-directory", tmp_path, "--rate-hz", "0"), (2, "--rate-hz 0")),
    ]:
        status, message = run_failing_command("replay", SAMPLE, *arguments)
        assert status == expected[0]
        assert expected[1] in message
    with pytest.raises(TimeoutError, match="timeout_s=0"):
        tfb.FrameConsumer(tmp_path, timeout_s=0)
    with pytest.raises(ValueError, match="fraction=2"):
        tfb.FrameMonitor(tmp_path, fraction=2)


def test_benchmark_times_every_interface():
    options = ["--duration-s", "0.01", "--repeat-count", "1", "--piece-bytes", "4096"]
    command = [sys.executable, PROJECT_DIRECTORY / "bench/clients/time_clients.py", *options]
    environment = {"PYTHONPATH": str(PROJECT_DIRECTORY / "python")}
    rows = subprocess.check_output(command, env=environment, text=True).splitlines()[2:]
    times = [float(cell.split()[0]) for row in rows for cell in row.split("|")[3:6]]
    assert len(times) == 9
    assert min(times) > 0
