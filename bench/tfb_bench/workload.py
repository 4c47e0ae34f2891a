"""One load point, and what a system achieves on it."""

from dataclasses import dataclass

LINK_QUEUE_KIB = 192
UTILISATION = 0.893  # The observatory's: 357 frames/s on 1,400 receivers at 3.5 s.
# A short run can hide a growing backlog inside the 2 s deadline, so a rate counts as held only if
# the 99th percentile of the latency stays below this.
BACKLOG_LIMIT_MS = 500
PAYLOAD_FRACTION = 1448 / 1538  # Of a full Ethernet packet.


@dataclass(frozen=True)
class PacedLinks:
    sender_mbit_s: float
    receiver_mbit_s: float
    queue_kib: int


@dataclass(frozen=True)
class Workload:
    sender_count: int
    receiver_count: int
    piece_bytes: int
    rate_hz: int
    utilisation: float = UTILISATION
    link_mbit_s: float = 0  # Of every sender and receiver; 0 means unlimited.
    slot_count: int | None = None  # Of every receiver; None means the scenario's default.
    # Makes tfb pace for links that are not emulated. The static baselines do not pace.
    paced_links: PacedLinks | None = None
    supplies_checksum: bool = False  # The readouts compute the pieces' checksums.

    def convert_to_us_per_piece(self, core_count: float) -> float:
        return core_count * 1e6 / (self.sender_count * self.rate_hz)

    def get_wire_time_ms(self) -> float:
        """Returns the time of a frame and its packet headers on a paced link, or 0 without one."""
        if self.paced_links is None:
            return 0
        wire_bits = self.sender_count * self.piece_bytes * 8 / PAYLOAD_FRACTION
        return wire_bits / self.paced_links.receiver_mbit_s / 1e3

    def __str__(self) -> str:
        shape = f"{self.sender_count} x {self.receiver_count}"
        links = f"{self.link_mbit_s:g} Mbit/s links, " if self.link_mbit_s else ""
        if self.paced_links:
            links += f"paced for {self.paced_links.receiver_mbit_s:g} Mbit/s, "
        checksum = "readout's checksum, " if self.supplies_checksum else ""
        return f"{shape}, {links}{checksum}{self.piece_bytes} B, {self.rate_hz} Hz"

    def format_scenario(self, duration_s: int, seed: int) -> str:
        link = f"link_mbit_s = {self.link_mbit_s}\n" if self.link_mbit_s else ""
        queue = f"link_queue_kib = {LINK_QUEUE_KIB}\n" if self.link_mbit_s else ""
        sender_keys, receiver_keys = link, link + queue
        if links := self.paced_links:
            sender_keys += f"declared_link_mbit_s = {links.sender_mbit_s}\n"
            receiver_keys += f"declared_link_mbit_s = {links.receiver_mbit_s}\n"
            receiver_keys += f"link_queue_kib = {links.queue_kib}\n"
        if self.supplies_checksum:
            sender_keys += "supplies_checksum = true\n"
        slots = f"slot_count = {self.slot_count}\n" if self.slot_count else ""
        return f"""\
seed = {seed}
duration_s = {duration_s}
frame_period_ms = {1000 / self.rate_hz:.6f}

[[sender_group]]
count = {self.sender_count}
piece_bytes = {self.piece_bytes}
{sender_keys}
[[receiver_group]]
count = {self.receiver_count}
processing_time_s = {self.utilisation * self.receiver_count / self.rate_hz:.6f}
{slots}{receiver_keys}"""


@dataclass(frozen=True)
class Measurement:
    is_loss_free: bool  # Every frame was built within the deadline, and every check passed.
    figures: dict[str, float]  # Latency quantiles in ms, and resource use.

    def is_rate_held(self, max_p99_ms: float) -> bool:
        return self.is_loss_free and self.figures["p99_ms"] <= max_p99_ms
