"""The leader fails while a frame's second backup is in transfer on a slow link."""

from cluster_harness import make_event, run_to_completion


def test_slow_backup_does_not_block_the_ring_after_a_failover(tmp_path):
    output = run_to_completion(
        tmp_path,
        make_event(0, "limit_link", "receivers:0", link_mbit_s=3.5, peer="senders"),
        make_event(0.5, "pause", "reconstruction:3"),
        make_event(4, "kill", "receivers:3", 16),
        make_event(8.9, "kill", "leader", 2),
        # docs/guide/sizing.md requires a ring of 13.7 s.
        senders=[{"count": 1, "piece_bytes": 4_000_000, "ring_duration_s": 14}],
        receivers=[{"count": 4, "processing_time_s": 0.05}],
        frame_period_ms=200,
        duration_s=20,
    )
    assert output.select_records("backup_saved")
    assert not output.list_dropped_frame_ids(reason="sender_overflow")
