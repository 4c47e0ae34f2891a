"""`tfb run restart --first-frame-id 0` on a run whose start is not settled."""

import pytest
from local_cluster import SENDERS

import tfb

FRAME_IDS = range(100, 120)


@pytest.mark.parametrize("is_start_open", [False, True])
def test_successful_restart_at_frame_0_leaves_no_open_start(operator_cluster, is_start_open):
    cluster = operator_cluster
    cluster.run_json("run", "start", "--wait", *([] if is_start_open else ["--first-frame-id", 0]))
    result = cluster.run_command("run", "restart", "--run-id", 1, "--first-frame-id", 0)
    if is_start_open and result.returncode == 1:
        return
    assert result.returncode == 0, result.stderr
    for name in SENDERS:
        with tfb.PieceProducer(cluster.get_data_directory(name)) as producer:
            for frame_id in FRAME_IDS:
                assert producer.publish_piece(1, frame_id, [(frame_id * 64, 64)])
    cluster.wait_for_output(["run", "report"], lambda report: report["saved"] == len(FRAME_IDS))
    cluster.run_json("run", "stop", "--wait")
    assert cluster.run_json("run", "report")["first_frame_id"] == 0
