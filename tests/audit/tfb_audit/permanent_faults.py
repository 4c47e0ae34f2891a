"""Faults of --is-permanent: receivers die for good and workers hang, and later a sender reboots."""

import math

from .faults import Fault, FaultGenerator

REBOOT_DELAY_S = 11  # Every saved frame of a failed receiver must have a backup by then.


class PermanentFaultGenerator(FaultGenerator):
    def draw_faults(self) -> list[Fault]:
        """Returns these among the usual faults."""
        plan, uniform = self.plan, self.generator.uniform
        hung, *dead = self.generator.sample(self.receivers, 2 + plan.receiver_count // 40)
        self.receivers = [index for index in self.receivers if index not in (hung, *dead)]
        start_s = uniform(1, max(1, plan.get_time_s(plan.tick_count) / 2 - REBOOT_DELAY_S))
        sender = (self.generator.randrange(plan.sender_count),)
        return [
            Fault(start_s, math.inf, "wipe", "receiver", tuple(dead)),
            Fault(start_s + uniform(0, 1), math.inf, "pause_clients", "receiver", (hung,)),
            Fault(start_s + REBOOT_DELAY_S, uniform(0.05, 1), "wipe", "sender", sender),
            *super().draw_faults(),
        ]
