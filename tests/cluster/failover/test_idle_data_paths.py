"""A data path that fails silently while no piece uses it."""

import subprocess

import pytest
from cluster_harness import get_loopback_prefix, wait_until
from isolated_host import run_on_isolated_host
from local_cluster import LocalCluster

DATA_PORT = 7500


def set_data_path(*, is_cut):
    """Discards the packets to and from the data port of sender-1, or passes them again."""
    address = f"{get_loopback_prefix()}.15"
    rules = f"""table ip cut {{
        chain input {{
            type filter hook input priority 0;
            ip daddr {address} tcp dport {DATA_PORT} drop
            ip saddr {address} tcp sport {DATA_PORT} drop
        }}
    }}"""
    script = rules if is_cut else "delete table ip cut"
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


@pytest.mark.parametrize("command", ["start", "restart --include sender-1"])
@run_on_isolated_host
def test_run_refuses_a_sender_whose_idle_data_path_has_failed(tmp_path, command):
    cluster = LocalCluster(tmp_path)
    cluster.start_cluster()
    cluster.run_json("run", "start", "--senders", "sender-0", "--wait")
    if command == "start":
        cluster.run_json("run", "stop", "--wait")
    set_data_path(is_cut=True)
    result = cluster.run_command("run", *command.split(), "--timeout", 5)
    assert result.returncode != 0
    assert "sender-1" in result.stderr
    assert "sender-0" not in result.stderr
    assert cluster.get_status()["run"]["run_id"] == 1
    set_data_path(is_cut=False)
    wait_until(lambda: cluster.run_command("run", *command.split()).returncode == 0)
    assert cluster.get_status()["run"]["run_id"] == 2
