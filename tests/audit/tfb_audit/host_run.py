"""Runs one host's share of the audit, from the launch to its record."""

import hashlib
import json
import os
import shutil
from dataclasses import asdict
from pathlib import Path

from .cluster import ROLES, Host, Node, format_cluster_file, get_host_index, kill_processes
from .driver import Driver
from .host_record import compact_ledger, reduce_readouts
from .plan import SETTLING_S
from .recording import hash_recorded_frame


def prepare_directory(host: Host, hosts: list[str], secret: bytes) -> None:
    for name in ("records", "logs"):
        (host.directory / name).mkdir(parents=True)
    key_path = host.directory / "key"
    for path in (key_path, key_path.with_suffix(".operator")):
        path.touch(mode=0o600)
        path.write_text(hashlib.sha256(path.name.encode() + secret).hexdigest())
    (host.directory / "cluster.toml").write_text(format_cluster_file(host.plan, hosts, key_path))


def find_exited_processes(nodes: list[Node]) -> list[str]:
    return [
        f"{Path(process.args[0]).name} of {node.name} exited with status {process.returncode}"
        for node in nodes
        for process in (node.process, *node.clients)
        if not node.is_retired and process.poll() is not None
    ]


def collect_records(host: Host, nodes: list[Node], faults: list[dict]) -> dict:
    exports = {
        node.name: host.run_command("ledger", "export", "--data-directory", node.data_directory)
        for node in nodes
        if node.role == "scheduler"
    }
    ledgers = {name: compact_ledger(export.stdout) for name, export in exports.items()}
    digests = {}
    for name, ledger in ledgers.items():
        # The hosts stop at slightly different times, which only the other record types show.
        frame_tables = {kind: table for kind, table in ledger.items() if kind.startswith("frame")}
        digests[name] = hashlib.sha256(json.dumps(frame_tables).encode()).hexdigest()[:16]
    row_paths = [node.row_path for node in nodes if node.role == "sender"]
    return {
        "ledger": ledgers.get("scheduler-0000"),
        "ledger_digests": digests,
        "readouts": reduce_readouts(host.plan, row_paths, faults),
        "workers": {
            path.stem: list(map(json.loads, path.read_text().splitlines()))
            for path in (host.directory / "records").glob("receiver-*.jsonl")
        },
        "quarantined": [
            (path.name, hash_recorded_frame(path))
            for path in host.directory.glob("**/quarantine/*.tfb")
        ],
    }


def run_host(host: Host, host_index: int, hosts: list[str], secret: bytes | None) -> dict:
    plan = host.plan
    prepare_directory(host, hosts, secret or os.urandom(32))
    try:
        nodes = {
            (role, index): Node(host, role, index)
            for role in ROLES
            for index in range(plan.get_node_count(role))
            if get_host_index(plan, role, index) == host_index
        }
        for node in nodes.values():
            node.start_clients()
        driver = Driver(host, nodes)
        driver.run_plan(controls_runs=host_index == 0)
        host.sleep_until(plan.get_time_s(plan.tick_count) + SETTLING_S)
        errors = driver.errors + find_exited_processes(list(nodes.values()))
    finally:
        kill_processes(host.processes)
    record = collect_records(host, list(nodes.values()), driver.faults)
    for role in ("sender", "receiver"):  # The buffers can be large.
        for path in list(host.directory.glob(f"**/{role}-????")):
            shutil.rmtree(path)
    identity = {"plan": asdict(plan), "host_index": host_index}
    return {
        **identity,
        "faults": driver.faults,
        "cpu_samples": driver.cpu_samples,
        "errors": errors,
        **record,
    }
