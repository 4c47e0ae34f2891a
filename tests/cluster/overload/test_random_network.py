"""A seed of network_sweep.py with distant senders and oversubscribed uplinks."""

import json

import pytest
from cluster_harness import run_launcher
from known_issues import KnownIssueError
from network_sweep import draw_scenario


# See journal/path-round-trips.md.
@pytest.mark.xfail(raises=KnownIssueError, reason="a race: early revocations fill the uplinks")
def test_distant_senders_and_oversubscribed_uplinks_drop_no_frame(tmp_path):
    scenario_file = tmp_path / "input.toml"
    scenario_file.write_text(draw_scenario(seed=5009, duration_s=6))
    result = run_launcher("run", scenario_file, "--output-directory", tmp_path / "out")
    assert result.returncode in (0, 1), result.stdout + result.stderr
    report = json.loads((tmp_path / "out" / "report.json").read_text())
    if drop_count := report["frames_offered"] - report["frames_saved"]:
        raise KnownIssueError(f"drop_count={drop_count}")
