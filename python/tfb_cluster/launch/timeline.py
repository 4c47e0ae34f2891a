"""The clock of a run on one host, and the manifest in which it records what happens."""

import asyncio
import time
from dataclasses import dataclass

from tfb_cluster.manifest import Manifest
from tfb_cluster.progress import Progress

_FINAL_SLEEP_S = 0.05


@dataclass
class Timeline:
    manifest: Manifest
    progress: Progress

    def set_time_zero(self, delay_s: float) -> None:
        """Puts time 0 `delay_s` from now. A restarted host passes a negative value."""
        self.manifest.start_monotonic_ns = time.monotonic_ns() + round(delay_s * 1e9)
        self.manifest.start_unix_ns = time.time_ns() + round(delay_s * 1e9)

    def record_clock_step(self) -> None:
        """A delay of this process between the readings does not count as a step."""
        earliest_s, unix_ns, latest_s = self.get_time(), time.time_ns(), self.get_time()
        time_s = (unix_ns - self.manifest.start_unix_ns) / 1e9
        steps_s = (self.manifest.max_clock_step_s, time_s - latest_s, earliest_s - time_s)
        if self.manifest.start_monotonic_ns != 0:
            self.manifest.max_clock_step_s = max(steps_s)

    def convert_time(self, monotonic_ns: int) -> float:
        return (monotonic_ns - self.manifest.start_monotonic_ns) / 1e9

    def get_time(self) -> float:
        return self.convert_time(time.monotonic_ns())

    async def sleep_until(self, time_s: float) -> None:
        # The kernel may extend a sleep by 0.1% of its length, so the last one is short.
        while (remaining_s := time_s - self.get_time()) > 0:
            await asyncio.sleep(remaining_s * (0.9 if remaining_s > _FINAL_SLEEP_S else 1))

    def report_event(self, description: str) -> None:
        self.progress.print_message(f"{self.get_time():7.2f} s  {description}")

    def report_error(self, description: str) -> None:
        """Records a failure that fails the run."""
        self.manifest.errors.append(description)
        self.progress.print_message(f"error: {description}")
