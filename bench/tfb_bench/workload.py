"""One load point, and what a system achieves on it."""

from dataclasses import dataclass

LINK_QUEUE_KIB = 192
UTILISATION = 0.893  # The observatory's: 357 frames/s on 1,400 receivers at 3.5 s.
# A short run can hide a growing backlog inside the 2 s deadline, so a rate counts as held only if
# the 99th percentile of the latency stays below this.
BACKLOG_LIMIT_MS = 500


@dataclass(frozen=True)
class Workload:
    sender_count: int
    receiver_count: int
    piece_bytes: int
    rate_hz: int
    utilisation: float = UTILISATION
    link_mbit_s: float = 0  # Of every sender and receiver; 0 means unlimited.

    def __str__(self) -> str:
        shape = f"{self.sender_count} x {self.receiver_count}"
        links = f"{self.link_mbit_s:g} Mbit/s links, " if self.link_mbit_s else ""
        return f"{shape}, {links}{self.piece_bytes} B, {self.rate_hz} Hz"

    def format_scenario(self, duration_s: int, seed: int) -> str:
        link = f"link_mbit_s = {self.link_mbit_s}\n" if self.link_mbit_s else ""
        queue = f"link_queue_kib = {LINK_QUEUE_KIB}\n" if self.link_mbit_s else ""
        return f"""\
seed = {seed}
duration_s = {duration_s}
frame_period_ms = {1000 / self.rate_hz:.6f}

[[sender_group]]
count = {self.sender_count}
piece_bytes = {self.piece_bytes}
{link}
[[receiver_group]]
count = {self.receiver_count}
processing_time_s = {self.utilisation * self.receiver_count / self.rate_hz:.6f}
{link}{queue}"""


@dataclass(frozen=True)
class Measurement:
    is_loss_free: bool  # Every frame was built within the deadline, and every check passed.
    figures: dict[str, float]  # Latency quantiles in ms, and resource use.

    def is_rate_held(self) -> bool:
        return self.is_loss_free and self.figures["p99_ms"] <= BACKLOG_LIMIT_MS
