"""The commands that only read, and the ledger behind them."""

import json
import signal
import subprocess

from cluster_harness import wait_until
from local_cluster import PIECE_BYTES, PROGRAM, SCHEDULERS, SENDERS

OMISSION = {"action": "omit_pieces", "at_s": 0.195, "duration_s": 0.1, "first_index": 1}


def wait_for_first_finding(cluster, cause, nodes):
    def is_first(report):
        return [(entry["cause"], entry["nodes"]) for entry in report["findings"][:1]] == [
            (cause, nodes)
        ]

    return cluster.wait_for_output(["diagnose"], is_first)["findings"][0]


def export_ledger(cluster, *options):
    result = cluster.run_command("ledger", "export", *options)
    return result.returncode, [json.loads(line) for line in result.stdout.splitlines()]


def test_reports_agree_on_a_readout_fault(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(100, OMISSION)
    report = cluster.finish_run(100)
    assert (report["reconstructed"], report["dropped_by_reason"]["missing_piece"]) == (90, 10)
    assert report["bytes"]["reconstructed"] == 90 * len(SENDERS) * PIECE_BYTES
    assert cluster.run_command("run", "report", "--csv").stdout.splitlines()[1:] == [
        "0,19,reconstructed",
        "20,29,missing_piece",
        "30,99,reconstructed",
    ]
    frames = cluster.run_json("frames", "--first", 19, "--last", 20)["frames"]
    assert [frame["outcome"] for frame in frames] == ["saved", "missing_piece"]
    assert cluster.run_json("frames", "--id", 25)["responsible_nodes"] == ["sender-1"]
    assert cluster.run_json("frames", "--id", 5)["release"]["result"] == "reconstructed"
    cluster.run_json("frames", "--id", 100, exit_status=1)
    cluster.run_json("run", "report", "--run-id", 2, exit_status=1)
    finding = wait_for_first_finding(cluster, "missing_pieces", ["sender-1"])
    assert (finding["category"], finding["drop_count"]) == ("readout", 10)
    for arguments, expected in [
        ("status --nodes", "dropped as missing_piece: 10"),
        ("replica list", "follower"),
        ("frames --outcome dropped", "sender-1"),
        ("frames --id 5", "result=reconstructed"),
        ("events", "run 1 is stopped"),
        ("diagnose", "readout: missing_pieces: sender-1"),
        ("run report", "final: yes; live fraction 0.9"),
    ]:
        assert expected in cluster.run_command(*arguments.split()).stdout


def test_diagnose_names_a_rack_then_a_sender_then_the_lost_majority(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(6000)
    for name in ("receiver-2", "receiver-3"):
        cluster.kill_node(name)
    finding = wait_for_first_finding(cluster, "receiver_down", ["receiver-2", "receiver-3"])
    assert finding["labels"] == {"rack": "b"}
    cluster.nodes["sender-0"].send_signal(signal.SIGSTOP)
    wait_for_first_finding(cluster, "sender_silent", ["sender-0"])
    followers = cluster.list_followers()
    for name in followers:
        cluster.kill_node(name)
    wait_for_first_finding(cluster, "no_majority", followers)
    findings = cluster.run_json("diagnose", exit_status=3)["findings"]
    assert ["receiver-2", "receiver-3"] in [
        entry["nodes"] for entry in findings if entry["is_active"]
    ]
    assert cluster.run_json("run", "report", exit_status=3)["has_majority"] is False
    for name in SCHEDULERS:
        cluster.kill_node(name)
    wait_for_first_finding(cluster, "no_majority", SCHEDULERS)
    # Without a record, the start of the outage is unknown.
    report = cluster.run_json("diagnose", exit_status=3)
    assert report["findings"][0]["start_time"] == report["until"]
    assert cluster.run_json("status", exit_status=3)["leader"] is None


def test_watch_repeats_the_status(operator_cluster):
    command = [PROGRAM, "status", "--watch", "--json", "--config", operator_cluster.cluster_file]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watcher:
        try:
            assert json.loads(watcher.stdout.readline())["run"]["run_id"] == 0
            operator_cluster.run_json("run", "start", "--wait")
            wait_until(lambda: json.loads(watcher.stdout.readline())["run"]["run_id"] == 1)
        finally:
            watcher.kill()


def test_a_stalled_export_holds_up_neither_frames_nor_other_queries(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(600, frame_period_ms=5)
    cluster.wait_for_status(lambda status: status["frames"]["saved"] > 250)
    command = [PROGRAM, "ledger", "export", "--config", cluster.cluster_file]
    with subprocess.Popen(command, stdout=subprocess.PIPE, pipesize=4096) as exporter:
        assert cluster.finish_run(600)["reconstructed"] == 600
        assert exporter.poll() is None
        assert len(exporter.stdout.readlines()) > 500
    assert exporter.returncode == 0


def test_replicas_restore_an_empty_and_a_damaged_ledger(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(100)
    cluster.finish_run(100)
    _, expected = export_ledger(cluster)
    emptied, damaged = cluster.list_followers()
    cluster.kill_node(emptied, wipes_disk=True)
    cluster.start_node(emptied)
    wait_until(lambda: export_ledger(cluster, "--replica", emptied)[1][: len(expected)] == expected)
    cluster.wait_for_voters()

    cluster.kill_node(damaged)
    directory = cluster.get_data_directory(damaged)
    with min(directory.glob("ledger/*.segment")).open("r+b") as segment:
        segment.seek(50)
        segment.write(b"damage")
    exit_status, records = export_ledger(cluster, "--data-directory", directory)
    assert exit_status == 5
    assert records[-1]["type"] == "records_missing"
    assert records[:-1] == expected[: len(records) - 1]
    cluster.start_node(damaged)
    wait_until(
        lambda: (
            export_ledger(cluster, "--data-directory", directory)[1][: len(expected)] == expected
        )
    )


def test_forced_recovery_keeps_the_ledger(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(100)
    report = cluster.finish_run(100)
    survivor = cluster.get_status()["leader"]
    for name in SCHEDULERS:
        cluster.kill_node(name, wipes_disk=name != survivor)
    cluster.run_json("replica", "recover", "--name", survivor, "--force")
    for name in SCHEDULERS:
        cluster.start_node(name)
    cluster.wait_for_voters()
    for name in SCHEDULERS:
        assert cluster.run_json("run", "report", "--replica", name) == report
