"""The performance figures of report.json."""

import heapq
import math
from collections import Counter
from typing import Any

from tfb_cluster.checker.history import History
from tfb_cluster.scenario import Role

SLOWEST_FRAME_COUNT = 10
_ROLES_BY_CPU_KEY = {
    "scheduler": [Role.SCHEDULER],
    "sender": [Role.SENDER],
    "receiver": [Role.RECEIVER],
    "emulator": [Role.READOUT, Role.RECONSTRUCTION],
}


def get_quantile(count_by_value: "Counter[Any]", fraction: float) -> float:
    """Returns the nearest-rank quantile, or 0 without a sample."""
    remaining_count = math.ceil(fraction * count_by_value.total())
    for value in sorted(count_by_value):
        remaining_count -= count_by_value[value]
        if remaining_count <= 0:
            return float(value)
    return 0.0


def describe_frame(history: History, row: int) -> dict[str, Any]:
    run_id, frame_id = history.index.get_key(row)
    frame = history.ledger.frames[row]
    latency_s = history.latencies_s[row]
    return {
        "run_id": run_id,
        "frame_id": frame_id,
        "due_s": round(history.due_times_s[row], 4),
        "latency_ms": round(latency_s * 1000, 3) if latency_s > -math.inf else None,
        "outcome": frame.outcome.name.lower(),
        "responsible_nodes": frame.responsible_nodes[:10],
        "attribution": frame.attribution,
        "attempts": [
            {
                "receiver": f"receiver-{attempt.receiver_index}",
                "age_ms": attempt.age_ms,
                "revocation_cause": attempt.revocation_cause,
            }
            for attempt in frame.attempts
        ],
    }


def count_elections(history: History) -> int:
    """Returns those that completed while the load was offered."""
    start_s = history.manifests[0].start_unix_ns / 1e9
    return sum(
        0 <= time_us / 1e6 - start_s <= history.scenario.duration_s
        for time_us in history.ledger.election_unix_times_us
    )


def measure_latency(history: History) -> dict[str, Any]:
    latencies_s = history.latencies_s
    histogram = Counter(latency_s for latency_s in latencies_s if latency_s > -math.inf)
    quantiles = {"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1.0}
    rows = heapq.nlargest(SLOWEST_FRAME_COUNT, range(len(latencies_s)), latencies_s.__getitem__)
    lateness_us = get_quantile(history.piece_count_by_lateness_us, 0.999)
    return {
        "latency_ms": {
            name: round(get_quantile(histogram, fraction) * 1000, 3)
            for name, fraction in quantiles.items()
        },
        "frames_without_latency": len(latencies_s) - histogram.total(),
        "generator_lateness_ms_p999": lateness_us / 1000,
        "slowest_frames": [describe_frame(history, row) for row in rows],
    }


def measure_links(history: History) -> dict[str, Any]:
    """Covers the emulated ingress links. A frame's wire time counts its payload only."""
    links = [link for manifest in history.manifests for link in manifest.links]
    dropped_count = sum(link.dropped_packet_count for link in links)
    offered_count = dropped_count + sum(link.sent_packet_count for link in links)
    figures: dict[str, Any] = {"link_drop_fraction": dropped_count / max(1, offered_count)}
    wire_time_ratios: Counter[float] = Counter()
    other_latencies_ms: Counter[float] = Counter()
    for row, deliveries in enumerate(history.deliveries if links else []):
        interval = (history.due_times_s[row], history.get_decision_time_s(row))
        if not deliveries or history.timeline.scheduler_faults.overlaps(*interval):
            continue
        link_mbit_s = history.scenario.receivers[deliveries[0].receiver_index].link_mbit_s
        if link_mbit_s is None:
            other_latencies_ms[round(history.latencies_s[row] * 1000, 3)] += 1
        elif deliveries[0].frame_bytes > 0:
            wire_time_s = deliveries[0].frame_bytes * 8 / (link_mbit_s * 1e6)
            wire_time_ratios[round(history.latencies_s[row] / wire_time_s, 3)] += 1
    if links:
        figures["limited_links"] = {
            "latency_over_wire_time_p50": get_quantile(wire_time_ratios, 0.5),
            "latency_over_wire_time_p99": get_quantile(wire_time_ratios, 0.99),
            "other_receivers_latency_ms_p99": get_quantile(other_latencies_ms, 0.99),
        }
    return figures


def measure_resources(history: History) -> dict[str, Any]:
    """CPU figures are means over the load, summed over the hosts."""
    machine_cores = segments_per_s = 0.0
    cores_by_role: dict[str, float] = dict.fromkeys(_ROLES_BY_CPU_KEY, 0.0)
    scheduler_cores = [0.0]
    max_private_bytes: Counter[str] = Counter()
    for manifest in history.manifests:
        if len(manifest.samples) < 2:
            continue
        first, last = manifest.samples[0], manifest.samples[-1]
        elapsed_s = last.time_s - first.time_s
        machine_cores += (last.machine_cpu_s - first.machine_cpu_s) / elapsed_s
        segments_per_s += (last.tcp_segment_count - first.tcp_segment_count) / elapsed_s
        for key, roles in _ROLES_BY_CPU_KEY.items():
            cpu_s = sum(last.cpu_s.get(role, 0) - first.cpu_s.get(role, 0) for role in roles)
            cores_by_role[key] += cpu_s / elapsed_s
        scheduler_cores += [
            (cpu_s - first.scheduler_cpu_s.get(name, 0)) / elapsed_s
            for name, cpu_s in last.scheduler_cpu_s.items()
        ]
        for sample in manifest.samples:
            max_private_bytes |= Counter(sample.max_private_bytes)
    duration_s = history.scenario.duration_s
    # Concurrent runs have equally many frames, so this covers all of them.
    pieces_per_s = len(history.index) * len(history.scenario.senders) / duration_s
    payload_bytes = sum(entries[0].frame_bytes for entries in history.deliveries if entries)
    return {
        "startup_s": round(max(manifest.startup_s for manifest in history.manifests), 3),
        "payload_gb_per_s": round(payload_bytes / duration_s / 1e9, 6),
        "cpu_us_per_piece": round(machine_cores / pieces_per_s * 1e6, 2),
        "tcp_segments_per_piece": round(segments_per_s / pieces_per_s, 2),
        "cpu_cores": {key: round(cores, 3) for key, cores in cores_by_role.items()},
        "busiest_scheduler_cores": round(max(scheduler_cores), 3),
        "max_private_bytes": dict(max_private_bytes),
    }
