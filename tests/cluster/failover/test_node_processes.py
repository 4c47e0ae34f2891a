"""Start-up, shutdown, bad peers and replica replacement, on real node processes."""

import os
import random
import resource
import signal
import socket
import subprocess
from contextlib import ExitStack, suppress

import pytest
from cluster_harness import get_loopback_prefix, wait_until
from local_cluster import PROGRAM, RECEIVERS, SCHEDULERS, SENDERS, LocalCluster

SUPERSEDED = 4


def move_scheduler(cluster, index, host_number):
    """Edits the cluster file, and returns the new address."""
    address = f"{get_loopback_prefix()}.{host_number}"
    addresses = [node["address"] for node in cluster.run_json("config", "nodes")[:3]]
    addresses[index] = address
    lines = cluster.cluster_file.read_text().splitlines()
    first = next(number for number, line in enumerate(lines) if line.startswith("addresses"))
    lines[first] = f"addresses = {addresses}"
    cluster.cluster_file.write_text("\n".join(lines))
    return address


def wait_for_all_replicas(cluster):
    cluster.wait_for_voters()


def test_every_replica_is_replaced_during_a_run_and_nodes_remember_it(operator_cluster):
    cluster = operator_cluster
    original_text = cluster.cluster_file.read_text()
    cluster.start_run(300)
    for index, name in enumerate(SCHEDULERS):
        is_leader = cluster.get_status()["leader"] == name
        if is_leader:
            cluster.nodes[name].terminate()
            cluster.nodes[name].wait(30)
        address = move_scheduler(cluster, index, 21 + index)
        assert address in cluster.run_json("replica", "replace", name)["message"]
        assert cluster.nodes[name].wait(30) == (0 if is_leader else SUPERSEDED)
        cluster.kill_node(name, wipes_disk=True)
        cluster.start_node(name)
        wait_for_all_replicas(cluster)
    assert cluster.finish_run(300)["reconstructed"] == 300

    # No address in the original file is in use any longer.
    original_file = cluster.directory / "original.toml"
    original_file.write_text(original_text)
    for role, name in (("sender", SENDERS[0]), ("receiver", RECEIVERS[0])):
        cluster.kill_node(name)
        cluster.start_program(PROGRAM, role, "--config", original_file, "--name", name)
        wait_until(
            lambda r=role, n=name: len(cluster.select_records(f"{r}_registered", **{r: n})) == 2
        )

    # An old machine returns, and finds a replica that has not moved since its file was written.
    returning_file = cluster.directory / "returning.toml"
    text = cluster.cluster_file.read_text().replace("data/", "old/")
    returning_file.write_text(text.replace(".21'", ".11'"))
    result = cluster.run_command("scheduler", "--name", SCHEDULERS[0], config=returning_file)
    assert (result.returncode, "event=replica_replaced" in result.stderr) == (SUPERSEDED, True)
    wait_for_all_replicas(cluster)


def test_rolling_restart_of_every_node_loses_no_frame(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(500)
    for name in SCHEDULERS + SENDERS + RECEIVERS:
        cluster.nodes[name].terminate()
        assert cluster.nodes[name].wait(60) == 0
        cluster.start_node(name)
        cluster.wait_for_status(
            lambda status: (
                status["tolerated_failure_count"] == 1
                and status["senders"]["up"] == len(SENDERS)
                and status["receivers"]["ready"] == len(RECEIVERS)
            )
        )
    assert cluster.finish_run(500)["reconstructed"] == 500


def test_receiver_with_unreleased_frames_exits_at_its_timeout_and_keeps_them(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(40, consumer_indexes=[1, 2, 3])
    cluster.wait_for_status(lambda status: status["frames"]["saved"] == 40)
    receiver = cluster.nodes[RECEIVERS[0]]
    receiver.terminate()
    with suppress(subprocess.TimeoutExpired):
        receiver.wait(0.5)
    assert receiver.poll() is None
    receiver.send_signal(signal.SIGINT)
    assert receiver.wait(20) == 0

    options = ("--config", cluster.cluster_file, "--name", RECEIVERS[0], "--drain-timeout-s", 1)
    receiver = cluster.start_program(PROGRAM, "receiver", *options)
    wait_until(
        lambda: len(cluster.select_records("receiver_registered", receiver=RECEIVERS[0])) == 2
    )
    receiver.terminate()
    assert receiver.wait(20) == 0

    cluster.start_node(RECEIVERS[0])
    cluster.start_consumer(0)
    assert cluster.finish_run(40)["reconstructed"] == 40


def test_stalled_peers_leave_a_node_the_descriptors_for_the_others(operator_cluster):
    cluster = operator_cluster
    cluster.kill_node(SENDERS[0])
    options = ("--config", cluster.cluster_file, "--name", SENDERS[0])
    sender = cluster.start_program("prlimit", "--nofile=181", PROGRAM, "sender", *options)
    wait_until(lambda: len(cluster.select_records("sender_registered", sender=SENDERS[0])) == 2)
    node = cluster.run_json("config", "nodes")[len(SCHEDULERS)]
    with ExitStack() as connections:
        for _ in range(300):
            peer = socket.create_connection((node["address"], node["port"]))
            connections.enter_context(peer).send(b"TF")
        cluster.start_run(20)
        assert cluster.finish_run(20)["reconstructed"] == 20
        assert len(os.listdir(f"/proc/{sender.pid}/fd")) < 100


def test_empty_receiver_exits_without_its_schedulers(operator_cluster):
    cluster = operator_cluster
    for name in SCHEDULERS:
        cluster.kill_node(name)
    cluster.nodes[RECEIVERS[0]].terminate()
    assert cluster.nodes[RECEIVERS[0]].wait(20) == 0  # The drain timeout is 30 s.


def test_keyless_slow_and_flooding_peers_cost_no_frame(operator_cluster):
    cluster = operator_cluster
    nodes = cluster.run_json("config", "nodes")
    endpoints = [(node["address"], node["port"]) for node in nodes if node["port"]]
    generator = random.Random(1)
    cluster.start_run(200)
    with ExitStack() as stalled_connections:
        for endpoint in endpoints * 50:
            stalled_connections.enter_context(socket.create_connection(endpoint)).send(b"TF")
            for prefix in (b"", b"TFB\x01"):
                with socket.create_connection(endpoint, 30) as peer, suppress(ConnectionError):
                    peer.sendall(prefix + generator.randbytes(1 << 16))
        assert cluster.finish_run(200)["reconstructed"] == 200
    assert all(node.poll() is None for node in cluster.nodes.values())


@pytest.mark.parametrize(
    ("name", "edits", "expected"),
    [
        (
            "receiver-0",
            {"sender-[0-1]": "sender-[1,0]", "[14-15]": "[15,14]"},
            "orders the senders",
        ),
        ("sender-1", {"sender-[0-1]": "sender-1", "[14-15]": "15"}, "replica_disconnected"),
        (
            "scheduler-2",
            {"scheduler-[0-2]": "scheduler-[0-4]", "[11-13]": "[11-13,28-29]"},
            "list of schedulers",
        ),
    ],
)
def test_node_whose_cluster_file_numbers_the_nodes_differently_is_refused(
    operator_cluster, name, edits, expected
):
    cluster = operator_cluster
    text = cluster.cluster_file.read_text()
    for old_text, new_text in edits.items():
        text = text.replace(old_text, new_text)
    edited_file = cluster.directory / "edited.toml"
    edited_file.write_text(text)
    cluster.kill_node(name)
    log_file = cluster.directory / "log"
    with log_file.open("w") as log:
        command = [PROGRAM, name.partition("-")[0], "--config", edited_file, "--name", name]
        cluster.children.append(subprocess.Popen(command, stderr=log))
    wait_until(lambda: expected in log_file.read_text())
    assert len(cluster.select_records("sender_registered")) == len(SENDERS)


def test_start_up_errors_name_their_cause(tmp_path):
    cluster = LocalCluster(tmp_path)
    arguments = ("sender", "--name", SENDERS[0])
    result = cluster.run_command(*arguments)
    assert (result.returncode, "cluster.key: No such file" in result.stderr) == (2, True)

    subprocess.run([PROGRAM, "key", "generate", tmp_path / "cluster.key"], check=True)
    result = subprocess.run(
        [PROGRAM, *arguments, "--config", cluster.cluster_file],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64)),
        capture_output=True,
        text=True,
        check=False,
    )
    assert result.returncode == 1
    assert "needs 181 file descriptors, but the hard limit is 64" in result.stderr

    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace("2_000_000", "2e14"))
    result = cluster.run_command(*arguments)
    assert (result.returncode, "bytes" in result.stderr) == (1, True)


def test_bootstrap_and_recovery_are_idempotent_and_recovery_needs_force(tmp_path):
    cluster = LocalCluster(tmp_path)

    def run_twice(*arguments):
        return [cluster.run_json(*arguments, "--name", SCHEDULERS[0])["result"] for _ in range(2)]

    assert run_twice("bootstrap") == ["bootstrapped", "unchanged"]
    assert run_twice("replica", "recover") == ["unchanged", "unchanged"]
    assert run_twice("replica", "recover", "--force") == ["prepared", "prepared"]


@pytest.mark.parametrize("name", [SCHEDULERS[0], SENDERS[0], RECEIVERS[0]])
def test_node_logs_sighup_and_continues(operator_cluster, name):
    cluster = operator_cluster
    log_file = cluster.directory / "node.log"
    cluster.kill_node(name)
    with log_file.open("w") as output:
        cluster.start_node(name, stderr=output)
    wait_until(lambda: "event=started" in log_file.read_text())
    cluster.start_run(100)

    cluster.nodes[name].send_signal(signal.SIGHUP)

    wait_until(lambda: "event=signal_ignored signal=SIGHUP" in log_file.read_text())
    assert cluster.finish_run(100)["reconstructed"] == 100
    assert cluster.nodes[name].poll() is None
