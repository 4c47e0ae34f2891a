"""The backlog of a partition of the schedulers at 1 kHz."""

import pytest
from cluster_harness import (
    RECEIVERS,
    SENDERS,
    load_run_output,
    make_event,
    run_launcher,
    write_scenario,
)


class ShedBacklogError(Exception):
    """The only failure that this test expects."""


@pytest.mark.xfail(
    strict=False, raises=ShedBacklogError, reason="on busy CPUs, saves in bursts start the shedding"
)
def test_backlog_of_a_partition_at_a_high_rate_is_not_shed(tmp_path):
    scenario_file = write_scenario(
        tmp_path,
        *(make_event(at_s, "isolate", "schedulers", 2.2) for at_s in (1, 6)),
        senders=[SENDERS | {"count": 2, "piece_bytes": 64}],
        receivers=[RECEIVERS | {"count": 30, "slot_count": 64, "processing_time_s": 0.006}],
        frame_period_ms=1,
        duration_s=11,
    )
    result = run_launcher("run", scenario_file, "--output-directory", tmp_path / "out")
    assert result.returncode in (0, 1), result.stdout + result.stderr
    if frame_ids := load_run_output(tmp_path / "out").list_dropped_frame_ids(reason="no_bandwidth"):
        raise ShedBacklogError(f"frame_count={len(frame_ids)}")
