"""The exit status of an operator command agrees with its effect."""

import pytest
from cluster_harness import wait_until
from local_cluster import PROGRAM, RECEIVERS, SENDERS

import tfb


@pytest.mark.parametrize("is_continued", [False, True])
def test_stop_waits_for_the_outcomes_of_a_continued_run(operator_cluster, is_continued):
    cluster = operator_cluster
    cluster.run_json("run", "start", "--wait", "--exclude-senders", SENDERS[1])
    cluster.write_plan(len(SENDERS), 4, 200, [], frame_period_ms=50)
    cluster.start_emulator("readout", 0, cluster.get_data_directory(SENDERS[0]))
    cluster.release_emulators()
    cluster.wait_for_status(lambda status: status["frames"]["saved"] >= 20)
    if is_continued:
        with tfb.PieceProducer(cluster.get_data_directory(SENDERS[1])) as producer:
            readout = cluster.children[-1]
            options = ("--include", SENDERS[1], "--config", cluster.cluster_file)
            cluster.start_program(PROGRAM, "run", "restart", *options)
            wait_until(lambda: producer.get_run().run_id == 2)
            # The ids below the boundary now stay without an outcome.
            readout.kill()
    result = cluster.run_command("run", "stop", "--run-id", 1, "--wait", "--timeout", 5)
    state = cluster.select_records("run_changed", run_id=1)[-1]["state"]
    assert result.returncode == 3 or state == "stopped", result


@pytest.mark.parametrize("is_undrained", [False, True])
def test_successful_drain_wait_leaves_a_draining_receiver(operator_cluster, is_undrained):
    cluster = operator_cluster
    cluster.start_run(20, consumer_indexes=[])
    cluster.wait_for_status(lambda status: status["frames"]["saved"] == 20)
    drain = cluster.start_program(
        PROGRAM, "drain", "receiver-0", "--wait", "--config", cluster.cluster_file
    )
    cluster.wait_for_status(lambda status: status["receivers"]["draining"] == 1)
    if is_undrained:
        cluster.run_json("undrain", "--label", "rack=a")
    cluster.start_consumer(0)
    exit_status = drain.wait(timeout=90)
    is_draining = cluster.get_status()["receivers"]["draining"] == 1
    assert (exit_status, is_draining) == ((1, False) if is_undrained else (0, True))


@pytest.mark.parametrize("is_retired", [False, True])
def test_refused_undrain_keeps_the_drain(operator_cluster, is_retired):
    operator_cluster.run_json("drain", "receiver-3")
    operator_cluster.kill_node("receiver-3")
    if is_retired:
        operator_cluster.run_json("retire", "receiver-3", "--timeout", 30)
    result = operator_cluster.run_command("undrain", "receiver-3")
    is_draining = operator_cluster.run_json("status", "--nodes")["receiver_nodes"][3]["is_draining"]
    assert (result.returncode, is_draining) in [(0, False), (1, True)], result


@pytest.mark.parametrize("command", ["abandon", "ledger export"])
@pytest.mark.parametrize("is_unknown", [False, True])
def test_unknown_run_id_is_not_found(operator_cluster, command, is_unknown):
    operator_cluster.run_json("run", "start", "--wait")
    result = operator_cluster.run_command(*command.split(), "--run-id", 999 if is_unknown else 1)
    assert result.returncode == int(is_unknown), result


@pytest.mark.parametrize("is_absent", [False, True])
def test_recover_without_force_creates_no_directory(operator_cluster, is_absent):
    operator_cluster.kill_node("scheduler-2", wipes_disk=is_absent)
    data_directory = operator_cluster.get_data_directory("scheduler-2")
    expected_paths = sorted(data_directory.rglob("*"))
    result = operator_cluster.run_command("replica", "recover", "--name", "scheduler-2")
    assert result.returncode == int(is_absent), result
    assert data_directory.exists() != is_absent, result
    assert sorted(data_directory.rglob("*")) == expected_paths, result


def test_undrain_names_the_receivers_that_the_run_does_not_select(operator_cluster):
    cluster = operator_cluster
    cluster.run_json("drain", "receiver-[1-3]")
    cluster.run_json("run", "start", "--wait", "--receivers", "receiver-[0-1]")
    assert "in service" not in cluster.run_command("undrain", "receiver-3").stdout
    result = cluster.run_json("undrain", "receiver-[1-3]")
    assert (result["message"], result["nodes"]) == ("in service", ["receiver-1"])
    assert [warning["nodes"] for warning in result["warnings"]] == [RECEIVERS[2:]]
    receivers = cluster.get_status()["receivers"]
    assert (receivers["draining"], receivers["excluded_nodes"]) == (0, RECEIVERS[2:])


def test_status_calls_a_farm_without_a_free_slot_full(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(6000, consumer_indexes=[])
    status = cluster.wait_for_status(
        lambda status: (
            status["receivers"]["full"] == len(RECEIVERS)
            and status["rates"]
            and status["rates"]["save_rate_hz"] == 0
        )
    )
    assert status["rates"]["time_until_full_s"] == 0
    assert "the farm is FULL" in cluster.run_operator("status")
