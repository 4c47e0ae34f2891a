"""Seeded sequences of operator procedures. Every report must agree with the clients' records."""

import json
import random
import re
import subprocess
from collections import defaultdict
from contextlib import ExitStack

import pytest
from cluster_harness import wait_until
from example_clients import create_example_cluster, get_worker_output_file, start_workers
from local_cluster import PROGRAM, SCHEDULERS, SENDERS
from sender_lists import change_senders

import tfb
from tfb_cluster.report import write_ledger_report

# The first sender is in every run. Each piece is one byte, so a frame's sum names its senders.
PIECE_VALUES = {name: 1 << index for index, name in enumerate(SENDERS)}
WITNESS, OPTIONAL_SENDER = SENDERS
BATCH_FRAME_COUNT = 10
STEP_COUNT = 10


class OperatorSequence:
    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.random = random.Random(seed)
        self.sender_order = list(SENDERS)
        self.outcomes = []  # As the witness's readout received them, by frame id.
        self.run_ids = []
        self.stamped_run_id = None
        self.final_reports = {}
        self.archives = {}  # By run id.

    def start_next_run(self):
        first_frame_id = len(self.outcomes)
        self.record_run("start", "--wait", "--first-frame-id", first_frame_id)
        self.stamped_run_id = self.run_ids[-1]

    def record_run(self, *arguments):
        self.run_ids.append(self.cluster.run_json("run", *arguments)["run"]["run_id"])

    def publish_batch(self):
        frame_ids = range(len(self.outcomes), len(self.outcomes) + BATCH_FRAME_COUNT)
        with ExitStack() as stack:
            producers = {
                name: stack.enter_context(tfb.PieceProducer(self.cluster.get_data_directory(name)))
                for name in SENDERS
            }
            for frame_id in frame_ids:
                for name, producer in producers.items():
                    if name == WITNESS and self.random.random() < 0.2:
                        assert producer.skip_frame(self.stamped_run_id, frame_id)
                        continue
                    loan = producer.loan_buffer(1)
                    loan.payload[:] = PIECE_VALUES[name]
                    assert producer.publish_loan(self.stamped_run_id, frame_id, loan)
            outcomes = {}

            def has_all_outcomes():
                for event in producers[WITNESS].poll_events():
                    outcomes[event.frame_id] = event.outcome
                return outcomes.keys() >= set(frame_ids)

            wait_until(has_all_outcomes)
        self.outcomes += [outcomes[frame_id] for frame_id in frame_ids]
        self.cluster.wait_for_status(lambda status: status["frames"]["pending"] == 0)

    def stop_run(self):
        self.cluster.run_json("run", "stop", "--wait", "--last-frame-id", len(self.outcomes) - 1)
        for run_id in self.run_ids:
            if run_id not in self.final_reports:
                self.final_reports[run_id] = self.cluster.wait_for_output(
                    ["run", "report", "--ranges", "--run-id", run_id], lambda r: r["is_final"]
                )
        report, frames = self.final_reports[self.run_ids[-1]], self.cluster.get_status()["frames"]
        for key in ("saved", "reconstructed", "dropped"):
            assert frames[key] == report[key], key

    def stop_and_start(self):
        self.stop_run()
        self.start_next_run()

    def continue_run(self):
        self.record_run("restart", "--run-id", max(self.run_ids) + self.random.randint(1, 3))

    def toggle_sender(self):
        is_excluded = OPTIONAL_SENDER in self.cluster.get_status()["senders"]["excluded_nodes"]
        self.record_run("restart", "--include" if is_excluded else "--exclude", OPTIONAL_SENDER)

    def reorder_senders(self):
        self.stop_run()
        self.sender_order.reverse()
        change_senders(self.cluster, self.sender_order)
        self.cluster.wait_for_voters()
        self.start_next_run()

    def restart_leader(self):
        leader = self.cluster.get_status()["leader"]
        self.cluster.kill_node(leader)
        self.cluster.start_node(leader)
        self.cluster.wait_for_voters()

    def archive_runs(self):
        self.stop_and_start()
        run_id = self.run_ids[-1]
        for name in SCHEDULERS:
            arguments = ["run", "report", "--replica", name]
            self.cluster.wait_for_output(arguments, lambda report: report["run_id"] == run_id)
            self.cluster.kill_node(name)
            archive = self.cluster.directory / f"archive-{run_id}-{name}"
            options = ["--name", name, "--before-run", run_id, "--output-directory", archive]
            self.cluster.run_json("ledger", "archive", *options)
            self.cluster.start_node(name)
            self.cluster.wait_for_voters()
        self.archives = dict.fromkeys(self.run_ids[:-1], archive) | self.archives

    def query_run(self, run_id, directory, *arguments):
        """Reads the files in `directory`, or asks the cluster if that is None."""
        source = (
            ["--data-directory", directory]
            if directory
            else ["--config", self.cluster.cluster_file]
        )
        run_option = [] if "export" in arguments else ["--run-id", str(run_id), "--json"]
        return subprocess.check_output([PROGRAM, *arguments, *run_option, *source], text=True)

    def check_run(self, run_id, directory, deliveries):
        report = json.loads(self.query_run(run_id, directory, "run", "report", "--ranges"))
        assert report | {"has_majority": True} == self.final_reports[run_id]
        frame_ids = range(report["first_frame_id"], report["end_frame_id"])
        expected = {frame_id: self.outcomes[frame_id] for frame_id in frame_ids}
        saved_ids = [frame_id for frame_id in frame_ids if expected[frame_id] == "saved"]
        piece_sum = sum(PIECE_VALUES[name] for name in report["senders"])
        assert sorted(deliveries) == [(frame_id, piece_sum) for frame_id in saved_ids]
        assert report["total"] == len(frame_ids)
        assert expand_ranges(report["ranges"], "first_frame_id", "state") == expected | (
            dict.fromkeys(saved_ids, "reconstructed")
        )
        listing = json.loads(self.query_run(run_id, directory, "frames", "--limit", "1000"))
        assert expand_ranges(listing["frames"], "frame_id", "outcome") == expected
        ledger_file, page_file = (
            self.cluster.directory / "ledger.jsonl",
            self.cluster.directory / "run.html",
        )
        ledger_file.write_text(self.query_run(run_id, directory, "ledger", "export"))
        write_ledger_report(ledger_file, page_file, run_id)
        figures = dict(re.findall(r"<dt>(.*?)</dt><dd>(.*?)</dd>", page_file.read_text()))
        for name in ("Saved", "Reconstructed", "Pending", "Dropped"):
            assert int(figures[name]) == report[name.lower()], name

    def check_runs(self):
        deliveries = defaultdict(list)
        for line in get_worker_output_file(self.cluster).read_text().splitlines():
            run_id, frame_id, piece_sum = map(int, line.split()[1::2])
            deliveries[run_id].append((frame_id, piece_sum))
        assert sum(report["total"] for report in self.final_reports.values()) == len(self.outcomes)
        for run_id, archive in self.archives.items():
            self.check_run(run_id, archive, deliveries[run_id])
            self.cluster.run_json("run", "report", "--run-id", run_id, exit_status=1)
        run_ids = [run_id for run_id in self.run_ids if run_id not in self.archives]
        for run_id in run_ids:
            self.check_run(run_id, None, deliveries[run_id])
        leader = self.cluster.get_status()["leader"]
        self.cluster.nodes[leader].terminate()
        self.cluster.nodes[leader].wait(30)
        for run_id in run_ids:
            self.check_run(run_id, self.cluster.get_data_directory(leader), deliveries[run_id])


def expand_ranges(entries, first_key, value_key):
    return {
        frame_id: entry[value_key]
        for entry in entries
        for frame_id in range(entry[first_key], entry.get("last_frame_id", entry[first_key]) + 1)
    }


@pytest.mark.parametrize("seed", range(3))
def test_reports_agree_with_the_clients(tmp_path, seed):
    cluster = create_example_cluster(tmp_path)
    sequence = OperatorSequence(cluster, seed)
    procedures = [
        sequence.stop_and_start,
        sequence.continue_run,
        sequence.toggle_sender,
        sequence.reorder_senders,
        sequence.restart_leader,
        sequence.archive_runs,
    ]
    try:
        cluster.start_cluster()
        start_workers(cluster)
        sequence.start_next_run()
        sequence.publish_batch()
        for procedure in sequence.random.choices(procedures, k=STEP_COUNT):
            print(procedure.__name__)
            procedure()
            sequence.publish_batch()
        sequence.stop_run()
        sequence.check_runs()
    finally:
        cluster.stop_cluster()
