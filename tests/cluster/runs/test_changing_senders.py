"""docs/operations/senders.md: a sender's identity is its name, and history never changes."""

from contextlib import ExitStack

import pytest
from cluster_harness import get_loopback_prefix, wait_until
from operator_cluster import RECEIVERS, SCHEDULERS, OperatorCluster
from test_monitoring import fetch_text, list_metrics_addresses

import tfb

SENDER_GROUP = """
[[sender_group]]
names = "{name}"
addresses = "{prefix}.{host}"
data_directory = "data/{{name}}"
buffer_bytes = 2_000_000
"""


class EditedCluster(OperatorCluster):
    def change_senders(self, names, wiped_names=(), schedulers=SCHEDULERS):
        for name in self.nodes:
            self.nodes[name].terminate()
        for name in list(self.nodes):
            self.kill_node(name, wipes_disk=name in wiped_names)
            del self.nodes[name]
        tables = self.cluster_file.read_text().split("\n\n")
        text = "\n\n".join(table for table in tables if "sender_group" not in table)
        for name in names:
            text += SENDER_GROUP.format(
                name=name, prefix=get_loopback_prefix(), host=40 + int(name[-1])
            )
        self.cluster_file.write_text(text.replace("\n[[", "\n\n[["))
        for name in schedulers + names + RECEIVERS:
            self.start_node(name)
        self.wait_for_status(
            lambda status: (
                [n["name"] for n in status["sender_nodes"] if n["is_up"]] == names
                and status["receivers"]["ready"] == len(RECEIVERS)
            )
        )

    def publish_run(self, names, skipping_name=None):
        """Each piece is its sender's name. Frame 0 is saved; `skipping_name` drops frame 1."""
        run_id = self.run_json("run", "start", "--wait")["run"]["run_id"]
        for name in names:
            with tfb.PieceProducer(self.get_data_directory(name)) as producer:
                loan = producer.loan_buffer(len(name))
                loan.payload[:] = list(name.encode())
                producer.publish_loan(run_id, 0, loan)
                if name == skipping_name:
                    producer.skip_frame(run_id, 1)
        self.run_json("run", "stop", "--last-frame-id", int(bool(skipping_name)), "--wait")

    def reconstruct_frame(self):
        """Returns the run id, and the content of each piece by its sender id."""
        with ExitStack() as stack:
            directories = map(self.get_data_directory, RECEIVERS)
            consumers = [stack.enter_context(tfb.FrameConsumer(path)) for path in directories]
            frames = wait_until(
                lambda: [f for c in consumers if (f := c.acquire_frame(timeout_s=0))]
            )
            with frames[0] as frame:
                pieces = {index: bytes(piece).decode() for index, piece in frame.pieces.items()}
                result = frame.run_id, pieces
        self.wait_for_status(
            lambda status: not any(n["saved_count"] for n in status["receiver_nodes"])
        )
        return result


@pytest.fixture
def cluster(tmp_path):
    cluster = EditedCluster(tmp_path)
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
            cluster.change_senders(names)
        for address in list_metrics_addresses(cluster):
            assert "tfb_scheduler_term" in fetch_text(f"http://{address}/metrics")
        cluster.publish_run(names, skipping_name=names[-1])
        assert cluster.reconstruct_frame() == (run_id, dict(enumerate(names)))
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
    cluster.publish_run(["sender-0", "sender-1"])
    cluster.change_senders(["sender-2", "sender-1"], wiped_names=RECEIVERS)
    cluster.change_senders(["sender-1", "sender-2", "sender-0"])
    assert cluster.reconstruct_frame() == (1, {0: "sender-0", 1: "sender-1"})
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
    cluster.publish_run(["sender-0", "sender-1"])
    assert cluster.reconstruct_frame() == (2, {0: "sender-1", 1: "sender-0"})
