"""`tfb config check` and `tfb host check`, before and beside a running cluster."""

import subprocess

from isolated_host import run_on_isolated_host
from local_cluster import PROGRAM, LocalCluster

HOST_CHECK = ("host", "check", "--host", "receiver-0")


def select_messages(report, severity, check):
    return " ".join(
        finding["message"]
        for finding in report["findings"]
        if (finding["severity"], finding["check"]) == (severity, check)
    )


def write_edited_file(cluster, old_text, new_text):
    path = cluster.directory / "edited.toml"
    path.write_text(cluster.cluster_file.read_text().replace(old_text, new_text))
    return path


def test_config_check_exit_status_tells_errors_from_bad_input(tmp_path):
    cluster = LocalCluster(tmp_path)
    assert cluster.run_json("config", "check")["passed"]
    slow_file = write_edited_file(cluster, "capacity_hz = 100", "capacity_hz = 50")
    report = cluster.run_json("config", "check", config=slow_file, exit_status=1)
    assert "178.6% of the capacity_hz" in select_messages(report, "error", "capacity")
    result = cluster.run_command("config", "check", config=write_edited_file(cluster, "_hz", ""))
    assert (result.returncode, "capacity = 100: unknown key" in result.stderr) == (2, True)


def test_host_check_before_the_first_start(tmp_path):
    cluster = LocalCluster(tmp_path)
    report = cluster.run_json(*HOST_CHECK, exit_status=1)
    assert "No such file" in select_messages(report, "error", "keys")
    subprocess.run([PROGRAM, "key", "generate", tmp_path / "cluster.key"], check=True)
    report = cluster.run_json(*HOST_CHECK)
    assert "3 of 3 schedulers" in select_messages(report, "warning", "reachability")
    assert "MADV_POPULATE_READ (Linux 5.14)" in select_messages(report, "ok", "kernel")
    large_file = write_edited_file(cluster, "slot_bytes = 4096", "slot_bytes = 1e14")
    report = cluster.run_json(*HOST_CHECK, config=large_file, exit_status=1)
    assert "need 6400000000000000 bytes" in select_messages(report, "error", "space")
    assert cluster.run_command("host", "check", "--host", "absent").returncode == 2
    assert not (tmp_path / "data").exists()


@run_on_isolated_host
def test_host_check_refuses_a_port_without_its_privilege(tmp_path):
    cluster = LocalCluster(tmp_path)
    cluster.initialize_cluster()
    config = write_edited_file(cluster, "slot_count = 64", "slot_count = 64\nmetrics_port = 900")
    cluster.run_json(*HOST_CHECK, config=config)
    command = ["setpriv", "--bounding-set=-net_bind_service", PROGRAM, *HOST_CHECK]
    result = subprocess.run(
        [*command, "--config", config], capture_output=True, text=True, check=False
    )
    assert (result.returncode, ":900: Permission denied" in result.stdout) == (1, True)


def test_host_check_authenticates_with_the_running_nodes(operator_cluster):
    cluster = operator_cluster
    messages = select_messages(cluster.run_json(*HOST_CHECK), "ok", "reachability")
    assert ("3 of 3 schedulers" in messages, "2 of 2 senders" in messages) == (True, True)
    other_file = write_edited_file(cluster, "operator-test", "other")
    report = cluster.run_json(*HOST_CHECK, config=other_file, exit_status=1)
    assert "another cluster_id" in select_messages(report, "error", "reachability")
