"""The receivers that `tfb diagnose` names after an outage of the schedulers."""

import signal
import time

import pytest
from cluster_harness import RECEIVERS, make_event, run_passing_scenario, wait_until
from local_cluster import SCHEDULERS


def test_pause_of_a_receiver_just_after_an_outage_is_diagnosed(operator_cluster):
    cluster = operator_cluster
    name = "receiver-3"
    cluster.start_run(6000)
    wait_until(lambda: cluster.select_records("frame_saved"))
    for scheduler in SCHEDULERS:
        cluster.kill_node(scheduler)
    time.sleep(2.2)  # Above the frame deadline, so that frames are dropped.
    for scheduler in SCHEDULERS:
        cluster.start_node(scheduler)
    cluster.wait_for_status(lambda status: status["has_majority"])

    # The first saves can be those of attempts from before the outage.
    save_count = len(cluster.select_records("frame_saved", receiver=name))
    wait_until(lambda: len(cluster.select_records("frame_saved", receiver=name)) > save_count + 5)

    def count_retries():
        return len(
            cluster.select_records("attempt_revoked", receiver=name, cause="receiver_silent")
        )

    retry_count = count_retries()
    cluster.nodes[name].send_signal(signal.SIGSTOP)
    wait_until(
        lambda: (
            count_retries() > retry_count
            or cluster.select_records("condition_observed", node=name, condition="silent")
        )
    )
    cluster.nodes[name].send_signal(signal.SIGCONT)
    cluster.wait_for_status(lambda status: status["receivers"]["ready"] == 4)

    findings = cluster.run_json("diagnose", "--limit", 100)["findings"]
    assert any(item["cause"] == "receiver_silent" and name in item["nodes"] for item in findings)


def test_receiver_records_a_pause_that_spans_the_end_of_an_outage(operator_cluster):
    cluster = operator_cluster
    name = "receiver-3"
    for scheduler in SCHEDULERS:
        cluster.kill_node(scheduler)
    cluster.nodes[name].send_signal(signal.SIGSTOP)
    for scheduler in SCHEDULERS:
        cluster.start_node(scheduler)
    cluster.wait_for_status(lambda status: status["has_majority"])
    time.sleep(1.5)
    cluster.nodes[name].send_signal(signal.SIGCONT)

    records = wait_until(
        lambda: cluster.select_records("condition_observed", node=name, condition="paused")
    )
    assert records[0]["duration_ms"] >= 500


@pytest.mark.parametrize("action", ["isolate", "kill"])
def test_repeated_outages_do_not_hide_an_absent_receiver(tmp_path, action):
    output = run_passing_scenario(
        tmp_path,
        *(make_event(1 + 2.5 * index, action, "schedulers", 0.5) for index in range(4)),
        make_event(1.2, "kill", "receivers:3", 9),
        receivers=[RECEIVERS | {"count": 40, "slot_count": 48, "processing_time_s": 2}],
        frame_period_ms=100,
        duration_s=11,
    )
    records = output.select_records("condition_observed", node="receiver-3")
    assert {"silent", "disconnected"} & {record["condition"] for record in records}
