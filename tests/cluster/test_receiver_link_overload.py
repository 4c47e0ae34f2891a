"""P9 when the receivers' links are the bottleneck."""

import pytest
from cluster_harness import (
    RECEIVERS,
    SENDERS,
    load_run_output,
    make_event,
    run_launcher,
    write_scenario,
)


class GoodputError(Exception):
    """The only failure that this test expects."""


@pytest.mark.xfail(
    strict=True, raises=GoodputError, reason="too few frames are saved, and drops name the senders"
)
def test_overloaded_receiver_links_keep_their_goodput(tmp_path):
    scenario_file = write_scenario(
        tmp_path,
        make_event(0, "limit_link", "receivers", link_mbit_s=1.17),
        senders=[SENDERS | {"piece_bytes": 10_000}],
        receivers=[RECEIVERS | {"count": 20, "slot_count": 32}],
        duration_s=10,
    )
    result = run_launcher("run", scenario_file, "--output-directory", tmp_path / "out")
    output = load_run_output(tmp_path / "out")
    assert output.list_exits() == []
    promises = {name for name, count in output.report["violations"].items() if count > 0}
    assert promises <= {"goodput"}, result.stdout
    if promises:
        raise GoodputError(result.stdout)
    assert result.returncode == 0, result.stdout + result.stderr
