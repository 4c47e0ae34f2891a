"""Operator commands whose answer differs from their effect, as expected failures."""

import pytest
from cluster_harness import wait_until
from operator_cluster import PROGRAM, SENDERS

import tfb


class CommandResultError(Exception):
    """The only failure that these tests expect."""


def parametrize_trigger(name, slug, is_race=False):
    mark = pytest.mark.xfail(
        strict=not is_race, raises=CommandResultError, reason=f"journal/bug-{slug}.md"
    )
    return pytest.mark.parametrize(name, [False, pytest.param(True, marks=mark)])


def require_result(is_correct, detail):
    if not is_correct:
        raise CommandResultError(detail)


# A race: the readout must be killed before it reaches the boundary.
@parametrize_trigger("is_continued", "stop-wait-skips-continued-run", is_race=True)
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
    require_result(result.returncode == 3 or state == "stopped", result)


@parametrize_trigger("is_undrained", "drain-wait-ignores-undrain")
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
    require_result((exit_status == 0) == is_draining, exit_status)


@parametrize_trigger("is_retired", "refused-undrain-is-committed")
def test_refused_undrain_keeps_the_drain(operator_cluster, is_retired):
    operator_cluster.run_json("drain", "receiver-3")
    operator_cluster.kill_node("receiver-3")
    if is_retired:
        operator_cluster.run_json("retire", "receiver-3", "--timeout", 30)
    result = operator_cluster.run_command("undrain", "receiver-3")
    is_draining = operator_cluster.run_json("status", "--nodes")["receiver_nodes"][3]["is_draining"]
    require_result((result.returncode, is_draining) in [(0, False), (1, True)], result)


@pytest.mark.parametrize("command", ["abandon", "ledger export"])
@parametrize_trigger("is_unknown", "unknown-run-id-accepted")
def test_unknown_run_id_is_not_found(operator_cluster, command, is_unknown):
    operator_cluster.run_json("run", "start", "--wait")
    result = operator_cluster.run_command(*command.split(), "--run-id", 999 if is_unknown else 1)
    require_result(result.returncode == int(is_unknown), result)


@parametrize_trigger("is_absent", "recover-query-creates-directory")
def test_recover_without_force_creates_no_directory(operator_cluster, is_absent):
    operator_cluster.kill_node("scheduler-2", wipes_disk=is_absent)
    data_directory = operator_cluster.get_data_directory("scheduler-2")
    expected_paths = sorted(data_directory.rglob("*"))
    result = operator_cluster.run_command("replica", "recover", "--name", "scheduler-2")
    require_result(data_directory.exists() != is_absent, result)
    require_result(sorted(data_directory.rglob("*")) == expected_paths, result)
