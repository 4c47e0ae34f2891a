"""All schedulers are isolated for slightly longer than the frame deadline allows."""

import pytest
from cluster_harness import RECEIVERS, load_run_output, make_event, run_launcher, write_scenario
from known_issues import KnownIssueError


@pytest.mark.xfail(raises=KnownIssueError, reason="a race: drops continue after the election")
def test_isolation_of_all_schedulers_causes_no_avoidable_drop(tmp_path):
    scenario_file = write_scenario(
        tmp_path,
        make_event(1, "isolate", "schedulers", 1.9),
        receivers=[RECEIVERS | {"count": 12, "slot_count": 48, "processing_time_s": 0.06}],
        duration_s=5.9,
    )
    result = run_launcher("run", scenario_file, "--output-directory", tmp_path / "out")
    assert result.returncode in (0, 1), result.stdout + result.stderr
    report = load_run_output(tmp_path / "out").report
    # The backlog can also unbalance the receivers.
    violations = {name for name, count in report["violations"].items() if count}
    assert violations <= {"failover", "balance"}, result.stdout
    if "failover" in violations:
        raise KnownIssueError(f"avoidable_drop_count={report['avoidable_drop_count']}")
