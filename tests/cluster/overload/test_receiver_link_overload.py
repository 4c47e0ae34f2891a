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


class BrokenPromiseError(Exception):
    """The only failure that these tests expect."""


def mark_open_bug(reason):
    """Each is a race, so it is not strict."""
    return pytest.mark.xfail(raises=BrokenPromiseError, reason=reason)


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


def check_promise(output, promise):
    if output.report["violations"][promise] > 0:
        raise BrokenPromiseError(output.report["first_violations"])


def test_overloaded_receiver_links_keep_the_other_promises(output):
    assert output.list_exits() == []
    promises = {name for name, count in output.report["violations"].items() if count > 0}
    assert promises <= {"goodput", "balance"}, output.report["first_violations"]
    assert output.report["errors"] == []


@mark_open_bug("too few frames are saved")
def test_overloaded_receiver_links_keep_their_goodput(output):
    check_promise(output, "goodput")


def test_overloaded_receiver_links_name_no_healthy_node(output):
    counts = output.report["drop_attribution"]
    assert counts["wrong"] == 0, output.report["first_violations"]
    assert counts["undetermined"] < 0.05 * counts["correct"]


@mark_open_bug("in about 1% of the runs, a receiver misses its share")
def test_overloaded_receiver_links_keep_their_balance(output):
    check_promise(output, "balance")
