"""Clients beside other threads, and clients and replays that are interrupted or paused."""

import ctypes
import gc
import resource
import subprocess
import sys
import time

import pytest
from cluster_harness import PROJECT_DIRECTORY, RECORDING_SAMPLE, wait_until
from frame_clients import publish_frames, start_run
from local_cluster import PROGRAM, RECEIVERS, SENDERS

import tfb


@pytest.fixture
def start_process(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(PROJECT_DIRECTORY / "python"))
    processes = []

    def start_command(*command):
        processes.append(subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE))
        return processes[-1]

    yield start_command
    for process in processes:
        process.kill()
        process.communicate()


def test_garbage_collection_in_another_thread_does_not_crash_a_producer(
    operator_cluster, start_process
):
    script = """
import gc, sys, threading, time, tfb
deadline_s = time.monotonic() + 5
def collect_garbage():
    while time.monotonic() < deadline_s:
        gc.collect(0)
        time.sleep(0.001)
producer = tfb.PieceProducer(sys.argv[1])
gc.disable()
threading.Thread(target=collect_garbage).start()
while time.monotonic() < deadline_s:
    cycle = [producer.loan_buffer(64)]
    cycle.append(cycle)
"""
    directory = operator_cluster.get_data_directory(SENDERS[0])
    readout = start_process(sys.executable, "-c", script, directory)
    resource.prlimit(readout.pid, resource.RLIMIT_CORE, (0, 0))
    assert readout.wait(20) == 0


@pytest.mark.parametrize(
    "statement",
    [
        "producer.loan_buffer(64)",
        "(loan := producer.loan_buffer(64)) and producer.publish_loan(0, 0, loan)",
        "producer.publish_piece(0, 0, [(0, 64)])",
        "producer.poll_events()",
        "consumer.acquire_frame(0)",
        "(frame := consumer.acquire_frame(0)) and frame.release_frame()",
    ],
)
def test_no_other_thread_runs_during_a_call_that_shares_state_with_a_finalizer(
    operator_cluster, start_process, tmp_path, statement
):
    script = f"""
import os, sys, threading, time, tfb
producer, consumer = tfb.PieceProducer(sys.argv[1]), tfb.FrameConsumer(sys.argv[2])
tfb._native._release_gil = lambda: None  # It runs only after the native call has returned.
is_calling = False
def exit_during_call():
    while not is_calling:
        time.sleep(0.001)
    os._exit(2)
sys.setswitchinterval(1000)  # Only a call that releases the GIL lets the other thread run.
threading.Thread(target=exit_during_call).start()
is_calling = True
deadline_s = time.monotonic() + 0.2
while time.monotonic() < deadline_s:
    {statement}
os._exit(0)
"""
    directories = operator_cluster.get_data_directory(SENDERS[0]), tmp_path / "replay"
    start_process(
        PROGRAM,
        "replay",
        RECORDING_SAMPLE,
        "--frame-count",
        10**6,
        "--data-directory",
        directories[1],
    )
    assert start_process(sys.executable, "-c", script, *directories).wait(60) == 0


@pytest.fixture
def record_gil_states(monkeypatch):
    def record_calls(function_name):
        """Returns a list that gets, for each call of tfb_FUNCTION_NAME, whether it has the GIL."""
        function = getattr(tfb._native.library, f"tfb_{function_name}")
        # The type of a ctypes function decides whether its calls release the GIL.
        check_gil = ctypes.cast(ctypes.pythonapi.PyGILState_Check, type(function))
        gil_states = []

        def call_function(*arguments):
            gil_states.append(bool(check_gil()))
            return function(*arguments)

        monkeypatch.setattr(tfb._native.library, f"tfb_{function_name}", call_function)
        return gil_states

    return record_calls


def collect_in_cycle(create_object):
    cycle = [create_object()]
    cycle.append(cycle)
    del cycle
    gc.collect()


def test_explicit_and_collected_abandonments_keep_the_gil(
    record_gil_states, start_process, tmp_path
):
    abandonments, prefaults = map(record_gil_states, ["abandon_frame", "prefault_consumer_region"])
    start_process(PROGRAM, "replay", RECORDING_SAMPLE, "--data-directory", tmp_path / "replay")
    with tfb.FrameConsumer(tmp_path / "replay") as consumer:
        consumer.prefault_region()
        consumer.acquire_frame(60).abandon_frame()
        collect_in_cycle(lambda: consumer.acquire_frame(60))
    assert (abandonments, prefaults) == ([True, True], [False])


def test_collected_loan_is_cancelled_with_the_gil(record_gil_states, operator_cluster):
    cancellations = record_gil_states("cancel_loan")
    with tfb.PieceProducer(operator_cluster.get_data_directory(SENDERS[0])) as producer:
        collect_in_cycle(lambda: producer.loan_buffer(64))
    assert cancellations == [True]


@pytest.mark.parametrize(
    "statement",
    [
        "producer.poll_events()",
        "consumer.acquire_frame(0)",
        "loans.append(producer.loan_buffer(producer.get_region().nbytes // 2))",
        "producer.publish_piece(0, 0, [(0, 64)])",
    ],
)
def test_polling_loop_lets_another_thread_run(operator_cluster, start_process, statement):
    script = f"""
import os, sys, threading, time, tfb
producer, consumer = tfb.PieceProducer(sys.argv[1]), tfb.FrameConsumer(sys.argv[2])
is_polling, loans = False, []
def exit_during_loop():
    while not is_polling:
        time.sleep(0.001)
    os._exit(0)
sys.setswitchinterval(1000)  # By default, each wake-up of the other thread takes 5 ms.
threading.Thread(target=exit_during_loop).start()
is_polling = True
deadline_s = time.monotonic() + 1
while time.monotonic() < deadline_s:
    {statement}
os._exit(2)
"""
    directories = map(operator_cluster.get_data_directory, (SENDERS[0], RECEIVERS[0]))
    assert start_process(sys.executable, "-c", script, *directories).wait(60) == 0


def test_worker_that_is_paused_inside_acquire_frame_is_reported_as_hung(
    operator_cluster, start_process, tmp_path
):
    cluster = operator_cluster
    producers = start_run(cluster)
    directories = [cluster.get_data_directory(name) for name in RECEIVERS]
    trace = tmp_path / "trace"
    trace.touch()
    tracer = ("strace", "-D", "-o", trace, "-e", "inject=pwrite64:signal=SIGSTOP:when=1")
    example = PROJECT_DIRECTORY / "examples" / "reconstruction.py"
    start_process(*tracer, sys.executable, example, directories[0])
    frame_id = 2 * len(RECEIVERS)
    publish_frames(producers, range(frame_id))
    wait_until(lambda: "stopped by SIGSTOP" in trace.read_text())

    consumers = [tfb.FrameConsumer(directory) for directory in directories]
    deadline_s = time.monotonic() + 9  # The worker timeout is 5 s.
    while not (workers := cluster.get_status()["hung_workers"]) and time.monotonic() < deadline_s:
        publish_frames(producers, range(frame_id, frame_id + len(RECEIVERS)))
        frame_id += len(RECEIVERS)
        for consumer in consumers:
            while frame := consumer.acquire_frame(0):
                frame.release_frame()
    receivers = [worker["receiver"] for worker in workers]
    assert receivers == RECEIVERS[:1]


def test_interrupted_recording_reader_continues():
    def interrupt_status_check(stack_frame, _event, _argument):
        """A signal handler can raise at the start of any Python function."""
        if stack_frame.f_code.co_name == "check_status":
            raise KeyboardInterrupt

    frames = tfb.read_recording(RECORDING_SAMPLE)
    assert next(frames).frame_id == 100
    previous_trace_function = sys.gettrace()
    sys.settrace(interrupt_status_check)
    try:
        with pytest.raises(KeyboardInterrupt):
            next(frames)
    finally:
        sys.settrace(previous_trace_function)
    assert [frame.frame_id for frame in frames] == [101]


def test_paced_replay_offers_an_abandoned_frame_before_the_next_is_due(tmp_path, start_process):
    directory = tmp_path / "buffer"
    start_process(
        PROGRAM, "replay", RECORDING_SAMPLE, "--data-directory", directory, "--rate-hz", 0.01
    )
    with tfb.FrameConsumer(directory) as consumer:
        consumer.acquire_frame(60).abandon_frame()
        frame = consumer.acquire_frame(4)
        assert (frame and frame.frame_id) == 100
