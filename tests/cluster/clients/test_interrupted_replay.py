"""The workers of a `tfb replay` that ends before its last frame."""

import signal

import pytest
from cluster_harness import RECORDING_SAMPLE, TIMEOUT_S
from known_issues import KnownIssueError
from local_cluster import PROGRAM

import tfb


# See journal/bugs/interrupted-replay-gives-no-run-end.md.
@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="a replay handles no signal")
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

    if event is None:
        raise KnownIssueError(f"no RunEnd after {exit_status=}")
    assert event == tfb.RunEnd(run_id)
