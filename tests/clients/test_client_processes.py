"""Python clients that fork, get signals or outlive their buffer, and replays that meet them."""

import _thread
import contextlib
import fcntl
import inspect
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from functools import partial
from operator import attrgetter, methodcaller
from pathlib import Path

import pytest
from interruptions import SignalError, call_with_interrupted_instruction, repeat_with_interruptions
from known_issues import KnownIssueError

import tfb

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
TFB = PROJECT_DIRECTORY / "build" / "bin" / "tfb"
SAMPLE = PROJECT_DIRECTORY / "tests" / "samples" / "recording-v1.tfb"
TIMEOUT_S = 60


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "buffer"


@pytest.fixture
def start_process():
    processes = []

    def start_command(*command):
        environment = os.environ | {"PYTHONPATH": str(PROJECT_DIRECTORY / "python")}
        options = {"stdout": subprocess.PIPE, "text": True, "env": environment}
        processes.append(subprocess.Popen(list(map(str, command)), **options))
        return processes[-1]

    yield start_command
    for process in processes:
        process.kill()
        process.communicate()


@pytest.fixture
def start_replay(start_process, directory):
    return lambda *options: start_process(
        TFB, "replay", SAMPLE, "--data-directory", directory, "--json", *options
    )


@pytest.fixture
def producer(start_process):
    """The producer of a stub sender that saves and releases each piece at once."""
    stub_directory = Path(f"/dev/shm/tfb-test-{os.getpid()}")
    stub_directory.mkdir()
    start_process(TFB.with_name("tfb-client-bench-node"), stub_directory, 4096)
    yield tfb.PieceProducer(stub_directory)
    shutil.rmtree(stub_directory)


def finish_command(process):
    output, _ = process.communicate(timeout=TIMEOUT_S)
    return process.returncode, json.loads(output)


def call_with_interruption(function, point_index):
    """Raises SignalError where a signal handler can: at a function's start, or after a C call.

    Returns (True, result) if the call has fewer such points, and otherwise (False, the exception).
    """
    indexes = itertools.count()

    def raise_at_point(frame, event, _argument):
        is_in_library = frame.f_globals["__name__"].startswith("tfb")
        if is_in_library and event in ("call", "c_return") and next(indexes) == point_index:
            raise SignalError

    sys.setprofile(raise_at_point)
    try:
        return True, function()
    except SignalError as error:
        return False, error
    finally:
        sys.setprofile(None)


def test_child_that_exits_normally_leaves_the_frame_to_its_parent(
    directory, start_replay, start_process
):
    script = """
import os, sys, tfb
consumer = tfb.FrameConsumer(sys.argv[1])
with consumer.acquire_frame() as frame:
    if os.fork() == 0:
        sys.exit(0)
    assert os.wait()[1] == 0
    assert tfb.FrameConsumer(sys.argv[1]).acquire_frame(0.5) is None
"""
    replay = start_replay("--frame-count", 1)
    assert start_process(sys.executable, "-c", script, directory).wait(TIMEOUT_S) == 0
    assert finish_command(replay)[0] == 0


def test_child_cannot_use_the_producer_of_its_parent(producer):
    if (process_id := os.fork()) == 0:
        try:
            producer.skip_frame(1, 0)
        except ValueError:
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(process_id, 0)[1] == 0
    assert producer.get_held_pieces() == []


def test_worker_that_is_interrupted_while_it_waits_takes_no_frame(directory, start_replay):
    def raise_error(*_arguments):
        raise SignalError

    start_replay("--frame-count", 4, "--rate-hz", 5)
    consumer, other = tfb.FrameConsumer(directory), tfb.FrameConsumer(directory)
    previous_handler = signal.signal(signal.SIGALRM, raise_error)
    try:
        released_count = 0
        while released_count < 4:
            frame = None
            try:
                signal.setitimer(signal.ITIMER_REAL, 0.05)
                frame = consumer.acquire_frame()
                signal.setitimer(signal.ITIMER_REAL, 0)
            except SignalError:
                frame = frame or other.acquire_frame(1) or consumer.acquire_frame(0)
            frame.release_frame()
            released_count += 1
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)


def test_no_interruption_of_acquire_frame_loses_or_repeats_a_frame(directory, start_replay):
    start_replay("--frame-count", 1000)
    consumer = tfb.FrameConsumer(directory)
    errors = []  # Their tracebacks keep the local variables of the interrupted calls.
    for point_index in range(1000):
        time.sleep(0.01)  # A frame is usually offered by then, so that the call does not wait.
        is_complete, result = call_with_interruption(consumer.acquire_frame, point_index)
        errors.append(result)
        with result if is_complete else consumer.acquire_frame(5) as frame:
            assert frame.frame_id == 100 + point_index % 2
        if is_complete:
            break
    assert len(errors) > 5


@pytest.mark.parametrize("method", ["acquire_frame", "acquire_event", "__next__"])
def test_no_instruction_of_an_acquisition_or_a_release_loses_a_frame(
    directory, start_replay, method
):
    start_replay("--frame-count", 100_000)
    consumer = tfb.FrameConsumer(directory)
    acquire = (
        iter(consumer).__next__ if method == "__next__" else partial(getattr(consumer, method), 5)
    )
    for index, frame in enumerate(repeat_with_interruptions(acquire)):
        assert frame.frame_id == 100 + index % 2
        call_with_interrupted_instruction(frame.release_frame, index)
        frame.release_frame()
        assert not frame.pieces
        time.sleep(0.002)  # A frame is usually offered by then, so that the call does not wait.


def test_no_instruction_of_a_producer_loses_an_event_or_a_loan(producer):
    def wait_for_stub():
        """It sends no signal."""
        assert any(producer.wait_for_events(0.001) for _ in range(10_000))

    region_bytes = producer.get_region().size
    for point_index in range(250):
        loan = producer.loan_buffer(region_bytes)
        publish = partial(producer.publish_loan, 1, point_index, loan)
        call_with_interrupted_instruction(publish, point_index)
        if not producer.get_held_pieces():
            assert publish()
        wait_for_stub()
        is_complete, result = call_with_interrupted_instruction(producer.poll_events, point_index)
        events = result if is_complete else []
        while len(events) < 2:
            wait_for_stub()
            events += producer.poll_events()
        assert [event.is_release for event in events] == [False, True]
    assert is_complete


def test_interrupted_iterator_continues_with_the_same_frame(directory, start_replay):
    start_replay("--frame-count", 1000)
    frames = iter(tfb.FrameConsumer(directory))
    for point_index in range(40):
        is_complete, result = call_with_interruption(lambda: next(frames), point_index)
        with result if is_complete else next(frames) as frame:
            assert frame.frame_id == 100 + point_index % 2


@pytest.mark.parametrize("call", ["next(frames)", "consumer.acquire_frame()"])
def test_signal_before_the_assignment_of_a_frame_causes_no_redelivery(
    directory, start_replay, call
):
    is_armed = False

    def raise_once(*_arguments):
        nonlocal is_armed
        if is_armed:
            is_armed = False
            raise SignalError

    start_replay("--frame-count", 100_000)
    consumer = tfb.FrameConsumer(directory)
    frames = iter(consumer)
    previous_handler = signal.signal(signal.SIGALRM, raise_once)
    try:
        for index in range(10_000):
            frame = None
            signal.setitimer(signal.ITIMER_REAL, (1 + index % 100) * 1e-6)
            while frame is None:
                with contextlib.suppress(SignalError):
                    is_armed = True
                    frame = next(frames) if call == "next(frames)" else consumer.acquire_frame()
                    is_armed = False
            assert frame.frame_id == 100 + index % 2
            frame.release_frame()
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)


def test_exit_with_an_unread_frame_prints_nothing(directory, start_replay):
    script = "import sys, tfb; frame = tfb.FrameConsumer(sys.argv[1]).acquire_frame()"
    start_replay("--frame-count", 1)
    command = [sys.executable, "-c", script, directory]
    environment = {**os.environ, "PYTHONPATH": str(PROJECT_DIRECTORY / "python")}
    worker = subprocess.run(
        command, env=environment, capture_output=True, timeout=TIMEOUT_S, check=True
    )
    assert worker.stderr == b""


def test_unread_frame_lists_its_fields(directory, start_replay):
    start_replay("--frame-count", 1)
    with tfb.FrameConsumer(directory).acquire_frame() as frame:
        assert {"run_id", "frame_id", "pieces", "is_possible_redelivery"} <= set(dir(frame))


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a RunEnd is a plain value")
def test_signal_before_the_assignment_of_a_run_end_does_not_lose_it(directory, start_replay):
    def raise_after_next(_frame, event, function):
        if event == "c_return" and function is next:
            raise SignalError

    start_replay("--frame-count", 1)
    consumer = tfb.FrameConsumer(directory)
    events = consumer.iterate_events()
    with next(events) as frame:
        run_id = frame.run_id
    sys.setprofile(raise_after_next)  # The exception removes it.
    with pytest.raises(SignalError):
        next(events)
    if consumer.acquire_event(0) != tfb.RunEnd(run_id):
        raise KnownIssueError("the RunEnd is lost")


@pytest.mark.parametrize("is_read", [False, True])
def test_frame_that_the_worker_drops_is_abandoned(directory, start_replay, is_read):
    start_replay("--frame-count", 1)
    frames = iter(tfb.FrameConsumer(directory))
    if is_read:  # Native code then drops it during the caller's instruction.
        assert next(map(attrgetter("frame_id"), frames)) == 100
    else:
        next(frames)
    assert tfb.FrameConsumer(directory).acquire_frame(TIMEOUT_S).frame_id == 100


def test_iterator_does_not_hold_a_frame_that_the_worker_has_dropped(directory, start_replay):
    start_replay("--frame-count", 1)
    frames = iter(tfb.FrameConsumer(directory))
    pointer = next(frames)._lease.pointer
    assert not pointer


def test_no_interruption_of_a_producer_loses_an_event_a_loan_or_a_held_piece(producer):
    region_bytes = producer.get_region().size
    for point_index in range(40):
        call_with_interruption(lambda: producer.loan_buffer(region_bytes), point_index)
        assert producer.publish_loan(1, point_index, producer.loan_buffer(region_bytes))
        is_complete, pieces = call_with_interruption(producer.get_held_pieces, point_index)
        assert not is_complete or [piece.frame_id for piece in pieces] == [point_index]
        assert producer.wait_for_events(TIMEOUT_S)
        is_complete, result = call_with_interruption(producer.poll_events, point_index)
        events = result if is_complete else []
        del result
        while len(events) < 2:
            assert producer.wait_for_events(5)
            events += producer.poll_events()
        assert [event.is_release for event in events] == [False, True]


def test_interrupted_loan_is_published_or_can_be_published_again(producer):
    region_bytes = producer.get_region().size
    for point_index in range(1000):
        loan = producer.loan_buffer(region_bytes)
        is_complete, _ = call_with_interruption(
            lambda loan=loan: producer.publish_loan(1, 0, loan), point_index
        )
        if not producer.get_held_pieces():
            assert producer.publish_loan(1, 0, loan)
        while producer.get_held_pieces():
            assert producer.wait_for_events(TIMEOUT_S)
            producer.poll_events()
        if is_complete:
            break
    assert is_complete
    assert point_index > 2


def test_no_interruption_at_the_end_of_a_with_block_leaves_the_frame_held(directory, start_replay):
    start_replay("--frame-count", 1000)
    consumer = tfb.FrameConsumer(directory)
    results = []  # The frames and the tracebacks stay referenced.

    def leave_block(frame):
        profile_function = sys.getprofile()
        sys.setprofile(None)
        with frame:
            sys.setprofile(profile_function)

    for point_index in range(1000):
        frame = consumer.acquire_frame(TIMEOUT_S)
        pointer = frame._lease.pointer
        is_complete, result = call_with_interruption(
            lambda frame=frame: leave_block(frame), point_index
        )
        results += [frame, result]
        assert not pointer
        if is_complete:
            break
    assert point_index > 2


def test_exit_stack_keeps_a_frame_whose_members_a_debugger_has_listed(directory, start_replay):
    start_replay("--frame-count", 1)
    frame = tfb.FrameConsumer(directory).acquire_frame(TIMEOUT_S)
    members = inspect.getmembers(frame)
    with contextlib.ExitStack() as stack:
        stack.enter_context(frame)
        del members
        assert frame._lease.pointer


def test_manual_enter_keeps_a_frame_whose_members_a_debugger_has_listed(directory, start_replay):
    start_replay("--frame-count", 1)
    frame = tfb.FrameConsumer(directory).acquire_frame(TIMEOUT_S)
    members = inspect.getmembers(frame)
    frame.__enter__()
    del members
    assert frame._lease.pointer


def test_native_code_without_a_python_caller_ends_a_block(directory, start_replay):
    replay = start_replay("--frame-count", 1)
    frame = tfb.FrameConsumer(directory).acquire_frame(TIMEOUT_S)
    calls = [methodcaller("__enter__"), methodcaller("__exit__", None, None, None)]
    _thread.start_new_thread(list, (map(partial.__call__, map(partial, calls), [frame, frame]),))
    assert finish_command(replay)[0] == 0


def test_exit_stack_releases_a_frame_only_at_its_end(directory, start_replay):
    replay = start_replay("--frame-count", 1)
    with contextlib.ExitStack() as stack:
        frame = tfb.FrameConsumer(directory).acquire_frame(TIMEOUT_S)
        assert isinstance(frame, contextlib.AbstractContextManager) and callable(frame.__exit__)
        assert stack.enter_context(frame).pieces
    assert finish_command(replay)[0] == 0


def count_mappings(path):
    return Path("/proc/self/maps").read_text().count(str(path))


def test_published_loan_does_not_keep_a_closed_producer_open(producer):
    loan = producer.loan_buffer(8)
    loan.payload[:] = 1
    loan.payload += 1
    assert producer.publish_loan(1, 0, loan)
    assert loan.payload.tolist() == [2] * 8 and not loan.payload.flags.writeable
    path = producer._data_directory / "pieces.buffer"
    assert count_mappings(path) > 0
    producer.close()
    assert count_mappings(path) == 0
    with pytest.raises(ValueError, match="is closed"):
        loan.payload.sum()


def test_released_frame_does_not_keep_a_closed_consumer_open(directory, start_replay):
    start_replay("--frame-count", 1)
    with tfb.FrameConsumer(directory) as consumer, consumer.acquire_frame(TIMEOUT_S) as frame:
        assert count_mappings(directory / "frames.buffer") > 0
    assert not frame.pieces and count_mappings(directory / "frames.buffer") == 0


def test_samples_of_a_monitor_are_aligned(directory, start_replay):
    start_replay()
    samples = [tfb.FrameMonitor(directory).sample_frame(TIMEOUT_S) for _ in range(20)]
    assert {sample.pieces[0].ctypes.data % 64 for sample in samples} == {0}


def test_replay_leaves_the_slot_that_a_worker_holds_from_an_earlier_one(directory, start_replay):
    first_replay = start_replay()
    consumer = tfb.FrameConsumer(directory)
    held_frame = consumer.acquire_frame(TIMEOUT_S)
    first_replay.kill()
    first_replay.wait()

    second_replay = start_replay("--frame-count", 12)
    for _ in range(12):
        consumer.acquire_frame(20).release_frame()
        assert bytes(held_frame.pieces[0]) == b"alpha"
    status, report = finish_command(second_replay)
    assert (status, report["released_frame_count"]) == (0, 12)


def test_replay_refuses_a_directory_that_a_node_has_taken_over(directory, start_replay):
    assert finish_command(start_replay("--timeout", 0))[0] == 3
    content = (directory / "frames.buffer").read_bytes()
    lock = os.open(directory, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    status, report = finish_command(start_replay("--timeout", 0))
    assert (status, "a node or another replay uses" in report["error"]) == (1, True)
    os.close(lock)
    (directory / "identity").touch()
    status, report = finish_command(start_replay("--timeout", 0))
    assert (status, "belongs to a node" in report["error"]) == (1, True)
    assert (directory / "frames.buffer").read_bytes() == content


def test_record_without_a_receiver_times_out_with_status_3(tmp_path, start_process):
    options = ("--data-directory", tmp_path, "--timeout", 0, "--json")
    status, report = finish_command(start_process(TFB, "record", tmp_path / "a.tfb", *options))
    assert (status, "no node created" in report["error"]) == (3, True)


def test_record_syncs_its_frames_after_an_error(tmp_path, directory, start_replay, start_process):
    start_replay()
    path, trace = tmp_path / "copy.tfb", tmp_path / "trace"
    tracer = ("strace", "-y", "-e", "trace=fsync,fdatasync", "-o", trace)
    recorder = start_process(*tracer, TFB, "record", path, "--data-directory", directory, "--json")
    deadline_s = time.monotonic() + TIMEOUT_S
    while not path.exists() or path.stat().st_size < SAMPLE.stat().st_size:
        assert time.monotonic() < deadline_s
        time.sleep(0.01)
    (directory / "frames.buffer").unlink()
    assert finish_command(recorder)[0] == 1
    assert f"<{path}>" in trace.read_text()


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a receiver sees only its own loss")
def test_healthy_frame_does_not_fail_with_a_frame_of_another_receiver(tmp_path, start_process):
    script = """
import os, sys, tfb
consumers = [tfb.FrameConsumer(directory) for directory in sys.argv[1:]]
while True:
    healthy_frame, corrupt_frame = [consumer.acquire_frame(30) for consumer in consumers]
    if corrupt_frame:
        os._exit(1)
    if healthy_frame:
        healthy_frame.release_frame()
"""
    directories = [tmp_path / "healthy", tmp_path / "corrupt"]
    command = (TFB, "replay", SAMPLE, "--frame-count", 1, "--json", "--data-directory")
    replay, _ = [start_process(*command, directory) for directory in directories]
    deadline_s = time.monotonic() + TIMEOUT_S
    worker = None
    while replay.poll() is None:
        assert time.monotonic() < deadline_s
        if worker is None or worker.poll() is not None:
            worker = start_process(sys.executable, "-c", script, *directories)
        time.sleep(0.01)

    _, report = finish_command(replay)
    counts = (report["released_frame_count"], report["failed_frame_count"])
    if counts == (0, 1):
        raise KnownIssueError("the healthy frame has failed")
    assert counts == (1, 0)
