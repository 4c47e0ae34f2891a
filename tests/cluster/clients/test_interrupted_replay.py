"""The workers of a `tfb replay` that ends before its last frame."""

import signal

from cluster_harness import RECORDING_SAMPLE, TIMEOUT_S
from local_cluster import PROGRAM

import tfb


def test_worker_gets_a_run_end_after_sigint_ends_a_replay(unstarted_cluster, tmp_path):
    directory = tmp_path / "replay"
    replay = unstarted_cluster.start_program(
        *("env", "--default-signal=INT"),  # A background job inherits SIG_IGN.
        *(PROGRAM, "replay", RECORDING_SAMPLE, "--data-directory", directory, "--rate-hz", 0.001),
    )
    with tfb.FrameConsumer(directory) as consumer:
        with consumer.acquire_event(TIMEOUT_S) as frame:
            run_id = frame.run_id
        replay.send_signal(signal.SIGINT)
        exit_status = replay.wait(TIMEOUT_S)
        event = consumer.acquire_event(1)

    assert (event, exit_status) == (tfb.RunEnd(run_id), -signal.SIGINT)


def test_worker_gets_a_run_end_and_no_further_frame_after_a_timeout(unstarted_cluster, tmp_path):
    directory = tmp_path / "replay"
    replay = unstarted_cluster.start_program(
        *(PROGRAM, "replay", RECORDING_SAMPLE, "--data-directory", directory),
        *("--frame-count", 4, "--timeout", 2),
    )
    with tfb.FrameConsumer(directory) as consumer:
        with consumer.acquire_event(TIMEOUT_S) as frame:
            run_id = frame.run_id
        assert replay.wait(TIMEOUT_S) == 3
        assert consumer.acquire_event(1) == tfb.RunEnd(run_id)
        assert consumer.acquire_event(0) is None
