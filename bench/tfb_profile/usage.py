"""Reduces the samples of the recorder to the use of CPUs and the network during the load."""

import json
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

from tfb_profile.counters import Counters
from tfb_profile.tables import format_table

Sample = dict[str, Any]


@dataclass
class RoleUsage:
    """Means over time, for all processes of a role together."""

    rates: defaultdict[str, float] = field(
        default_factory=lambda: defaultdict(float)
    )  # Per second.
    process_count: float = 0


def load_samples(path: Path, start_unix_s: float, end_unix_s: float) -> list[Sample]:
    with path.open() as lines:
        samples = map(json.loads, lines)
        return [sample for sample in samples if start_unix_s <= sample["unix_s"] <= end_unix_s]


def sum_role_usage(samples_by_host: list[list[Sample]]) -> dict[str, RoleUsage]:
    """Omits the sampling intervals in which a process started or exited."""
    usages: defaultdict[str, RoleUsage] = defaultdict(RoleUsage)
    for samples in samples_by_host:
        samples_by_pid = defaultdict(list)
        for sample in samples:
            if sample.get("threads"):
                samples_by_pid[sample["pid"]].append(sample)
        all_series = samples_by_pid.values()
        duration_s = max((s[-1]["unix_s"] - s[0]["unix_s"] for s in all_series), default=0)
        for first, last in (pair for series in all_series for pair in pairwise(series)):
            usage = usages[last["role"]]
            usage.process_count += (last["unix_s"] - first["unix_s"]) / duration_s
            for thread_id, counters in last["threads"].items():
                initial = first["threads"].get(thread_id, {})
                for name, value in counters.items():
                    usage.rates[name] += (value - initial.get(name, 0)) / duration_s
    return usages


def format_role_usage(usages: dict[str, RoleUsage], pieces_per_s: float) -> str:
    """Shares are of a process's wall time, and add up its threads."""
    rows = []
    for role, usage in sorted(usages.items()):
        rates, cores = usage.rates, usage.rates["running_s"]
        # The split between user and kernel is sampled at ticks; the sum is exact.
        user_cores = cores * rates["user_s"] / (rates["user_s"] + rates["kernel_s"] or 1)
        parts = [user_cores, cores - user_cores, rates["runnable_s"]]
        parts.append(usage.process_count - sum(parts))
        rows.append(
            (
                role,
                f"{usage.process_count:.0f}",
                f"{cores:.2f}",
                *(f"{part / usage.process_count:.2%}" for part in parts),
                f"{cores * 1e6 / pieces_per_s:.1f}",
                f"{rates['wakeups'] / pieces_per_s:.2f}",
            )
        )
    header = ("Role", "Processes", "Cores", "User", "Kernel", "Waiting for a CPU", "Asleep")
    return format_table((*header, "us per piece", "Wake-ups per piece"), rows)


def format_host_usage(samples_by_host: list[list[Sample]]) -> str:
    rows = []
    for index, samples in enumerate(samples_by_host):
        series = [sample for sample in samples if "host" in sample]
        series = [s for s in series if s.get("namespace") == series[-1].get("namespace")]
        duration_s = series[-1]["unix_s"] - series[0]["unix_s"]
        totals: Counters = {
            name: value - series[0]["host"][name] for name, value in series[-1]["host"].items()
        }
        busy_s = sum(totals[f"{state}_s"] for state in ("user", "system", "irq", "softirq"))
        rows.append(
            (
                index,
                *(f"{value_s / duration_s:.2f}" for value_s in (busy_s, totals["steal_s"])),
                *(f"{totals[name] / duration_s:,.0f}" for name in ("context_switches", "OutSegs")),
                *(totals[name] for name in ("RetransSegs", "TCPTimeouts", "device_drops")),
                f"{max(sample['late_s'] for sample in series) * 1000:.0f}",
            )
        )
    header = ("Host", "Busy cores", "Stolen cores", "Context switches/s", "Segments/s")
    totals_header = ("Retransmissions", "Retransmission timeouts", "Device drops")
    return format_table((*header, *totals_header, "Latest timer, ms"), rows)
