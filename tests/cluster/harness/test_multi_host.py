"""`tfb-cluster host` and `check`, with loopback addresses as the hosts."""

import json
import os
import secrets
import shutil
import signal
import subprocess
import time

import pytest
from cluster_harness import (
    LAUNCHER,
    RUN_TIMEOUT_S,
    find_processes,
    get_loopback_prefix,
    make_event,
    run_launcher,
    wait_until,
    write_scenario,
)

from tfb_cluster.manifest import OutputDirectory
from tfb_cluster.toml_table import format_table

HOST_COUNT = 8  # Three for the schedulers, one for the senders and four for the receivers.
STARTUP_S = 6


class Hosts:
    def __init__(self, directory):
        self.directory = directory
        self.start_time = int(time.time()) + STARTUP_S
        self.launchers = {}
        (directory / "secret").write_text(secrets.token_hex())

    def get_path(self, index):
        return self.directory / f"host{index}"

    def build_arguments(self, index):
        prefix = get_loopback_prefix()
        return [
            *("host", self.directory / "input.toml", "--hosts", f"{prefix}.[1-{HOST_COUNT}]"),
            *("--host-index", index, "--start-time", self.start_time, "--settle-s", 8),
            *("--secret-file", self.directory / "secret", "--dedicated-schedulers"),
            *("--sender-host-count", 1, "--data-directory", self.get_path(index) / "data"),
            *("--output-directory", self.get_path(index) / "out"),
        ]

    def start_hosts(self, *indexes):
        for index in indexes:
            command = [LAUNCHER, *map(str, self.build_arguments(index))]
            self.launchers[index] = subprocess.Popen(command)

    def cut_power(self, index):
        """Returns the time since time 0."""
        time_s = time.time() - self.start_time
        processes = find_processes(self.get_path(index) / "out")
        for pid in [pid for pid, arguments in processes.items() if "host" in arguments]:
            os.kill(pid, signal.SIGKILL)
        self.launchers[index].wait()
        wait_until(lambda: not find_processes(self.get_path(index) / "out"))
        return time_s

    def sleep_until(self, time_s):
        time.sleep(max(0, self.start_time + time_s - time.time()))

    def check_run(self, *faults):
        exit_codes = [launcher.wait(RUN_TIMEOUT_S) for launcher in self.launchers.values()]
        assert exit_codes == [0] * HOST_COUNT
        fault_file = self.directory / "faults.toml"
        fault_file.write_text("".join(format_table("[[host_fault]]", fault) for fault in faults))
        directories = [self.get_path(index) / "out" for index in range(HOST_COUNT)]
        result = run_launcher("check", *directories, "--host-faults", fault_file)
        assert result.returncode == 0, result.stdout + result.stderr
        report = json.loads((directories[0] / "report.json").read_text())
        assert report["frames_saved"] == report["frames_offered"] > 0
        return [OutputDirectory(directory).load_manifest() for directory in directories]


@pytest.fixture
def hosts(tmp_path):
    instance = Hosts(tmp_path)
    yield instance
    for launcher in instance.launchers.values():
        launcher.terminate()
        launcher.wait()


def test_each_event_is_applied_once_across_the_hosts(hosts):
    write_scenario(
        hosts.directory,
        make_event(1, "kill", "leader", 0.5),
        make_event(1.5, "kill", "receivers:2-3", 0.5),
        make_event(2.5, "kill", "receivers", 0.5, trigger="before_ack"),
        make_event(3.5, "wipe", "follower", 0.5),
        make_event(4.5, "restart_run", None, 1),
        duration_s=6,
    )
    hosts.start_hosts(*range(HOST_COUNT))
    exits = [entry for manifest in hosts.check_run() for entry in manifest.exits]
    assert sorted(entry.process.role for entry in exits) == ["receiver"] * 3 + ["scheduler"] * 2


def test_hosts_rejoin_after_power_loss_and_replacement(hosts):
    write_scenario(hosts.directory, duration_s=10)
    hosts.start_hosts(*range(HOST_COUNT))
    faults = []
    for time_s, action, indexes in ((1, "power_loss", (0, 4)), (6, "replace", (1, 5))):
        hosts.sleep_until(time_s)
        for index in indexes:
            faults.append({"at_s": hosts.cut_power(index), "action": action, "hosts": index})
            if action == "replace":
                shutil.rmtree(hosts.get_path(index))
        hosts.start_hosts(*indexes)
    restart_counts = [len(manifest.restart_times_s) for manifest in hosts.check_run(*faults)]
    assert restart_counts == [1, 1, 0, 0, 1, 1, 0, 0]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--host-index", 8], "--host-index = 8 is invalid: expected an integer from 0 to 7"),
        (["--hosts", "127.0.0.[3-1]"], "--hosts has '127.0.0.[3-1]'"),
        (["--hosts", "127.0.0.[1-4]"], "--hosts has 4 hosts: expected at least 5"),
        (["--start-time", 1], "--start-time 1 is too early"),
        (["--secret-file", os.devnull], "has 0 bytes: expected at least 16"),
    ],
)
def test_bad_option_is_refused(hosts, options, message):
    write_scenario(hosts.directory)
    result = run_launcher(*hosts.build_arguments(0), *options)
    assert result.returncode == 2
    assert message in result.stderr


def test_network_action_is_refused(hosts):
    write_scenario(hosts.directory, make_event(1, "isolate", "leader"))
    result = run_launcher(*hosts.build_arguments(0))
    assert result.returncode == 2
    assert 'action = "isolate" needs `tfb-cluster run`' in result.stderr
