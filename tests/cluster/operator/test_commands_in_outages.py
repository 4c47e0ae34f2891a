"""Operator commands that wait through an election or an outage, and runs with long histories."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import pytest
from cluster_harness import wait_until
from frame_clients import open_producers, publish_empty_pieces
from local_cluster import RECEIVERS, SCHEDULERS, SENDERS


def stop_run(cluster, *options):
    result = cluster.run_command("run", "stop", *options)
    assert result.returncode == 0, result.stdout + result.stderr


def test_retirement_that_waits_through_an_outage_is_refused(operator_cluster):
    cluster = operator_cluster
    for name in SCHEDULERS:
        cluster.kill_node(name)
    # The receiver reaches the new leader later than the command does.
    cluster.nodes["receiver-0"].send_signal(signal.SIGSTOP)

    with ThreadPoolExecutor() as pool:
        command = pool.submit(
            cluster.run_command, "retire", "receiver-0", "--timeout", 30, "--json"
        )
        start_time = time.monotonic()
        for name in SCHEDULERS:
            cluster.start_node(name)
        cluster.wait_for_status(lambda status: status["has_majority"])
        wait([command], timeout=0.3)
        cluster.nodes["receiver-0"].send_signal(signal.SIGCONT)
        silence_s = time.monotonic() - start_time
        result = command.result()
    if result.returncode == 0:
        # It is down after 3 s, and needs 1 s to reconnect. Only a stall of this test leads here.
        assert silence_s >= 2
    else:
        assert (result.returncode, json.loads(result.stdout)["nodes"]) == (1, ["receiver-0"])


@pytest.mark.parametrize("command", [("start", "--wait"), ("restart", "--include", "sender-1")])
def test_run_waits_for_a_dead_sender_through_an_election(operator_cluster, command):
    cluster = operator_cluster
    if "restart" in command:
        cluster.run_json("run", "start", "--wait")
        cluster.run_json("run", "restart", "--exclude", "sender-1")
    cluster.kill_node("sender-1")
    run = cluster.wait_for_status(lambda status: status["senders"]["down_nodes"])["run"]
    with ThreadPoolExecutor() as pool:
        result = pool.submit(cluster.run_json, "run", *command, "--timeout", 30)
        time.sleep(0.3)
        cluster.restart_nodes([cluster.get_status()["leader"]])
        time.sleep(1.5)
        assert cluster.get_status()["run"] == run
        cluster.start_node("sender-1")
        assert result.result()["run"]["run_id"] == run["run_id"] + 1


def test_planned_stop_survives_a_pause_and_a_restart(operator_cluster):
    cluster = operator_cluster
    cluster.run_json("run", "start", "--wait")
    with ExitStack() as stack:
        producers = open_producers(stack, cluster)
        publish_empty_pieces(producers, range(10))
        cluster.run_json("run", "stop", "--last-frame-id", 19)
        cluster.restart_nodes(SCHEDULERS)
        refusal = cluster.run_json(
            "run", "stop", "--last-frame-id", 19, "--wait", "--timeout", 3, exit_status=3
        )
        assert "error" in refusal
        publish_empty_pieces(producers, range(10, 20))
        cluster.run_json("run", "stop", "--last-frame-id", 19, "--wait")
    report = cluster.run_json("run", "report")
    assert (report["total"], report["saved"]) == (20, 20)
    cluster.run_json("run", "restart", "--exclude", "sender-1", exit_status=1)


def test_long_history_survives_a_failover_and_a_restart(operator_cluster):
    """Alternating drop reasons give over 32,768 outcome spans, above a hole below the start."""
    cluster = operator_cluster
    cluster.run_json("run", "start", "--wait")
    with ExitStack() as stack:
        producers = open_producers(stack, cluster)
        outcomes = {}

        def wait_for_outcomes(frame_ids):
            def has_outcomes():
                producers[1].poll_events()
                outcomes.update((e.frame_id, e.outcome) for e in producers[0].poll_events())
                return all(frame_id in outcomes for frame_id in frame_ids)

            wait_until(has_outcomes)
            return {outcomes[frame_id] for frame_id in frame_ids}

        producers[0].skip_frame(1, 77)
        publish_empty_pieces(producers, range(5000, 5010))
        cluster.wait_for_status(lambda status: status["run"]["first_frame_id"] == 5000)
        next_id = 5010
        for _ in range(34):
            for frame_id in range(next_id, next_id + 1000, 2):
                producers[0].skip_frame(1, frame_id)
                producers[0].report_overflow(1, frame_id + 1)
            next_id += 1000
            publish_empty_pieces(producers, [next_id])
            wait_for_outcomes([next_id])
            next_id += 1
        cluster.wait_for_output(
            ["run", "report"],
            lambda report: all(
                report["dropped_by_reason"][reason] >= 17_000
                for reason in ("missing_piece", "sender_overflow")
            ),
        )
        for names in ([cluster.get_status()["leader"]], SCHEDULERS):
            cluster.restart_nodes(names)
            cluster.wait_for_status(
                lambda status: (
                    status["receivers"]["ready"] == len(RECEIVERS)
                    and status["senders"]["up"] == len(SENDERS)
                )
            )
            frame_ids = range(next_id, next_id := next_id + 10)
            publish_empty_pieces(producers, frame_ids)
            assert wait_for_outcomes(frame_ids) == {"saved"}


@pytest.mark.parametrize("command", [("drain",), ("capacity", "--hz", 1)])
def test_change_of_a_receiver_that_never_started_is_refused(operator_cluster, tmp_path, command):
    text = operator_cluster.cluster_file.read_text()
    config = tmp_path / "larger.toml"
    config.write_text(
        text.replace("receiver-[2-3]", "receiver-[2-4]").replace("[18-19]", "[18-20]")
    )
    refusal = operator_cluster.run_json(*command, "receiver-[3-4]", exit_status=1, config=config)
    assert refusal["nodes"] == ["receiver-4"]
    assert not operator_cluster.select_records("receiver_changed")


def test_undrain_does_not_claim_a_retired_receiver_to_be_in_service(operator_cluster):
    operator_cluster.kill_node("receiver-0")
    operator_cluster.wait_for_status(lambda status: status["receivers"]["down_nodes"])
    operator_cluster.run_json("retire", "receiver-0", "--timeout", 30)
    assert operator_cluster.run_json("undrain", "receiver-0", exit_status=1)["nodes"] == [
        "receiver-0"
    ]


def test_wait_for_a_planned_end_follows_a_continuation(operator_cluster):
    cluster = operator_cluster
    cluster.run_json("run", "start", "--wait")
    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        producers = open_producers(stack, cluster)
        publish_empty_pieces(producers, range(10))
        stop = pool.submit(cluster.run_json, "run", "stop", "--last-frame-id", 19, "--wait")
        cluster.wait_for_status(lambda status: status["run"]["state"] == "stopping")
        cluster.run_json("run", "restart", "--exclude", "sender-1")
        restart = pool.submit(cluster.run_json, "run", "restart", "--run-id", 7, "--timeout", 30)
        time.sleep(0.5)
        assert not stop.done()
        publish_empty_pieces(producers, range(10, 20))
        assert stop.result()["run"]["run_id"] == 2
        assert restart.result()["run"]["run_id"] == 7
    assert cluster.run_json("run", "report", "--run-id", 2)["saved"] == 10


def test_run_stops_without_an_option_if_only_the_schedulers_return(operator_cluster):
    operator_cluster.run_json("run", "start", "--wait")
    for name in SCHEDULERS + SENDERS:
        operator_cluster.kill_node(name)
    for name in SCHEDULERS:
        operator_cluster.start_node(name)
    operator_cluster.wait_for_status(lambda status: status["has_majority"])
    stop_run(operator_cluster, "--wait", "--timeout", 12)
