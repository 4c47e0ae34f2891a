"""All schedulers are isolated for slightly longer than the frame deadline allows."""

from cluster_harness import RECEIVERS, load_run_output, make_event, run_launcher, write_scenario


# KnownIssueConnectionsResumeLateAfterAnIsolationOfAllReplicas shows the `failover` violations.
def test_isolation_of_all_schedulers_keeps_the_other_promises(tmp_path):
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
