"""`tfb run restart --first-frame-id` on a running run."""

import pytest

FIRST_FRAME_ID = 5000


@pytest.mark.parametrize("is_already_excluded", [False, True])
def test_successful_restart_has_the_requested_first_frame_id(operator_cluster, is_already_excluded):
    selection = ["--exclude-senders", "sender-1"] if is_already_excluded else []
    operator_cluster.run_operator("run", "start", "--wait", "--first-frame-id", "0", *selection)
    command = ("run", "restart", "--exclude", "sender-1", "--first-frame-id", FIRST_FRAME_ID)
    result = operator_cluster.run_command(*command)
    first_frame_id = operator_cluster.get_status()["run"]["first_frame_id"]
    assert (result.returncode, first_frame_id) in [(0, FIRST_FRAME_ID), (1, 0)], result.stdout
    assert operator_cluster.run_command(*command).returncode == result.returncode


STOPPED_RUN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-refused-restart-stops-run.md"
)


@pytest.mark.parametrize("is_drained", [False, pytest.param(True, marks=STOPPED_RUN)])
def test_restart_leaves_a_running_run(operator_cluster, is_drained):
    operator_cluster.run_operator("run", "start", "--wait", "--first-frame-id", "0")
    if is_drained:
        operator_cluster.run_operator("drain", "receiver-*", "--force")
    result = operator_cluster.run_command(
        "run", "restart", "--run-id", 2, "--first-frame-id", FIRST_FRAME_ID, "--timeout", 10
    )
    assert operator_cluster.get_status()["run"]["state"] == "running", result.stderr
