"""`tfb ledger archive` on a running cluster, one replica at a time."""

import json

from operator_cluster import SCHEDULERS


def wait_for_voters(cluster):
    return cluster.wait_for_status(lambda status: status["tolerated_failure_count"] == 1)


def test_archived_run_is_read_from_the_archive(operator_cluster, tmp_path):
    cluster = operator_cluster
    cluster.start_run(100)
    report = cluster.finish_run(100)
    cluster.run_json("run", "start", "--wait")
    for name in SCHEDULERS:
        arguments = ["ledger", "archive", "--name", name, "--before-run", 2]
        arguments += ["--output-directory", tmp_path / "archive" / name]
        assert cluster.run_command(*arguments).returncode != 0  # The replica is running.
        cluster.wait_for_output(["run", "report", "--replica", name], lambda r: r["run_id"] == 2)
        cluster.kill_node(name)
        assert cluster.run_json(*arguments)["record_count"] > 300
        cluster.start_node(name)
        wait_for_voters(cluster)

    archived = cluster.run_json(
        "run", "report", "--run-id", 1, "--data-directory", tmp_path / "archive" / SCHEDULERS[0]
    )
    assert archived == {**report, "has_majority": None}
    refusal = cluster.run_command("run", "report", "--run-id", 1)
    assert (refusal.returncode, "archived" in refusal.stderr) == (1, True)
    export = cluster.run_command("ledger", "export")
    first_record = json.loads(export.stdout.splitlines()[0])
    assert (export.returncode, first_record["type"], first_record["run_id"]) == (
        0,
        "run_changed",
        2,
    )
    export = cluster.run_command(
        "ledger", "export", "--data-directory", tmp_path / "archive" / SCHEDULERS[0]
    )
    records = [json.loads(line) for line in export.stdout.splitlines()]
    assert {record["run_id"] for record in records if "run_id" in record} == {1}
