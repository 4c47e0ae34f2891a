"""One limit that all senders and receivers share carries 36% of the load."""

import pytest
from cluster_harness import load_run_output, make_event, run_launcher, write_scenario
from known_issues import KnownIssueError


# See journal/bugs/shared-limit-loses-goodput.md.
@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="low goodput, and wrong names")
def test_limit_that_all_paths_share_keeps_its_goodput_and_names_its_senders(tmp_path):
    scenario_file = write_scenario(
        tmp_path,
        make_event(1, "limit_link", "senders", peer="receivers", shared=True, link_mbit_s=6),
        senders=[{"count": 4, "piece_bytes": 10_000}],
        receivers=[
            {"count": 8, "slot_count": 32, "processing_time_s": time_s} for time_s in (0.1, 0.3)
        ],
        frame_period_ms=20,
        duration_s=10,
    )
    result = run_launcher("run", scenario_file, "--output-directory", tmp_path / "out")
    assert result.returncode in (0, 1), result.stdout + result.stderr
    output = load_run_output(tmp_path / "out")
    assert output.list_exits() == []
    violations = {name for name, count in output.report["violations"].items() if count}
    # A wrong name is a violation of `goodput` or of `outcome`.
    assert violations <= {"goodput", "balance", "outcome"}, result.stdout
    (overload,) = output.report["overloads"]
    wrong_count = output.report["drop_attribution"]["wrong"]
    if overload["drop_count"] > overload["max_drop_count"] or wrong_count > 0:
        raise KnownIssueError(f"{overload}, {wrong_count=}")
