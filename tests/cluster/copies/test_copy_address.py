"""The address on which a receiver serves the copies of saved frames."""

import re
import subprocess

import pytest
from cluster_harness import PROGRAM_DIRECTORY, wait_until
from frame_backups import BACKUP_CLUSTER_FILE, destroy_node, reconstruct_frame, save_frame
from isolated_host import replace_system_file, run_on_isolated_host
from local_cluster import LocalCluster

CLUSTER_FILE = """
cluster_id = "copy-address-test"
cluster_key_file = "cluster.key"
operator_key_file = "operator.key"

[[scheduler_group]]
names = "scheduler-0"
hosts = "this-host"
data_directory = "data/{{name}}"

[[sender_group]]
names = "sender-0"
hosts = "other-host"
data_directory = "data/{{name}}"
buffer_bytes = 2_000_000

[[receiver_group]]
names = "receiver-0"
hosts = "this-host"
data_directory = "data/{{name}}"
slot_bytes = 4096
slot_count = 1
capacity_hz = 1
"""


@pytest.mark.parametrize(
    ("is_network_up", "other_address", "expected_host"),
    [
        (True, "192.0.2.2", "192.0.2.1"),
        (False, "192.0.2.2", "this-host"),
        (True, "127.0.1.1", "this-host"),  # Every node of this file is on this machine.
    ],
)
@run_on_isolated_host
def test_receiver_beside_a_scheduler_advertises_no_loopback_address(
    tmp_path, is_network_up, other_address, expected_host
):
    replace_system_file(
        tmp_path, "/etc/hosts", f"127.0.1.1 this-host\n{other_address} other-host\n"
    )
    if is_network_up:
        subprocess.run(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"], check=True)
        subprocess.run(["ip", "route", "add", "192.0.2.0/24", "dev", "lo"], check=True)
    cluster = LocalCluster(tmp_path, CLUSTER_FILE)
    program = PROGRAM_DIRECTORY / "tfb"
    for key_file in ("cluster.key", "operator.key"):
        subprocess.run([program, "key", "generate", tmp_path / key_file], check=True)
    cluster.run_operator("bootstrap", "--name", "scheduler-0")
    cluster.start_node("scheduler-0")
    log_file = tmp_path / "receiver.log"
    with log_file.open("w") as log:
        command = [program, "receiver", "--config", cluster.cluster_file, "--name", "receiver-0"]
        subprocess.Popen(command, stderr=log)
    wait_until(lambda: "event=registered" in log_file.read_text())
    assert f"event=serving_copies address={expected_host}:" in log_file.read_text()


@run_on_isolated_host
def test_backup_is_fetched_after_its_holders_address_has_changed(tmp_path, monkeypatch):
    def run_ip(arguments):
        subprocess.run(["ip", *arguments.split()], check=True)

    def set_source_address(address):
        run_ip(f"address add {address}/32 dev lo")
        run_ip(f"route replace local 192.0.2.1 dev lo src {address} table local")

    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    set_source_address("198.51.100.1")
    cluster = LocalCluster(tmp_path, BACKUP_CLUSTER_FILE)
    text = re.sub(
        r'addresses = "[\d.]+\.1"', 'addresses = "192.0.2.1"', cluster.cluster_file.read_text()
    )
    keys = 'cluster_key_file = "cluster.key"\noperator_key_file = "operator.key"\n'
    cluster.cluster_file.write_text(keys + text)
    for key_file in ("cluster.key", "operator.key"):
        subprocess.run(
            [PROGRAM_DIRECTORY / "tfb", "key", "generate", tmp_path / key_file], check=True
        )
    save_frame(cluster)
    destroy_node(cluster, cluster.owner)
    wait_until(lambda: len(cluster.select_records("backup_saved")) >= 2)
    destroy_node(cluster, "sender-0")
    set_source_address("198.51.100.2")
    run_ip("address delete 198.51.100.1/32 dev lo")
    cluster.start_node(cluster.owner)
    wait_until(lambda: len(cluster.select_records("frame_saved")) == 2)
    assert reconstruct_frame(cluster)
