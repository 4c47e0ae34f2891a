"""Run bounds where a real frame looks like a stray one, or an end like a pause."""

import time
from contextlib import ExitStack

import pytest
from cluster_harness import wait_until
from local_cluster import RECEIVERS, SENDERS

import tfb


def wait_for_outcome(producer, frame_id, outcome):
    wait_until(
        lambda: (frame_id, outcome) in [(e.frame_id, e.outcome) for e in producer.poll_events()]
    )


def save_frames(producers, frame_ids):
    for frame_id in frame_ids:
        for producer in producers:
            producer.publish_piece(1, frame_id, [])
        wait_for_outcome(producers[0], frame_id, "saved")


@pytest.fixture
def producers(operator_cluster):
    """One for each sender, in a run with an open start."""
    operator_cluster.run_json("run", "start", "--wait")
    with ExitStack() as stack:
        directories = map(operator_cluster.get_data_directory, SENDERS)
        yield [stack.enter_context(tfb.PieceProducer(path)) for path in directories]


def wait_for_final_report(cluster):
    def release_frames(report):
        for consumer in consumers:
            while frame := consumer.acquire_frame(timeout_s=0):
                frame.release_frame()
        return report["is_final"]

    with ExitStack() as stack:
        directories = map(cluster.get_data_directory, RECEIVERS)
        consumers = [stack.enter_context(tfb.FrameConsumer(path)) for path in directories]
        return cluster.wait_for_output(["run", "report"], release_frames)


def stop_run(cluster):
    cluster.run_json("run", "stop", "--wait")
    return wait_for_final_report(cluster)


def get_bounds(run):
    return run["first_frame_id"], run["end_frame_id"]


def test_single_frame_is_the_whole_run(operator_cluster, producers):
    save_frames(producers, [5000])
    report = operator_cluster.wait_for_output(["run", "report"], lambda run: run["saved"])
    assert (report["total"], report["without_outcome"], report["live_fraction"]) == (1, 0, 1)
    report = stop_run(operator_cluster)
    assert (get_bounds(report), report["total"]) == ((5000, 5001), 1)


@pytest.mark.parametrize(
    ("frame_ids", "expected_bounds"),
    [([77, 5000, 5001, 5002], (5000, 5003)), ([0, 1, 2, 5000], (0, 3))],
)
def test_isolated_frame_is_delivered_and_reported_outside_the_run(
    operator_cluster, producers, frame_ids, expected_bounds
):
    save_frames(producers, frame_ids)
    report = stop_run(operator_cluster)
    assert get_bounds(report) == expected_bounds
    assert (report["total"], report["reconstructed"], report["saved_beyond_end"]) == (3, 3, 1)
    assert report["released_beyond_end"]["reconstructed"] == 1
    assert report["is_end_inferred"] is True
    assert "Inferred from the published" in operator_cluster.run_command("run", "report").stdout


def test_declared_last_frame_is_in_the_run_although_it_is_isolated(operator_cluster, producers):
    save_frames(producers, [0, 1, 2, 5000])
    for producer in producers:
        producer.finish_run(1, 5000)
    report = stop_run(operator_cluster)
    assert (get_bounds(report), report["reconstructed"]) == ((0, 5001), 4)
    assert report["is_end_inferred"] is False


def test_planned_end_waits_until_the_operator_says_that_the_readouts_have_ended(
    operator_cluster, producers
):
    save_frames(producers, range(10))
    command = ["run", "stop", "--last-frame-id", "19"]
    assert operator_cluster.run_command(*command, "--wait", "--timeout", 3).returncode == 3
    status = operator_cluster.get_status()
    assert (status["run"]["is_end_planned"], status["frames"]["dropped"]) == (True, 0)
    command.append("--readout-ended")
    assert " ".join(command) in operator_cluster.run_command("status").stdout
    operator_cluster.run_json(*command, "--wait")
    assert wait_for_final_report(operator_cluster)["dropped"] == 10
    assert "--readout-ended" not in operator_cluster.run_command("status").stdout


def test_planned_end_is_reached_once_most_readouts_have_finished(operator_cluster, producers):
    save_frames(producers, range(9))
    operator_cluster.run_json("run", "stop", "--last-frame-id", 19)
    producers[1].finish_run(1, 8)
    save_frames(producers, [9])  # This withdraws the declaration.
    producers[0].finish_run(1, 9)
    time.sleep(0.5)
    assert operator_cluster.get_status()["run"]["is_end_planned"]
    operator_cluster.kill_node(SENDERS[1])
    producers[1].finish_run(1, 9)
    operator_cluster.start_node(SENDERS[1])
    report = wait_for_final_report(operator_cluster)
    assert (get_bounds(report), report["saved"], report["dropped"]) == ((0, 20), 10, 10)


def test_withdrawn_declaration_does_not_return_after_the_senders_restart(
    operator_cluster, producers
):
    save_frames(producers, range(5))
    operator_cluster.run_json("run", "restart", "--run-id", 2)
    save_frames(producers, range(5, 10))
    for producer in producers:
        producer.finish_run(1, 9)
        producer.publish_piece(2, 10, [])
    wait_for_outcome(producers[0], 10, "saved")
    operator_cluster.run_json("run", "stop", "--last-frame-id", 19)
    for name in SENDERS:
        operator_cluster.kill_node(name)
        operator_cluster.start_node(name)
    command = ["run", "stop", "--last-frame-id", 19, "--wait", "--timeout", 4]
    assert operator_cluster.run_command(*command).returncode == 3
    assert operator_cluster.get_status()["frames"]["dropped"] == 0


def test_finish_run_rejects_ids_out_of_range(producers):
    with pytest.raises(ValueError, match="run_id=0 is out of range"):
        producers[0].finish_run(0, 9)
    with pytest.raises(ValueError, match=f"last_frame_id={2**64 - 1} is out of range"):
        producers[0].finish_run(1, 2**64 - 1)


def test_inclusion_in_a_long_stall_begins_at_the_next_id(operator_cluster, producers):
    save_frames(producers, range(10))
    operator_cluster.run_json("run", "restart", "--exclude", SENDERS[1])
    time.sleep(2)  # The detector takes the frames 10 to 209, which the readout has not published.
    run = operator_cluster.run_json("run", "restart", "--include", SENDERS[1])["run"]
    assert run["first_frame_id"] == 10
    time.sleep(2)
    assert operator_cluster.get_status()["frames"]["dropped"] == 0
    # Only a frame that the included readout has missed is dropped.
    producers[0].publish_piece(1, 10, [])
    save_frames(producers, [11])
    wait_for_outcome(producers[0], 10, "missing_piece")
    assert stop_run(operator_cluster)["dropped"] == 1
