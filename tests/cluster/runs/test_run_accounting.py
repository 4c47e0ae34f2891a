"""Each frame id of a series of runs has one outcome, and counts in one report."""

import subprocess
import time

from cluster_harness import wait_until
from frame_clients import (
    consume_until_final,
    open_producer,
    publish_frames,
    publish_pieces,
    start_run,
    wait_for_outcomes,
)
from local_cluster import PROGRAM, RECEIVERS, SCHEDULERS, SENDERS, LocalCluster

from tfb_cluster.report.ledger_content import build_ledger_content


def get_html_counts(cluster):
    lines = cluster.run_command("ledger", "export").stdout.splitlines()
    return dict(build_ledger_content(lines, None).figures)


def test_frame_that_was_saved_out_of_order_has_one_outcome(operator_cluster):
    cluster = operator_cluster
    producers = start_run(cluster)
    for frame_ids in (range(4), [500], range(4, 6)):
        publish_frames(producers, frame_ids)
    assert cluster.run_json("run", "restart", "--run-id", 2)["run"]["first_frame_id"] == 6
    publish_frames(producers, [498, 499, 501, 502])
    assert consume_until_final(cluster) == [*range(6), *range(498, 503)]

    report = cluster.run_json("run", "report")
    assert (report["total"], report["reconstructed"], report["dropped"]) == (497, 5, 492)
    assert cluster.run_json("run", "report", "--run-id", 1)["total"] == 6
    assert cluster.run_json("frames", "--id", 500)["outcome"] == "saved"
    counts = get_html_counts(cluster)
    assert (counts["Saved"], counts["Reconstructed"], counts["Dropped"]) == ("5", "5", "492")


def test_report_counts_frames_published_while_the_senders_had_exited(operator_cluster):
    cluster = operator_cluster
    producers = start_run(cluster)
    publish_frames(producers, range(10))
    for name in SENDERS:
        cluster.stop_node(name)
    publish_pieces(producers, range(10, 20))
    assert cluster.run_json("run", "stop", "--wait", "--timeout", 20)["nodes"] == SENDERS
    assert cluster.run_json("run", "report")["is_end_provisional"]
    for name in SENDERS:
        cluster.start_node(name)
    for producer in producers:
        assert set(wait_for_outcomes(producer, 10)) == set(range(10, 20))
    consume_until_final(cluster)

    report = cluster.run_json("run", "report", "--run-id", 1)
    assert (report["total"], report["reconstructed"], report["dropped"]) == (20, 10, 10)
    assert get_html_counts(cluster)["Dropped"] == "10"


def test_report_counts_frames_published_while_the_senders_were_moved(operator_cluster):
    cluster = operator_cluster
    producers = start_run(cluster)
    publish_frames(producers, range(10))
    for name in SCHEDULERS:
        cluster.kill_node(name)
    publish_frames(producers, range(10, 20), "scheduler_unavailable")
    for name in SENDERS:
        cluster.stop_node(name)
    text = cluster.cluster_file.read_text()
    group = text[text.index("[[sender_group]]") : text.index("[[receiver_group]]")]
    groups = [group.replace("[0-1]", f"{i}").replace("[14-15]", f"{14 + i}") for i in (1, 0)]
    cluster.cluster_file.write_text(text.replace(group, "".join(groups)))
    for name in SCHEDULERS:
        cluster.start_node(name)
    cluster.run_json("run", "stop", "--wait", "--timeout", 30)
    for name in SENDERS:
        cluster.start_node(name)

    report = cluster.wait_for_output(["run", "report"], lambda run: not run["is_end_provisional"])
    assert (report["total"], report["dropped"]) == (20, 10)
    assert (report["senders"], report["sender_ids"]) == (SENDERS, [0, 1])


def test_replacement_of_a_dead_sender_saves_the_frames_that_wait_for_it(tmp_path, request):
    cluster = LocalCluster(tmp_path)
    request.addfinalizer(cluster.stop_cluster)
    text = cluster.cluster_file.read_text()
    text = text.replace("sender-[0-1]", "sender-[0-2]").replace("[14-15]", "[20-22]")
    # The frames must be under half of the drop age old at the command.
    cluster.cluster_file.write_text(text + "[timing]\nframe_deadline_ms = 10000\n")
    cluster.initialize_cluster()
    for name in [*SCHEDULERS, *SENDERS, "sender-2", *RECEIVERS]:
        cluster.start_node(name)
    options = ("--first-frame-id", 0, "--exclude-senders", "sender-2", "--wait", "--timeout", 60)
    cluster.run_json("run", "start", *options)
    cluster.wait_for_status(lambda status: status["senders"]["up"] == 3)
    producers = [open_producer(cluster, name) for name in SENDERS]
    publish_frames(producers, range(10))
    cluster.kill_node("sender-1")
    publish_pieces(producers[:1], range(10, 14))
    cluster.wait_for_status(lambda status: status["senders"]["down_nodes"] == ["sender-1"])
    options = ("--exclude", "sender-1", "--include", "sender-2", "--timeout", "30")
    # The command also waits for the ids up to the inclusion, which no readout publishes.
    command = [PROGRAM, "run", "restart", *options, "--config", cluster.cluster_file]
    cluster.children.append(subprocess.Popen(command))

    assert set(wait_for_outcomes(producers[0], 4).values()) == {"saved"}
    status = cluster.wait_for_status(lambda status: status["run"]["run_id"] == 3)
    assert status["senders"]["excluded_nodes"] == ["sender-1"]


def test_series_of_runs_can_be_continued_without_a_limit(operator_cluster):
    producers = start_run(operator_cluster)
    for run_id in range(2, 1030):
        operator_cluster.run_json("run", "restart", "--run-id", run_id, "--timeout", 30)
    publish_frames(producers, range(4))  # With the id of the first run.
    assert consume_until_final(operator_cluster) == list(range(4))


def test_short_run_with_sparse_ids_contains_all_its_saved_frames(operator_cluster):
    producers = start_run(operator_cluster)
    for frame_id in (0, 2000, 4000):
        publish_frames(producers, [frame_id])
    assert consume_until_final(operator_cluster) == [0, 2000, 4000]

    report = operator_cluster.run_json("run", "report")
    assert (report["saved"], report["saved_beyond_end"]) == (3, 0)


def test_piece_of_another_run_is_counted_before_a_planned_end(operator_cluster):
    cluster = operator_cluster
    producers = start_run(cluster)
    cluster.run_json("run", "stop", "--last-frame-id", 19)
    wait_until(lambda: producers[0].get_run().end_frame_id == 20)
    publish_frames(producers, range(10))
    time.sleep(3)  # Discards within one frame deadline of a run's start are never counted.
    assert producers[0].publish_piece(1000, 10, [])
    assert wait_for_outcomes(producers[0], 1) == {10: "outside_run"}
    publish_frames(producers, range(10, 20))
    assert consume_until_final(cluster) == list(range(20))

    piece_count = cluster.run_json("run", "report")["discarded_pieces"]["outside_run"]
    assert piece_count == 1
