"""The benchmarks. Each is a list of trials, which every system runs in turn."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Protocol

from tfb_bench.workload import BACKLOG_LIMIT_MS, Measurement, PacedLinks, Workload

Figures = dict[str, float]
Measure = Callable[[Workload], Measurement]

REAL_PIECE_BYTES = 9_000_000
REAL_RATE_HZ = 357
ORBIT_RATE_HZ = 11_245  # One LHC orbit per frame.
SWEEP_PIECE_BYTES = (256, 4096, 16384, 65536, 262144, 1048576, REAL_PIECE_BYTES)
RATE_STEP = 2 ** (1 / 12)  # A highest rate is found to within this factor, 6%.


class Trial(Protocol):
    def get_title(self) -> str: ...

    def run(self, measure: Measure, previous: Figures | None) -> Figures:
        """`previous` is the same system's last result, if any."""


@dataclass(frozen=True)
class FixedLoad:
    workload: Workload

    def get_title(self) -> str:
        return str(self.workload)

    def run(self, measure: Measure, previous: Figures | None) -> Figures:
        measurement = measure(self.workload)
        return {"loss_free": float(measurement.is_loss_free), **measurement.figures}


@dataclass(frozen=True)
class RateSearch:
    """Finds the highest of `rates_hz` that is held, or 0."""

    workload: Workload
    rates_hz: Sequence[int]
    max_p99_ms: float = BACKLOG_LIMIT_MS

    def get_title(self) -> str:
        return f"{str(self.workload).rpartition(',')[0]}, up to {self.rates_hz[-1]} Hz"

    def run(self, measure: Measure, previous: Figures | None) -> Figures:
        held_index, failed_index = -1, len(self.rates_hz)
        # A repetition first tries the last result and its neighbour, which usually suffices.
        guesses = []
        if previous is not None:
            index = sum(rate_hz <= previous["rate_hz"] for rate_hz in self.rates_hz) - 1
            guesses = [index, index + 1, index - 1, index + 2]
        while failed_index - held_index > 1:
            candidates = (*guesses, (held_index + failed_index) // 2)
            index = next(guess for guess in candidates if held_index < guess < failed_index)
            measurement = measure(replace(self.workload, rate_hz=self.rates_hz[index]))
            if measurement.is_rate_held(self.max_p99_ms):
                held_index = index
            else:
                failed_index = index
        rate_hz = self.rates_hz[held_index] if held_index >= 0 else 0
        frame_bytes = self.workload.sender_count * self.workload.piece_bytes
        return {"rate_hz": rate_hz, "gb_per_s": rate_hz * frame_bytes / 1e9}


def _list_rates(min_hz: float, max_hz: float) -> list[int]:
    step_count = round(math.log(max_hz / min_hz, RATE_STEP))
    return [round(min_hz * RATE_STEP**step) for step in range(step_count + 1)]


def define_benchmarks(
    sender_count: int, receiver_count: int, min_rate_hz: int, max_rate_hz: int
) -> dict[str, list[Trial]]:
    """The counts apply to `paced`, `nominal` and `rate`, and the rate limits to `rate`."""
    nominal = Workload(sender_count, receiver_count, 4096, REAL_RATE_HZ)
    real_sender = Workload(1, 64, REAL_PIECE_BYTES, REAL_RATE_HZ * 3 // 2, utilisation=0.67)
    real_farm = Workload(16, 40, REAL_PIECE_BYTES, 100)
    real_receiver = Workload(240, 1, REAL_PIECE_BYTES, 1, utilisation=0.8, slot_count=3)
    unpaced_sender = Workload(1, 128, REAL_PIECE_BYTES, REAL_RATE_HZ, utilisation=0.28)
    # One sender's share of a 100 Gb/s link and of its 4 MiB queue, which gives chunks of 68 KB.
    real_share = PacedLinks(100_000, 417, 264)
    # 100 Gb/s with headers, in chunks of the same size.
    full_sender = replace(
        unpaced_sender, rate_hz=1300, utilisation=0.5, paced_links=PacedLinks(200_000, 1667, 264)
    )
    fast = Workload(256, 256, 256, ORBIT_RATE_HZ, utilisation=0.82, slot_count=64)
    fast_rates_hz = _list_rates(ORBIT_RATE_HZ / 8, ORBIT_RATE_HZ * 4)
    return {
        "paced": [FixedLoad(replace(nominal, link_mbit_s=45))],
        "nominal": [FixedLoad(nominal)],
        "rate": [RateSearch(nominal, _list_rates(min_rate_hz, max_rate_hz))],
        "fast": [FixedLoad(fast)],
        # A static builder batches through its backlog, so only the 2 s deadline limits the latency.
        "fast-rate": [RateSearch(fast, fast_rates_hz, max_p99_ms=math.inf)],
        "real-sender": [
            RateSearch(real_sender, _list_rates(real_sender.rate_hz / 4, real_sender.rate_hz * 8))
        ],
        "real-paced": [
            FixedLoad(unpaced_sender),
            FixedLoad(replace(unpaced_sender, paced_links=real_share)),
        ],
        "real-paced-sender": [FixedLoad(full_sender)],
        "real-paced-receiver": [
            FixedLoad(replace(real_receiver, paced_links=PacedLinks(100_000, mbit_s, 8192)))
            for mbit_s in (200_000, 300_000)
        ],
        "real-farm": [FixedLoad(real_farm), FixedLoad(replace(real_farm, supplies_checksum=True))],
        "real-farm-rate": [RateSearch(real_farm, _list_rates(50, 400))],
        "real-receiver": [FixedLoad(real_receiver)],
        "sweep": [FixedLoad(Workload(4, 16, size, 40)) for size in SWEEP_PIECE_BYTES],
    }
