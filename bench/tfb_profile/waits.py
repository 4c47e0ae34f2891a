"""Reduces the output of waits.bt to counts for each role."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterable

from tfb_profile.recorder import TRACE_DURATION_S
from tfb_profile.tables import format_table

_LISTED_KEY_COUNT = 7
_MAP_TITLES = {
    "@blocked_ns": "Blocked threads per process",
    "@packets": "Packets per piece",
    "@system_calls": "System calls per piece",
    "@wakeups": "Wake-ups per piece",
}
_WAKEUP_CAUSES = ("timer", "packet", "other")
_ROLE_BY_ADDRESS_BYTE = {1: "scheduler", 2: "sender", 3: "receiver"}  # On one machine.
_SYSTEM_CALL_NAMES = {  # Of x86-64.
    0: "read",
    1: "write",
    7: "poll",
    16: "ioctl",
    17: "pread",
    18: "pwrite",
    19: "readv",
    26: "msync",
    40: "sendfile",
    44: "sendto",
    45: "recvfrom",
    46: "sendmsg",
    47: "recvmsg",
    54: "setsockopt",
    55: "getsockopt",
    74: "fsync",
    75: "fdatasync",
    202: "futex",
    228: "clock_gettime",
    230: "clock_nanosleep",
    232: "epoll_wait",
    233: "epoll_ctl",
    262: "fstatat",
    271: "ppoll",
    286: "timerfd_settime",
    441: "epoll_pwait2",
}


def _format_largest(values: Counter[str], divisor: float) -> str:
    largest = values.most_common(_LISTED_KEY_COUNT)
    parts = (f"{key} {value / divisor:.3f}" for key, value in largest if value / divisor >= 0.001)
    return f"{values.total() / divisor:.2f}: {', '.join(parts)}"


def format_waits(trace_lines: Iterable[str], roles: dict[int, str], pieces_per_s: float) -> str:
    """`roles` has the processes to count, by pid."""
    counts: defaultdict[tuple[str, str], Counter[str]] = defaultdict(Counter)
    for record in (json.loads(line) for line in trace_lines if line.strip()):
        for name in _MAP_TITLES.keys() & record["data"] if record["type"] == "map" else ():
            for key, value in record["data"][name].items():
                first, second, *rest = map(int, key.split(","))
                if name == "@packets":
                    role, peer = map(_ROLE_BY_ADDRESS_BYTE.get, (first, second))
                    label = f"{'data' if rest[0] else 'acknowledgements'} to {peer}"
                else:
                    role = roles.get(first)
                    causes = [_WAKEUP_CAUSES[cause] for cause in rest]
                    label = " by ".join([_SYSTEM_CALL_NAMES.get(second, f"call {second}"), *causes])
                if role is not None:
                    counts[role, name][label] += value
    process_counts = Counter(roles.values())
    rows = []
    for (role, name), values in sorted(counts.items()):
        per_second = process_counts[role] * 1e9 if name == "@blocked_ns" else pieces_per_s
        rows.append(
            (role, _MAP_TITLES[name], _format_largest(values, per_second * TRACE_DURATION_S))
        )
    return format_table(("Role", "Count", "Total and largest parts"), rows)
