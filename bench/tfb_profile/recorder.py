"""Runs a command, and writes the counters of its host and its processes as JSON lines."""

import json
import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from typing import TextIO

from tfb_profile.counters import list_descendants, read_host_counters, read_thread_counters

HOST_PERIOD_S = 0.1
TRACE_DURATION_S = 4


def _write_sample(output: TextIO, **fields: object) -> None:
    print(json.dumps({"unix_s": time.time(), **fields}), file=output)


def _read_namespace(pid: int) -> int:
    return Path(f"/proc/{pid}/ns/net").stat().st_ino


def _start_trace(output_file: Path, namespace: int) -> "subprocess.Popen[bytes]":
    script = Path(__file__).with_name("waits.bt")
    return subprocess.Popen(
        [
            "bpftrace",
            "-f",
            "json",
            "-o",
            output_file,
            script,
            str(TRACE_DURATION_S),
            str(namespace),
        ],
        env={**os.environ, "BPFTRACE_MAP_KEYS_MAX": "200000"},
    )


def record_command(
    command: list[str], output_file: Path, process_period_s: float, trace_delay_s: float | None
) -> int:
    """Returns the command's exit status. `late_s` of a host sample is its timer's lateness.

    The trace goes to `output_file` with the suffix .trace.
    """
    with output_file.open("w", buffering=1) as output, subprocess.Popen(command) as child:
        start_s = process_due_s = time.monotonic()
        network_pid, late_s, trace = os.getpid(), 0.0, None
        while child.poll() is None:
            with suppress(OSError):
                namespace = _read_namespace(network_pid)
                host = read_host_counters(network_pid)
                _write_sample(output, late_s=late_s, namespace=namespace, host=host)
            if time.monotonic() >= process_due_s:
                process_due_s += process_period_s
                roles = list_descendants(child.pid)
                # The launcher's child has the cluster's network namespace, and no fault ends it.
                network_pid = next(iter(roles), os.getpid())
                for pid, role in roles.items():
                    _write_sample(output, pid=pid, role=role, threads=read_thread_counters(pid))
            if trace_delay_s is not None and time.monotonic() >= start_s + trace_delay_s:
                trace = _start_trace(
                    output_file.with_suffix(".trace"), _read_namespace(network_pid)
                )
                trace_delay_s = None
            due_s = time.monotonic() + HOST_PERIOD_S
            time.sleep(HOST_PERIOD_S)
            late_s = time.monotonic() - due_s
        if trace is not None:
            trace.wait()
    return child.returncode
