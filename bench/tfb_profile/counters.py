"""Reads the kernel's cumulative counters of a host and of a process tree from /proc."""

import os
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

Counters = dict[str, float]

_TICK_S = 1 / os.sysconf("SC_CLK_TCK")
_CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
_NODE_ROLES = ("scheduler", "sender", "receiver")
_NETWORK_COUNTERS = frozenset(
    {
        *("InSegs", "OutSegs", "RetransSegs", "TCPTimeouts", "TCPLossProbes", "TCPDSACKRecv"),
        *("TCPSynRetrans", "TCPOFOQueue", "ActiveOpens", "DelayedACKs", "ListenOverflows"),
    }
)


def get_role(arguments: list[str]) -> str:
    """Returns the role of a `tfb` node, and the program name of any other process."""
    program = Path(arguments[0]).name
    roles = [argument for argument in arguments if argument in _NODE_ROLES]
    return roles[0] if program == "tfb" and roles else program


def _read_status_fields(directory: Path) -> list[str]:
    """Returns the fields of `stat` that follow the command name."""
    return (directory / "stat").read_text().rpartition(")")[2].split()


def list_descendants(pid: int) -> dict[int, str]:
    """Returns the role of each process below `pid`. A parent precedes its children."""
    children = defaultdict(list)
    for directory in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            children[int(_read_status_fields(directory)[1])].append(int(directory.name))
    roles, pending = {}, children[pid]
    while pending:
        child = pending.pop()
        pending += children[child]
        with suppress(OSError):
            roles[child] = get_role(Path(f"/proc/{child}/cmdline").read_text().split("\0"))
    return roles


def read_thread_counters(pid: int) -> dict[str, Counters]:
    """The keys are thread ids. The result is empty if the process has exited."""
    threads = {}
    with suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            fields = _read_status_fields(task)
            running_ns, runnable_ns, _ = map(int, (task / "schedstat").read_text().split())
            status = (task / "status").read_text()
            threads[task.name] = {
                "user_s": int(fields[11]) * _TICK_S,
                "kernel_s": int(fields[12]) * _TICK_S,
                "running_s": running_ns / 1e9,
                "runnable_s": runnable_ns / 1e9,
                "wakeups": int(status.partition("\nvoluntary_ctxt_switches:")[2].split()[0]),
            }
    return threads


def read_host_counters(pid: int) -> Counters:
    """The network counters are those of the namespace of `pid`."""
    lines = {
        line.split()[0]: line.split()[1:] for line in Path("/proc/stat").read_text().splitlines()
    }
    counters = {
        f"{state}_s": int(ticks) * _TICK_S
        for state, ticks in zip(_CPU_STATES, lines["cpu"], strict=False)
    }
    counters["context_switches"] = int(lines["ctxt"][0])
    for name in ("snmp", "netstat"):
        rows = [line.split() for line in Path(f"/proc/{pid}/net/{name}").read_text().splitlines()]
        for keys, values in zip(rows[::2], rows[1::2], strict=True):
            pairs = zip(keys, values, strict=True)
            counters |= {key: int(value) for key, value in pairs if key in _NETWORK_COUNTERS}
    devices = Path(f"/proc/{pid}/net/dev").read_text().splitlines()[2:]
    columns = [device.partition(":")[2].split() for device in devices]
    counters["device_drops"] = sum(int(column[3]) + int(column[11]) for column in columns)
    return counters
