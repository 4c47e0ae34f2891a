"""Faults of --is-restoring: nodes restart on copies that were taken while they ran."""

from .faults import Fault, FaultGenerator

COPY_AGE_S = 0.15  # Most pieces and frames of so recent a copy are still needed.
SURVEY_FAULTS = ("pause", "kill", "isolate", "cut_paths")


class RestoreFaultGenerator(FaultGenerator):
    def draw_restore(self, start_s: float, role: str, indices: list[int]) -> Fault:
        duration_s = self.generator.uniform(0.01, 0.1)
        return Fault(start_s, duration_s, "rollback", role, tuple(indices), None, COPY_AGE_S)

    def draw_episode(self, start_s: float, is_lossy: bool) -> list[Fault]:
        """With is_lossy, the senders' restored pieces replace the frames of wiped receivers."""
        sample, plan = self.generator.sample, self.plan
        receivers = sample(self.receivers, len(self.receivers) // 2)
        if not is_lossy:
            offset = self.generator.randrange(plan.scheduler_count)
            return [
                self.draw_restore(start_s, "receiver", receivers),
                Fault(start_s, 0.05, "rollback", "scheduler", (offset,)),
            ]
        if self.draw_next(("senders", "majority")) == "senders":
            senders = sample(range(plan.sender_count), min(plan.sender_count, 8))
            return [
                *(self.draw_restore(start_s, "sender", [sender]) for sender in senders),
                Fault(start_s, 0.05, "wipe", "receiver", tuple(receivers)),
            ]
        duration_s = self.generator.uniform(0.3, 0.5 * self.max_duration_s + 0.3)
        replicas = tuple(range(plan.scheduler_count // 2 + 1))
        kind = self.draw_next(SURVEY_FAULTS)
        return [
            Fault(start_s, duration_s, "rollback", "scheduler", replicas),
            Fault(start_s - 0.02, duration_s + 0.6, kind, "receiver", tuple(receivers)),
        ]
