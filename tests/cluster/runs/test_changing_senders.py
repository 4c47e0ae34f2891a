"""docs/operations/senders.md: a sender's identity is its name, and history never changes."""

from contextlib import ExitStack

import pytest
from cluster_harness import wait_until
from local_cluster import RECEIVERS, LocalCluster
from metrics_endpoints import fetch_text, list_metrics_addresses
from sender_lists import change_senders

import tfb


def publish_run(cluster, names, skipping_name=None):
    """Each piece is its sender's name. Frame 0 is saved; `skipping_name` drops frame 1."""
    run_id = cluster.run_json("run", "start", "--wait")["run"]["run_id"]
    for name in names:
        with tfb.PieceProducer(cluster.get_data_directory(name)) as producer:
            loan = producer.loan_buffer(len(name))
            loan.payload[:] = list(name.encode())
            producer.publish_loan(run_id, 0, loan)
            if name == skipping_name:
                producer.skip_frame(run_id, 1)
    cluster.run_json("run", "stop", "--last-frame-id", int(bool(skipping_name)), "--wait")


def reconstruct_frame(cluster):
    """Returns the run id, and the content of each piece by its sender id."""
    with ExitStack() as stack:
        directories = map(cluster.get_data_directory, RECEIVERS)
        consumers = [stack.enter_context(tfb.FrameConsumer(path)) for path in directories]
        frames = wait_until(lambda: [f for c in consumers if (f := c.acquire_frame(timeout_s=0))])
        with frames[0] as frame:
            pieces = {index: bytes(piece).decode() for index, piece in frame.pieces.items()}
            result = frame.run_id, pieces
    cluster.wait_for_status(
        lambda status: not any(n["saved_count"] for n in status["receiver_nodes"])
    )
    return result


@pytest.fixture
def cluster(tmp_path):
    cluster = LocalCluster(tmp_path)
    text = cluster.cluster_file.read_text().replace("\nnames", "\nmetrics_port = 9400\nnames", 1)
    cluster.cluster_file.write_text(text)
    try:
        cluster.start_cluster()
        yield cluster
    finally:
        cluster.stop_cluster()


def test_history_survives_added_reordered_renamed_and_removed_senders(cluster):
    # The second list inserts a sender, the third renames one and reorders, the last removes two.
    sender_lists = [[f"sender-{digit}" for digit in digits] for digits in ("01", "201", "132", "3")]
    for run_id, names in enumerate(sender_lists, 1):
        if run_id > 1:
            change_senders(cluster, names)
        for address in list_metrics_addresses(cluster):
            assert "tfb_scheduler_term" in fetch_text(f"http://{address}/metrics")
        publish_run(cluster, names, skipping_name=names[-1])
        assert reconstruct_frame(cluster) == (run_id, dict(enumerate(names)))
    stored = ["--data-directory", cluster.get_data_directory(cluster.get_status()["leader"])]
    for run_id, names in enumerate(sender_lists, 1):
        for options in (["--run-id", run_id], ["--run-id", run_id, *stored]):
            report = cluster.wait_for_output(["run", "report", *options], lambda r: r["is_final"])
            assert (report["senders"], report["sender_ids"]) == (names, list(range(len(names))))
            (drop,) = cluster.run_json("frames", "--outcome", "dropped", *options)["frames"]
            assert drop["responsible_nodes"] == names[-1:]
    findings = cluster.run_json("diagnose", "--limit", 100)["findings"]
    costs = [cost for finding in findings for cost in finding["cost_by_node"]]
    assert {c["name"] for c in costs if c["drop_count"]} == {names[-1] for names in sender_lists}


def test_unreleased_frame_is_fetched_again_with_the_sender_ids_of_its_run(cluster):
    publish_run(cluster, ["sender-0", "sender-1"])
    change_senders(cluster, ["sender-2", "sender-1"], wiped_names=RECEIVERS)
    change_senders(cluster, ["sender-1", "sender-2", "sender-0"])
    assert reconstruct_frame(cluster) == (1, {0: "sender-0", 1: "sender-1"})
    cluster.wait_for_status(lambda status: status["senders"]["held_piece_count"] == 0)


def test_change_during_a_run_waits_for_its_stop(cluster):
    cluster.run_json("run", "start")
    text = cluster.cluster_file.read_text().replace('"sender-[0-1]"', '["sender-1", "sender-0"]')
    for name in cluster.nodes:
        cluster.kill_node(name)
    cluster.cluster_file.write_text(text)
    for name in cluster.nodes:
        cluster.start_node(name)
    cluster.wait_for_status(lambda status: status["senders"]["is_list_outdated"])
    cluster.run_json("run", "stop", "--wait")
    publish_run(cluster, ["sender-0", "sender-1"])
    assert reconstruct_frame(cluster) == (2, {0: "sender-1", 1: "sender-0"})
