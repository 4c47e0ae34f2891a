"""Senders leave and join, and runs start, while readouts with a free-running counter publish."""

import threading
import time
from collections import defaultdict
from contextlib import ExitStack, contextmanager

import pytest
from cluster_harness import SENDERS as SENDER_GROUP
from cluster_harness import make_event, wait_until
from local_cluster import RECEIVERS, SENDERS

import tfb

FIRST_FRAME_ID = 5_000_000


class Clients:
    """The readouts and workers of an operator cluster, in one thread."""

    def __init__(self, cluster, keeps_run_id, waits_for_run):
        self.next_frame_id = FIRST_FRAME_ID
        self.silent_senders = set()
        self.outcomes = defaultdict(dict)  # By sender name and frame id.
        self.frames = {}  # The run id and the sender ids of each delivered frame id.
        self.is_stopped = False
        self._cluster = cluster
        self._keeps_run_id = keeps_run_id
        self._waits_for_run = waits_for_run

    def run_until_stopped(self):
        with ExitStack() as stack:
            get_directory = self._cluster.get_data_directory
            producers = {
                n: stack.enter_context(tfb.PieceProducer(get_directory(n))) for n in SENDERS
            }
            consumers = [
                stack.enter_context(tfb.FrameConsumer(get_directory(n))) for n in RECEIVERS
            ]
            while not self.is_stopped:
                for name, producer in producers.items():
                    self._publish_piece(name, producer)
                self.next_frame_id += 1
                for consumer in consumers:
                    while frame := consumer.acquire_frame(timeout_s=0):
                        with frame:
                            self.frames[frame.frame_id] = (frame.run_id, list(frame.pieces))
                time.sleep(0.02)

    def _publish_piece(self, name, producer):
        run = producer.get_run()
        if (run.is_active or not self._waits_for_run) and name not in self.silent_senders:
            producer.publish_piece(1 if self._keeps_run_id else run.run_id, self.next_frame_id, [])
        self.outcomes[name].update((e.frame_id, e.outcome) for e in producer.poll_events())

    def wait_for_frames(self):
        """Returns a frame id after the present one, once that frame is delivered."""
        frame_id = self.next_frame_id + 10
        return wait_until(
            lambda: min((i for i in list(self.frames) if i >= frame_id), default=None)
        )


@contextmanager
def run_clients(cluster, keeps_run_id=False, waits_for_run=True):
    clients = Clients(cluster, keeps_run_id, waits_for_run)
    thread = threading.Thread(target=clients.run_until_stopped)
    thread.start()
    try:
        yield clients
    finally:
        clients.is_stopped = True
        thread.join()


def wait_for_final_report(cluster, run_id):
    return cluster.wait_for_output(["run", "report", "--run-id", run_id], lambda r: r["is_final"])


@pytest.mark.parametrize("keeps_run_id", [False, True])
def test_exclusion_and_inclusion_lose_no_frame(operator_cluster, keeps_run_id):
    cluster = operator_cluster
    with run_clients(cluster, keeps_run_id) as clients:
        cluster.run_json("run", "start")
        for options in (["--exclude", "sender-1", "--run-id", 40], ["--include", "sender-1"]):
            clients.wait_for_frames()
            runs = [cluster.run_json("run", "restart", *options)["run"] for _ in range(2)]
            assert runs[0] == runs[1]
        clients.wait_for_frames()
        cluster.run_json("run", "stop", "--wait")
        reports = [wait_for_final_report(cluster, run_id) for run_id in (1, 40, 41)]
    assert [report["senders"] for report in reports] == [SENDERS, SENDERS[:1], SENDERS]
    assert all(report["total"] == report["reconstructed"] > 0 for report in reports)
    listed_runs = cluster.run_json("run", "list", "--limit", 2)["runs"]
    for run, report in zip(listed_runs, reports[:0:-1], strict=True):
        assert run.pop("start_time") < run.pop("stop_time")
        assert run.items() <= report.items()
    assert len(cluster.run_operator("run", "list").splitlines()) == 1 + len(reports)
    expected_frames = {
        frame_id: (report["run_id"], report["sender_ids"])
        for report in reports
        for frame_id in range(report["first_frame_id"], report["end_frame_id"])
    }
    assert clients.frames == expected_frames
    assert len(clients.frames) == reports[-1]["end_frame_id"] - reports[0]["first_frame_id"]
    assert {clients.outcomes["sender-0"][frame_id] for frame_id in clients.frames} == {"saved"}


def test_sender_sets_of_one_run_lose_no_frame(operator_cluster):
    cluster = operator_cluster
    with run_clients(cluster) as clients:
        cluster.run_json("run", "start")
        for command in ("exclude", "include"):
            clients.wait_for_frames()
            runs = [cluster.run_json("run", command, "sender-1")["run"] for _ in range(2)]
            assert runs[0] == runs[1]
        refusal = cluster.run_json("run", "exclude", "sender-1", "--run-id", 7, exit_status=1)
        assert "run_id=7 has not been started" in refusal["error"]
        clients.wait_for_frames()
        cluster.run_json("run", "stop", "--wait")
        report = wait_for_final_report(cluster, 1)
    sets = report["sender_sets"]
    assert [entry["excluded_senders"] for entry in sets] == [[], ["sender-1"], []]
    assert clients.frames == {
        frame_id: (1, [0] if entry["excluded_senders"] else [0, 1])
        for entry in sets
        for frame_id in range(entry["first_frame_id"], entry["last_frame_id"] + 1)
    }
    assert len(clients.frames) == report["total"] == report["reconstructed"]
    saved_ids = {i for i, outcome in clients.outcomes["sender-1"].items() if outcome == "saved"}
    assert saved_ids == {i for i, (_, sender_ids) in clients.frames.items() if 1 in sender_ids}
    assert report["sender_live_fractions"] == {
        "sender-0": 1,
        "sender-1": pytest.approx(len(saved_ids) / report["total"]),
    }
    assert "sender-1" in cluster.run_operator("run", "report").split("excluded_senders")[1]
    assert (
        "no run is active" in cluster.run_json("run", "exclude", "sender-1", exit_status=1)["error"]
    )


def test_unreliable_sender_leaves_the_run_and_returns_by_itself(run_scenario):
    settings = {
        "auto_exclude_after_s": 1,
        "auto_exclude_loss_fraction": 0.1,
        "auto_include_after_s": 1,
    }
    output = run_scenario(
        make_event(0.5, "omit_pieces", "readout:1", 4, fraction=0.5),
        senders=[SENDER_GROUP | settings],
        duration_s=10,
        allows_drops=True,
    )
    exclusion, inclusion = output.select_records("senders_changed", run_id=1, is_automatic=True)
    assert exclusion["excluded_senders"] == inclusion["included_senders"] == ["sender-1"]
    drops = output.select_records("frames_dropped")
    assert max(record["last_frame_id"] for record in drops) < exclusion["first_frame_id"]


def test_exclusion_of_a_dead_readout_drops_no_later_frame(operator_cluster):
    cluster = operator_cluster
    with run_clients(cluster) as clients:
        cluster.run_json("run", "start")
        clients.wait_for_frames()
        clients.silent_senders.add("sender-1")
        status = cluster.wait_for_status(lambda status: status["active_drops"])
        assert status["active_drops"] == [{"reason": "missing_piece", "nodes": ["sender-1"]}]
        run = cluster.run_json("run", "restart", "--exclude", "sender-1")["run"]
        clients.wait_for_frames()
        cluster.run_json("run", "stop", "--wait")
        assert wait_for_final_report(cluster, 2)["dropped"] == 0
    assert run["first_frame_id"] in clients.frames
    drops = cluster.select_records("frames_dropped")
    assert {(drop["run_id"], *drop["senders"]) for drop in drops} == {(1, "sender-1")}


def test_sender_that_missed_its_exclusion_reports_no_unused_piece_as_saved(operator_cluster):
    cluster = operator_cluster
    with run_clients(cluster) as clients:
        cluster.run_json("run", "start")
        clients.wait_for_frames()
        cluster.kill_node("sender-1")
        cluster.run_json("run", "restart", "--exclude", "sender-1")
        frame_id = clients.wait_for_frames()
        cluster.run_json("run", "restart", "--run-id", 3)
        cluster.start_node("sender-1")
        assert wait_until(lambda: clients.outcomes["sender-1"].get(frame_id)) == "outside_run"


def test_run_id_typed_too_high_leaves_the_lower_ones_usable(operator_cluster):
    cluster = operator_cluster
    with run_clients(cluster) as clients:
        for options, run_id in (
            (["--run-id", 47110], 47110),
            (["--run-id", 4711], 4711),
            ([], 4712),
        ):
            assert cluster.run_json("run", "start", *options)["run"]["run_id"] == run_id
            assert clients.frames[clients.wait_for_frames()][0] == run_id
            cluster.run_json("run", "stop", "--wait")
            report = wait_for_final_report(cluster, run_id)
            assert report["first_frame_id"] >= FIRST_FRAME_ID
            assert report["total"] == report["reconstructed"]
    assert cluster.run_json("run", "report")["run_id"] == 4712
    refusal = cluster.run_json("run", "start", "--run-id", 47110, exit_status=1)
    assert "run_id=47110 has been used" in refusal["error"]


@pytest.mark.parametrize("action", ["kill", "isolate"])
def test_dead_sender_is_excluded_automatically_and_included_without_a_drop(run_scenario, action):
    output = run_scenario(
        make_event(1, action, "senders:1", 4),
        senders=[SENDER_GROUP | {"auto_exclude_after_s": 2}],
        duration_s=11,
        allows_drops=True,
    )
    exclusion, inclusion = output.select_records("senders_changed")
    assert (exclusion["excluded_senders"], exclusion["is_automatic"]) == (["sender-1"], True)
    assert (inclusion["included_senders"], inclusion["is_automatic"]) == (["sender-1"], False)
    drops = output.select_records("frames_dropped")
    assert max(record["last_frame_id"] for record in drops) < exclusion["first_frame_id"]


@pytest.mark.parametrize("options", [(), ("--first-frame-id", FIRST_FRAME_ID)])
def test_readouts_and_ledger_agree_on_the_frames_before_a_late_start(operator_cluster, options):
    cluster = operator_cluster
    with run_clients(cluster, keeps_run_id=True, waits_for_run=False) as clients:
        wait_until(lambda: len(clients.outcomes["sender-1"]) >= 10)
        cluster.run_json("run", "start", *options)
        frame_id = clients.wait_for_frames()
        wait_until(lambda: all(frame_id in clients.outcomes[name] for name in SENDERS))
    drops = cluster.select_records("frames_dropped", reason="outside_run", senders=[])
    dropped_ids = {i for d in drops for i in range(d["first_frame_id"], d["last_frame_id"] + 1)}
    assert dropped_ids >= set(range(FIRST_FRAME_ID, FIRST_FRAME_ID + 10))
    for outcomes in clients.outcomes.values():
        assert {i for i, outcome in outcomes.items() if outcome == "outside_run"} <= dropped_ids
    assert cluster.run_json("run", "report")["dropped_by_reason"]["outside_run"] == len(dropped_ids)
