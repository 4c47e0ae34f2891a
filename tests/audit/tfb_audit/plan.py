"""The shape and the runs. Every host has the same plan."""

from dataclasses import dataclass

SLOT_COUNT = 6
UTILISATION = 0.85
RUN_GAP_S = 3.0
SETTLING_S = 9  # After the load: the last faults end, and the workers release every frame.
POISON_FRAME_ID = 77  # Every worker that acquires this frame crashes.
MAX_DELIVERY_COUNT = 3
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
    host_count: int = 1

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

    def get_capacity_class(self, receiver_index: int) -> int:
        return receiver_index * len(CAPACITY_FACTORS) // self.receiver_count

    def get_capacity_hz(self, receiver_index: int) -> float:
        mean_hz = 1e6 / self.period_us / self.receiver_count / UTILISATION
        return mean_hz * CAPACITY_FACTORS[self.get_capacity_class(receiver_index)]


def format_name(role: str, index: int) -> str:
    return f"{role}-{index:04}"
