"""Reads from the nodes' logs when their processes have waited for a CPU, or did not run."""

import re
from collections import defaultdict
from datetime import datetime

from tfb_cluster.checker.intervals import IntervalSet
from tfb_cluster.checker.limits import DEADLINE_S
from tfb_cluster.manifest import OutputDirectory
from tfb_cluster.scenario import Role

# A line covers the frame deadline before it, and the node logs no other for this long.
_LOG_PERIOD_S = 1.0
_LINE_PATTERN = re.compile(r"time=(\S+) level=info node=(\S+) event=cpu_wait ")


def read_cpu_waits(directory: OutputDirectory) -> dict[str, list[float]]:
    """Returns the Unix times of each node's `cpu_wait` lines, by its name."""
    unix_times_s: dict[str, list[float]] = defaultdict(list)
    for role in (Role.SENDER, Role.RECEIVER):
        path = directory.log_directory / f"{role}.log"
        if not path.exists():
            continue
        with path.open(encoding="utf-8", errors="replace") as lines:
            for match in filter(None, map(_LINE_PATTERN.match, lines)):
                unix_times_s[match[2]].append(datetime.fromisoformat(match[1]).timestamp())
    return dict(unix_times_s)


def convert_cpu_waits(
    unix_times_s: list[float], start_unix_s: float, tolerance_s: float
) -> IntervalSet:
    """Returns the times since time 0 in which the node may have waited."""
    return IntervalSet(
        (time_s - DEADLINE_S - tolerance_s, time_s + _LOG_PERIOD_S + tolerance_s)
        for time_s in (unix_s - start_unix_s for unix_s in unix_times_s)
    )
