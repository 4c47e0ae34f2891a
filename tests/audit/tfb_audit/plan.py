"""The shape and the runs. Every host has the same plan."""

from dataclasses import dataclass

from tfb_cluster.errors import InputError

SLOT_COUNT = 6
UTILISATION = 0.85
RUN_GAP_S = 3.0
POISON_FRAME_ID = 77  # Every worker that acquires this frame crashes.
MAX_DELIVERY_COUNT = 3  # On each receiver.
FAILURE_RECEIVER_COUNT = 2  # A frame fails after it has crashed the workers of this many receivers.
MIN_OVERLOAD_PIECE_SCALE = 16  # Below it, the protocol's own bytes exceed P9's margin.
CAPACITY_FACTORS = (0.75, 1.0, 1.25)


@dataclass(frozen=True)
class Plan:
    seed: int = 1
    scheduler_count: int = 3
    sender_count: int = 24
    receiver_count: int = 140
    period_us: int = 2800
    piece_scale: int = 1
    run_count: int = 1
    run_duration_s: int = 70
    episode_period_s: int = 4
    is_lossy: bool = False
    is_compound: bool = False
    is_restoring: bool = False
    is_permanent: bool = False
    is_on_disk: bool = False
    # In the following fields, 0 means none or unlimited.
    ring_duration_s: int = 0
    sender_link_mbit_s: float = 0
    receiver_link_mbit_s: float = 0
    link_queue_kib: int = 0
    sender_packet_rate: int = 0
    scheduler_packet_rate: int = 0
    stall_start_s: int = 0
    overload_mbit_s: float = 0
    overload_start_s: int = 10
    overload_duration_s: int = 20
    overload_sender_count: int = 1
    host_count: int = 1

    def __post_init__(self) -> None:
        if not self.overload_mbit_s:
            return
        if self.piece_scale < MIN_OVERLOAD_PIECE_SCALE:
            raise InputError(f"an overload needs --piece-scale {MIN_OVERLOAD_PIECE_SCALE} or more")
        if not 0 <= self.overload_start_s < self.overload_end_s <= self.run_duration_s:
            raise InputError(
                f"the overload is from {self.overload_start_s} to {self.overload_end_s} s: "
                f"expected an interval within --run-duration-s {self.run_duration_s}"
            )

    @property
    def overload_end_s(self) -> int:
        return self.overload_start_s + self.overload_duration_s

    @property
    def fill_s(self) -> float:
        """The time in which the frames fill an empty farm."""
        return self.get_time_s(SLOT_COUNT * self.receiver_count)

    @property
    def run_frame_count(self) -> int:
        return self.run_duration_s * 10**6 // self.period_us

    @property
    def run_tick_count(self) -> int:
        return self.run_frame_count + int(RUN_GAP_S * 10**6 / self.period_us)

    @property
    def tick_count(self) -> int:
        return (self.run_count - 1) * self.run_tick_count + self.run_frame_count

    @property
    def slot_bytes(self) -> int:
        return (self.sender_count * 1536 + 49152) * self.piece_scale

    @property
    def poison_period(self) -> int:
        """The distance between the ids of the frames that crash every worker."""
        return 10**6 // self.period_us if self.is_compound else self.run_frame_count

    def is_poison(self, frame_id: int) -> bool:
        return frame_id % self.poison_period == POISON_FRAME_ID % self.poison_period

    def get_tick(self, run_id: int, frame_id: int) -> int | None:
        """Returns None for an id that the workload has no tick for."""
        if 1 <= run_id <= self.run_count and frame_id < self.run_frame_count:
            return (run_id - 1) * self.run_tick_count + frame_id
        return None

    def get_time_s(self, tick: int) -> float:
        return tick * self.period_us / 1e6

    def get_node_count(self, role: str) -> int:
        return int(getattr(self, f"{role}_count"))

    def get_mean_piece_bytes(self, sender_index: int) -> int:
        """Follows choose_size in readout_main.cpp."""
        small_bytes = 210 * (4 if sender_index % 8 == 0 else 1)
        mean_bytes = small_bytes + (20_000 - small_bytes) / self.sender_count
        return round(mean_bytes * self.piece_scale * 15 / 16 * 100 / 101)

    def get_capacity_class(self, receiver_index: int) -> int:
        return receiver_index * len(CAPACITY_FACTORS) // self.receiver_count

    def get_capacity_hz(self, receiver_index: int) -> float:
        mean_hz = 1e6 / self.period_us / self.receiver_count / UTILISATION
        return mean_hz * CAPACITY_FACTORS[self.get_capacity_class(receiver_index)]


def get_worker_count(receiver_index: int) -> int:
    return 3 if receiver_index % 10 == 0 else 1


def format_name(role: str, index: int) -> str:
    return f"{role}-{index}"
