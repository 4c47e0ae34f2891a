"""What an HTML report shows, whichever evidence it comes from."""

import math
from collections import Counter
from dataclasses import dataclass, field

BIN_S = 0.05  # Samples are reduced as they arrive, so the plots do not grow with the frame rate.


def get_bin(time_s: float) -> int:
    return max(0, math.floor(time_s / BIN_S))


@dataclass(frozen=True)
class Marker:
    """A fault or another event on the time axis."""

    start_s: float
    end_s: float
    label: str


@dataclass
class LatencyBin:
    count: int = 0
    sum_ms: float = 0.0
    max_ms: float = 0.0

    def add_latencies(self, count: int, sum_ms: float, max_ms: float) -> None:
        self.count += count
        self.sum_ms += sum_ms
        self.max_ms = max(self.max_ms, max_ms)


@dataclass(frozen=True)
class Table:
    title: str
    columns: list[str]
    rows: list[list[object]]


@dataclass
class Content:
    title: str
    duration_s: float = 0.0
    is_passed: bool | None = None  # None if nothing was checked.
    warnings: list[str] = field(default_factory=list)  # With any, a pass is not shown in green.
    figures: dict[str, str] = field(default_factory=dict)
    markers: list[Marker] = field(default_factory=list)
    latency_caption: str = ""
    latency_by_bin: dict[int, LatencyBin] = field(default_factory=dict)
    drop_count_by_bin: Counter[int] = field(default_factory=Counter)
    slot_count: int = 0  # 0 if it is unknown.
    # It replaces slot_count from each of these bins on.
    slot_count_by_bin: dict[int, int] = field(default_factory=dict)
    occupancy_caption: str = ""
    slot_change_by_bin: Counter[int] = field(default_factory=Counter)
    balance_caption: str = ""
    # In display order. A deviation is a signed fraction of the share, or None if it is unknown.
    deviation_by_receiver: dict[str, float | None] = field(default_factory=dict)
    tables: list[Table] = field(default_factory=list)
    parts: list["Content"] = field(default_factory=list)  # They replace the plots and tables.

    def add_latency(self, time_s: float, latency_ms: float) -> None:
        self.latency_by_bin.setdefault(get_bin(time_s), LatencyBin()).add_latencies(
            1, latency_ms, latency_ms
        )
