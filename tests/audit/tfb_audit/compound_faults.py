"""Faults of --is-compound: consecutive outages, and second faults during a recovery."""

from dataclasses import replace

from .faults import PARTITIONS, SCHEDULER_FAULTS, SENDER_FAULTS, Fault, FaultGenerator

DEGRADATIONS = ("stutter", "lose_packets")
FIRST_RECEIVER_FAULTS = (
    *("kill", "wipe", "rollback", "duplicate", "kill_clients", "pause", "isolate"),
    *DEGRADATIONS,
)
SECOND_RECEIVER_FAULTS = ("kill", "wipe", "pause", "kill_clients", "isolate", "crash_loop")
SECOND_REPLICA_FAULTS = ("kill", "wipe", "pause", "isolate")
LOSSY_EPISODES = ("handover", "swap_disk", "interrupted_recovery", "long_outages")


class CompoundFaultGenerator(FaultGenerator):
    def draw_successor(self, kinds: tuple[str, ...], fault: Fault) -> Fault:
        """Adds a fault that begins while the same nodes recover from the first."""
        delay_s, duration_s = self.generator.uniform(0, 0.12), self.generator.uniform(0.05, 0.5)
        successor = Fault(delay_s, duration_s, self.draw_next(kinds), fault.role, fault.indices)
        return replace(fault, successor=successor)

    def draw_receiver_groups(self, start_s: float, kinds: list[str]) -> list[Fault]:
        group_size = max(1, self.plan.receiver_count // 100)
        targets = self.generator.sample(self.receivers, len(kinds) * group_size)
        return [
            Fault(
                start_s + self.generator.uniform(0, 1),  # Also while a sender's backlog drains.
                self.generator.uniform(0.05, 0.6 * self.max_duration_s),
                kind,
                "receiver",
                tuple(targets[index :: len(kinds)]),
            )
            for index, kind in enumerate(kinds)
        ]

    def draw_sender_outages(self, start_s: float, durations_s: list[float]) -> list[Fault]:
        """Each outage, of another sender, begins within 0.1 s of the end of the previous one."""
        senders = self.generator.sample(range(self.plan.sender_count), len(durations_s))
        faults = []
        for sender, duration_s in zip(senders, durations_s, strict=True):
            kind = self.draw_next(tuple(kind for kind in SENDER_FAULTS if kind != "crash_loop"))
            faults.append(Fault(start_s, duration_s, kind, "sender", (sender,)))
            start_s += duration_s + self.generator.uniform(-0.1, 0.1)
        return faults

    def draw_minority_fault(self, start_s: float) -> Fault:
        offset = self.generator.choice((0, 0, *range(1, self.plan.scheduler_count)))
        kind = self.draw_next((*SCHEDULER_FAULTS, *DEGRADATIONS))
        duration_s = self.generator.uniform(0.05, 0.5 * self.max_duration_s)
        fault = Fault(
            start_s + self.generator.uniform(0, 1), duration_s, kind, "scheduler", (offset,)
        )
        return self.draw_successor(SECOND_REPLICA_FAULTS, fault)

    def draw_episode(self, start_s: float, is_lossy: bool) -> list[Fault]:
        if is_lossy:
            return getattr(self, f"draw_{self.draw_next(LOSSY_EPISODES)}")(start_s)
        uniform = self.generator.uniform
        kinds = [self.draw_next(FIRST_RECEIVER_FAULTS) for _ in range(3)]
        faults = [
            self.draw_successor(SECOND_RECEIVER_FAULTS, fault)
            for fault in self.draw_receiver_groups(start_s, kinds)
        ]
        # No piece waits for its own sender longer than 0.7 s, so no drop is forced.
        durations_s = [uniform(0.2, 0.7) for _ in range(2)]
        faults += self.draw_sender_outages(start_s, durations_s)
        return [*faults, self.draw_minority_fault(start_s)]

    def draw_handover(self, start_s: float) -> list[Fault]:
        """A sender loses its pieces, so superseded receivers hold the last copies."""
        sender = (self.generator.randrange(self.plan.sender_count),)
        faults = self.draw_receiver_groups(start_s, ["duplicate", "duplicate"])
        faults[0] = self.draw_successor(("kill", "pause", "isolate"), faults[0])
        wipe = Fault(start_s, self.generator.uniform(0.05, 0.5), "wipe", "sender", sender)
        return [*faults, wipe, self.draw_minority_fault(start_s)]

    def draw_swap_disk(self, start_s: float) -> list[Fault]:
        """All replicas run on old disks for a while, and then get their current disks back."""
        replicas = tuple(range(self.plan.scheduler_count))
        duration_s = self.generator.uniform(0.8, self.max_duration_s)
        return [Fault(start_s, duration_s, "swap_disk", "scheduler", replicas)]

    def draw_interrupted_recovery(self, start_s: float) -> list[Fault]:
        """All replicas restart while some receivers cannot answer the survey, and fail again."""
        replicas = tuple(range(self.plan.scheduler_count))
        fault = Fault(start_s, self.generator.uniform(0.2, 1), "kill", "scheduler", replicas)
        faults = self.draw_receiver_groups(start_s, [self.draw_next(("pause", "kill", "isolate"))])
        return [*faults, self.draw_successor(("kill", "pause", *PARTITIONS), fault)]

    def draw_long_outages(self, start_s: float) -> list[Fault]:
        """The second outage begins after the incomplete frames of the first have attempts."""
        durations_s = [self.generator.uniform(1.0, 1.6), self.generator.uniform(0.3, 1.0)]
        kinds = [self.draw_next(("kill", "pause", "isolate"))]
        return [
            *self.draw_sender_outages(start_s - 0.5, durations_s),
            *self.draw_receiver_groups(start_s, kinds),
            self.draw_minority_fault(start_s),
        ]
