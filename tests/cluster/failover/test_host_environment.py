"""Name resolution, firewalls, descriptor limits and broken standard streams."""

import os
import re
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from cluster_harness import get_loopback_prefix, wait_until
from isolated_host import replace_system_file, run_on_isolated_host
from local_cluster import PROGRAM, RECEIVERS, SCHEDULERS, SENDERS, LocalCluster

DNS_ADDRESS = "127.0.0.53"


class DnsServer:
    """Answers for `addresses` after `delay_s`, and becomes the isolated host's resolver."""

    def __init__(self, directory, addresses):
        self.addresses = addresses
        self.delay_s = 0
        self.queried_names = []
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        self._socket.bind((DNS_ADDRESS, 53))
        replace_system_file(directory, "/etc/resolv.conf", f"nameserver {DNS_ADDRESS}\n")
        threading.Thread(target=self._serve_queries, daemon=True).start()

    def _serve_queries(self):
        while True:
            query, peer = self._socket.recvfrom(512)
            name_end = query.index(0, 12)
            name = re.sub(rb"[\x01-\x20]", b".", query[13:name_end]).decode()
            record = b""
            if query[name_end + 2] == 1:  # Type A.
                self.queried_names.append(name)
                address = socket.inet_aton(self.addresses[name])
                record = bytes.fromhex("c00c 0001 0001 00000000 0004") + address
            header = query[:2] + bytes.fromhex(f"8180 0001 {bool(record):04x} 0000 0000")
            reply = header + query[12 : name_end + 5] + record
            threading.Timer(self.delay_s, self._socket.sendto, (reply, peer)).start()


def create_named_cluster(directory, sender_count=2):
    """Returns a cluster whose schedulers and senders have host names, and its DNS server."""
    cluster = LocalCluster(directory)
    senders = f"sender-[0-{sender_count - 1}]"
    text = cluster.cluster_file.read_text().replace("sender-[0-1]", senders)
    text = text.replace(f"{get_loopback_prefix()}.[11-13]", "scheduler-[0-2].test")
    text = text.replace(f"{get_loopback_prefix()}.[14-15]", f"{senders}.test")
    cluster.cluster_file.write_text(text)
    addresses = {f"{name}.test": f"127.1.0.{index + 1}" for index, name in enumerate(SCHEDULERS)}
    addresses |= {f"sender-{index}.test": f"127.2.0.{index + 1}" for index in range(sender_count)}
    return cluster, DnsServer(directory, addresses)


def start_busy_run(cluster, frame_count):
    cluster.start_cluster()
    cluster.start_run(frame_count)
    cluster.wait_for_status(lambda status: status["frames"]["saved"] > 10)


def add_firewall_rule(rule):
    table = f"table inet site {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
    subprocess.run(["nft", table], check=True)


@pytest.mark.parametrize("is_old_address_silent", [False, True])
@run_on_isolated_host
def test_sender_returns_at_another_address_without_a_drop(tmp_path, is_old_address_silent):
    cluster, dns_server = create_named_cluster(tmp_path)
    # No attempt is revoked: a large farm cannot afford one for each receiver to notice the move.
    with cluster.cluster_file.open("a") as cluster_file:
        cluster_file.write("[timing]\nstall_timeout_ms = 5000\n")
    start_busy_run(cluster, 400)
    time.sleep(2)  # The lookups of the start-up are then old.
    if is_old_address_silent:
        add_firewall_rule("ip daddr 127.2.0.2 drop; ip saddr 127.2.0.2 drop")
        time.sleep(0.05)  # Attempts begin, whose first probes still find the old address in DNS.
    cluster.kill_node(SENDERS[1])
    time.sleep(0.3)
    dns_server.addresses["sender-1.test"] = "127.2.1.2"
    cluster.start_node(SENDERS[1])
    assert cluster.finish_run(400)["reconstructed"] == 400


@run_on_isolated_host
def test_sender_moves_to_the_address_of_a_late_dns_answer(tmp_path):
    def list_listening_addresses():
        rows = subprocess.check_output(["ss", "-Htln"], text=True).splitlines()
        return [row.split()[3] for row in rows]

    cluster, dns_server = create_named_cluster(tmp_path)
    cluster.initialize_cluster()
    cluster.start_node(SENDERS[1])
    wait_until(lambda: list_listening_addresses() == ["127.2.0.2:7500"])
    cluster.kill_node(SENDERS[1])
    dns_server.addresses["sender-1.test"] = "127.2.1.2"
    dns_server.delay_s = 0.5  # After 0.1 s, the sender uses its stored address.
    cluster.start_node(SENDERS[1])
    wait_until(lambda: list_listening_addresses() == ["127.2.1.2:7500"])


@run_on_isolated_host
def test_nodes_restart_without_a_drop_while_dns_is_silent(tmp_path):
    cluster, dns_server = create_named_cluster(tmp_path)
    start_busy_run(cluster, 200)
    dns_server.delay_s = 3600
    for name in (SENDERS[0], *RECEIVERS):
        cluster.kill_node(name)
        cluster.start_node(name)
    time.sleep(2.5)  # Beyond the frame deadline.
    dns_server.delay_s = 0  # For the operator commands, which store no address.
    assert cluster.finish_run(200)["reconstructed"] == 200


@run_on_isolated_host
def test_lookups_of_down_senders_are_concurrent_and_then_rare(tmp_path):
    sender_count = 60
    cluster, dns_server = create_named_cluster(tmp_path, sender_count)
    cluster.initialize_cluster()
    for name in SCHEDULERS:
        cluster.start_node(name)
    wait_until(cluster.has_majority)
    dns_server.delay_s = 1
    cluster.start_node(RECEIVERS[0])

    def list_queries():
        return [name for name in dns_server.queried_names if name.startswith("sender")]

    wait_until(list_queries)
    # Four lookups at a time would need 14 s.
    wait_until(lambda: len(set(list_queries())) == sender_count, timeout_s=8)
    dns_server.delay_s = 0
    start_time, start_count = time.monotonic(), len(list_queries())
    time.sleep(4)
    assert 0 < len(list_queries()) - start_count <= (time.monotonic() - start_time) / 0.1 + 5


@run_on_isolated_host
def test_connections_outlast_a_firewall_that_forgets_idle_ones(tmp_path):
    idle_timeout_s = 18
    add_firewall_rule("ct state invalid drop")
    for name, value in (("loose", 0), ("timeout_established", idle_timeout_s)):
        Path(f"/proc/sys/net/netfilter/nf_conntrack_tcp_{name}").write_text(str(value))
    server = socket.create_server(("127.0.0.1", 0))
    idle_client = socket.create_connection(server.getsockname(), timeout=0.2)
    cluster = LocalCluster(tmp_path)
    cluster.start_cluster()
    time.sleep(idle_timeout_s + 2)
    server.accept()[0].send(b"a connection without keepalives is dropped")
    with pytest.raises(TimeoutError):
        idle_client.recv(1)

    def list_connections():
        """Returns both endpoints of each control and data connection."""
        prefix = f"{get_loopback_prefix()}.0/24"
        command = ["ss", "-Htn", "state", "established", "src", prefix, "dst", prefix]
        lines = subprocess.check_output(command, text=True).splitlines()
        return {tuple(line.split()[2:]) for line in lines}

    connections = list_connections()
    assert len(connections) >= 2 * (len(SENDERS) + len(SCHEDULERS)) * len(RECEIVERS)
    cluster.start_run(100)
    assert cluster.finish_run(100)["reconstructed"] == 100
    assert list_connections() >= connections


def test_idle_connections_leave_a_scheduler_descriptors_for_its_files(operator_cluster):
    cluster = operator_cluster
    cluster.kill_node(SCHEDULERS[0])
    command = (PROGRAM, "scheduler", "--config", cluster.cluster_file, "--name", SCHEDULERS[0])
    refusal = subprocess.run(["prlimit", "--nofile=64", *command], capture_output=True, check=False)
    limit = int(re.search(rb"needs (\d+) file descriptors", refusal.stderr)[1])
    log_file = cluster.directory / "scheduler.log"
    with log_file.open("w") as log:
        scheduler = subprocess.Popen(["prlimit", f"--nofile={limit}", *command], stderr=log)
    cluster.children.append(scheduler)
    # Receivers that are not in the scheduler's cluster file are in no descriptor budget.
    larger_file = cluster.directory / "larger.toml"
    larger_file.write_text(
        f"{cluster.cluster_file.read_text()}\n[[receiver_group]]\nnames = 'extra-[1-{limit}]'\n"
        "hosts = 'localhost'\ndata_directory = 'data/{name}'\nslot_bytes = 4096\ncapacity_hz = 0.1"
    )
    with ExitStack() as connections:
        for index in range(limit - 64):
            options = ("--config", larger_file, "--name", f"extra-{index + 1}")
            cluster.start_program(PROGRAM, "receiver", *options)
        wait_until(lambda: "reserved for files" in log_file.read_text())
        for _ in range(100):
            with suppress(ConnectionError):
                peer = socket.create_connection((f"{get_loopback_prefix()}.11", 7400))
                connections.enter_context(peer).send(b"T")
        time.sleep(0.5)
        assert len(os.listdir(f"/proc/{scheduler.pid}/fd")) <= limit - 32
    assert scheduler.poll() is None


def open_full_pipe(stack):
    reader, writer = os.pipe()
    stack.callback(os.close, reader)
    os.set_blocking(writer, False)
    os.write(writer, bytes(1 << 20))
    os.set_blocking(writer, True)
    return writer


def open_broken_pipe(_):
    reader, writer = os.pipe()
    os.close(reader)
    return writer


def open_full_device(_):
    return os.open("/dev/full", os.O_WRONLY)


@pytest.mark.parametrize("open_stream", [open_full_pipe, open_broken_pipe, open_full_device])
@pytest.mark.parametrize("arguments", [("sender", "--name", "absent"), ("sender", "--absent")])
def test_exit_status_does_not_depend_on_standard_error(tmp_path, open_stream, arguments):
    command = [PROGRAM, *arguments, "--config", LocalCluster(tmp_path).cluster_file]
    with ExitStack() as stack:
        stream = open_stream(stack)
        stack.callback(os.close, stream)
        assert subprocess.run(command, stderr=stream, timeout=30, check=False).returncode == 2


def test_no_file_of_a_node_gets_the_descriptor_of_a_closed_stream(operator_cluster):
    cluster = operator_cluster
    cluster.kill_node(SENDERS[0])
    command = (PROGRAM, "sender", "--config", cluster.cluster_file, "--name", SENDERS[0])
    sender = cluster.start_program("sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", *command)
    wait_until(lambda: len(cluster.select_records("sender_registered", sender=SENDERS[0])) == 2)
    assert {os.readlink(f"/proc/{sender.pid}/fd/{descriptor}") for descriptor in range(3)} == {"/"}
