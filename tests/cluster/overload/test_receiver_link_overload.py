"""The promises when the receivers' links are the bottleneck."""

import pytest
from cluster_harness import (
    RECEIVERS,
    SENDERS,
    load_run_output,
    make_event,
    run_launcher,
    write_scenario,
)
from known_issues import KnownIssueError


@pytest.fixture(scope="module")
def output(tmp_path_factory):
    directory = tmp_path_factory.mktemp("receiver_link_overload")
    scenario_file = write_scenario(
        directory,
        make_event(0, "limit_link", "receivers", link_mbit_s=1.17),
        senders=[SENDERS | {"piece_bytes": 10_000}],
        receivers=[RECEIVERS | {"count": 20, "slot_count": 32}],
        duration_s=10,
    )
    result = run_launcher("run", scenario_file, "--output-directory", directory / "out")
    assert result.returncode in (0, 1), result.stdout + result.stderr
    return load_run_output(directory / "out")


# KnownIssueOverloadedReceiverLinksAreUnbalanced shows the balance, which fails here only at random.
def test_overloaded_receiver_links_keep_the_other_promises(output):
    assert output.list_exits() == []
    promises = {name for name, count in output.report["violations"].items() if count > 0}
    assert promises <= {"goodput", "balance"}, output.report["first_violations"]
    assert output.report["errors"] == []


@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="too few frames are saved")
def test_overloaded_receiver_links_keep_their_goodput(output):
    (overload,) = output.report["overloads"]
    if overload["drop_count"] > overload["max_drop_count"]:
        raise KnownIssueError(overload)


def test_overloaded_receiver_links_name_no_healthy_node(output):
    counts = output.report["drop_attribution"]
    assert counts["wrong"] == 0, output.report["first_violations"]
    assert counts["undetermined"] < 0.05 * counts["correct"]
