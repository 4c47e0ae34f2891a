"""Converts the ledger's wall-clock times to the clients' monotonic clock, across clock steps."""

import threading
import time

SAMPLE_PERIOD_S = 0.05
MIN_STEP_S = 0.0005  # Below the resolution of the recorded times.


class ClockMonitor:
    """Records the wall clock's offset from the monotonic clock."""

    def __init__(self) -> None:
        # Each has an offset, and the monotonic interval in which the wall clock may have had it.
        self.periods: list[dict[str, float]] = []

    def start_sampling(self) -> None:
        threading.Thread(target=self._sample_offsets, daemon=True).start()

    def _sample_offsets(self) -> None:
        previous_s = 0.0
        while True:
            before_s, unix_s, now_s = time.monotonic(), time.time(), time.monotonic()
            if now_s - before_s > MIN_STEP_S / 2:  # This thread was preempted.
                continue
            offset_s = unix_s - now_s
            if self.periods:
                self.periods[-1]["end_s"] = now_s
            if not self.periods or abs(offset_s - self.periods[-1]["offset_s"]) > MIN_STEP_S:
                self.periods.append({"offset_s": offset_s, "start_s": previous_s, "end_s": now_s})
            previous_s = now_s
            time.sleep(SAMPLE_PERIOD_S)


def convert_unix_time(periods: list[dict[str, float]], unix_s: float) -> float:
    """Returns the earliest monotonic time at which the wall clock can have read `unix_s`."""
    candidates = []
    for period in periods:
        time_s = unix_s - period["offset_s"]
        candidates.append((max(0, period["start_s"] - time_s, time_s - period["end_s"]), time_s))
    return min(candidates)[1]
