"""The seeded faults. Every host derives the same ones."""

import random
from dataclasses import dataclass

from .plan import Plan

PARTITIONS = ("isolate", "block_output", "block_input")
PACKET_FAULTS = (*PARTITIONS, "cut_paths", "lose_packets")
RESTARTS = ("kill", "terminate", "wipe", "rollback", "crash_loop")
SCHEDULER_FAULTS = ("pause", *RESTARTS, *PARTITIONS, "cut_paths")
RECEIVER_FAULTS = (*SCHEDULER_FAULTS, "kill_clients", "duplicate", "brief_drain", "retire")
SENDER_FAULTS = ("kill", "terminate", "crash_loop", "pause", *PARTITIONS)
LOSSY_FAULTS = (
    *(("majority", kind) for kind in ("kill", "pause", "isolate", "rollback")),
    *(("replicas", kind) for kind in ("kill", "crash_loop")),
    *(("sender", kind) for kind in ("kill", "pause", "isolate", "wipe", "rollback")),
    ("sender", "kill_clients"),
    ("farm", "pause_clients"),
)


@dataclass(frozen=True)
class Fault:
    start_s: float
    duration_s: float
    kind: str
    role: str
    indices: tuple[int, ...]  # For schedulers: offsets from the leader's index.
    # A fault of the same nodes. Its start_s counts from the end of this one.
    successor: "Fault | None" = None
    copy_age_s: float = 0.9  # Of an old disk.


class FaultGenerator:
    """Deals fault kinds from shuffled lists, so that a long plan has every kind."""

    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        self.generator = random.Random(plan.seed)
        self.max_duration_s = plan.episode_period_s / 2
        self.remaining: dict[tuple, list] = {}
        # Faults hit only a third of the receivers, so that the balance of the others is checked.
        self.receivers = list(range(0, plan.receiver_count, 3))
        self.retirement_count = plan.receiver_count // 40

    def draw_next(self, options: tuple):
        while True:
            if not self.remaining.get(options):
                self.remaining[options] = self.generator.sample(options, len(options))
            option = self.remaining[options].pop()
            kind = option if isinstance(option, str) else option[1]
            if self.plan.host_count == 1 or kind not in PACKET_FAULTS:
                return option

    def draw_receiver_faults(self, start_s: float) -> list[Fault]:
        group_size = max(1, self.plan.receiver_count // 50)
        targets = self.generator.sample(self.receivers, 2 * group_size)
        faults = []
        for indices in (targets[:group_size], targets[group_size:]):
            kind = self.draw_next(RECEIVER_FAULTS)
            if kind == "retire":
                if self.retirement_count == 0:
                    continue
                self.retirement_count -= 1
                del indices[1:]
                self.receivers.remove(indices[0])
            offset_s = self.generator.uniform(0, 0.1)
            duration_s = self.generator.uniform(0.05, self.max_duration_s)
            faults.append(Fault(start_s + offset_s, duration_s, kind, "receiver", tuple(indices)))
        return faults

    def draw_episode(self, start_s: float, is_lossy: bool) -> list[Fault]:
        """Returns faults of all three roles that overlap in time."""
        uniform, plan = self.generator.uniform, self.plan
        minority = self.generator.sample(range(1, plan.scheduler_count), plan.scheduler_count // 2)
        leader_first = (0, *minority)
        replicas = leader_first[:-1] if uniform(0, 1) < 0.7 else leader_first[1:]
        sender = (self.generator.randrange(plan.sender_count),)
        scheduler_fault = (
            uniform(0.05, self.max_duration_s),
            self.draw_next(SCHEDULER_FAULTS),
            replicas,
        )
        sender_fault = (uniform(0.02, 0.6), self.draw_next(SENDER_FAULTS), sender)
        faults = self.draw_receiver_faults(start_s)
        target, kind = self.draw_next(LOSSY_FAULTS) if is_lossy else ("", "")
        if target == "sender":
            sender_fault = (uniform(0.5, 1.4 * self.max_duration_s), kind, sender)
        elif target == "farm":
            if plan.fill_s < plan.episode_period_s:
                farm = tuple(range(plan.receiver_count))
                faults = [Fault(start_s - 1, plan.fill_s + 0.5, kind, "receiver", farm)]
        elif target:
            replicas = leader_first if target == "majority" else tuple(range(plan.scheduler_count))
            scheduler_fault = (uniform(0.5, 1.4 * self.max_duration_s), kind, replicas)
        for role, (duration_s, kind, indices) in (
            ("scheduler", scheduler_fault),
            ("sender", sender_fault),
        ):
            faults.append(Fault(start_s + uniform(0, 0.15), duration_s, kind, role, indices))
        return faults

    def draw_faults(self) -> list[Fault]:
        end_s = int(self.plan.get_time_s(self.plan.tick_count) - self.max_duration_s)
        return [
            fault
            for index, start_s in enumerate(range(2, end_s, self.plan.episode_period_s))
            for fault in self.draw_episode(start_s, self.plan.is_lossy and index % 2 == 1)
        ]
