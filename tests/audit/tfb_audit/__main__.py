"""Audits the guarantees under load and faults. docs/audit.md describes the commands."""

import argparse
import dataclasses
import json
import os
import resource
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .cluster import Host
from .history import History
from .host_record import read_record, write_record
from .host_run import run_host
from .packet_limits import limit_packet_rates
from .plan import Plan
from .report import check_history

PLAN_FIELDS = [field for field in dataclasses.fields(Plan) if field.name != "host_count"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="tfb_audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run and check a cluster in a new network namespace")
    run.add_argument("--launch-s", type=float, default=4, help="time from launch to the load")
    for role, subject in (("sender", "each six senders"), ("scheduler", "each replica")):
        description = f"packets per second to and from {subject}; 0 is unlimited"
        run.add_argument(f"--{role}-packet-rate", type=int, default=0, help=description)
    host = commands.add_parser("host", help="run one host's share of a cluster")
    host.add_argument("--hosts", nargs="+", required=True, help="all hosts, at least three")
    host.add_argument("--host-index", type=int, required=True)
    host.add_argument("--start-time", type=float, required=True, help="Unix time of the load")
    host.add_argument("--secret-file", type=Path, required=True, help="equal on every host")
    host.add_argument("--record-file", type=Path, required=True)
    for command in (run, host):
        command.add_argument("directory", type=Path, help="a new directory for data and logs")
        programs = Path(__file__).resolve().parents[3] / "build" / "bin"
        command.add_argument("--program-directory", type=Path, default=programs)
        for field in PLAN_FIELDS:
            options = {"action": "store_true"} if field.type is bool else {"type": int}
            flag = "--" + field.name.replace("_", "-")
            command.add_argument(flag, default=field.default, help="%(default)s", **options)
    check = commands.add_parser("check", help="merge and check the record files of all hosts")
    check.add_argument("record_files", type=Path, nargs="+")
    return parser.parse_args()


def record_host(arguments: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    values = {field.name: getattr(arguments, field.name) for field in PLAN_FIELDS}
    plan = Plan(**values, host_count=max(1, len(arguments.hosts)))
    programs = arguments.program_directory.resolve()
    host = Host(plan, arguments.directory.resolve(), programs, arguments.start_time)
    secret = arguments.secret_file.read_bytes() if arguments.secret_file else None
    record = run_host(host, arguments.host_index, arguments.hosts, secret)
    write_record(arguments.record_file, {**record, "start_time": arguments.start_time})


def enter_namespaces() -> None:
    """Partitions stay in the new network namespace, and no process outlives the new PID 1."""
    if os.getpid() != 1:
        options = ["--map-root-user"] if os.geteuid() != 0 else []
        options += ["--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *options, *sys.orig_argv])
    if len(subprocess.check_output(["ip", "-o", "link", "show", "up"])) > 0:
        sys.exit("expected a new network namespace, but an interface is up")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "host":
        if len(arguments.hosts) < arguments.scheduler_count:
            sys.exit(f"--hosts needs at least {arguments.scheduler_count} hosts")
        record_host(arguments)
        return 0
    if arguments.command == "run":
        enter_namespaces()
        arguments.hosts, arguments.host_index, arguments.secret_file = [], 0, None
        arguments.start_time = time.time() + arguments.launch_s
        arguments.record_file = arguments.directory / "record.json.xz"
        limits = [
            ("sender", arguments.sender_count, arguments.sender_packet_rate),
            ("scheduler", arguments.scheduler_count, arguments.scheduler_packet_rate),
        ]
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(limit_packet_rates, limits, arguments.start_time)
            record_host(arguments)
        future.result()
        arguments.record_files = [arguments.record_file]
    report = check_history(History([read_record(path) for path in arguments.record_files]))
    print(json.dumps(report, indent=1))
    return 1 if report["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
