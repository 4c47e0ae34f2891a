"""Checks P5 in every sliding window, exactly, in O(n log n) for n saved frames.

The window's contents change only when a frame enters or leaves it, or when a receiver's health
changes; each such time is one step. A receiver's share is its capacity times the load: frames saved
on healthy receivers over their capacity. Between two of its own changes a receiver's count is
constant, so its deviation peaks at the lowest or the highest load of those steps.
"""

import math
from bisect import bisect_left
from dataclasses import dataclass, field
from itertools import groupby
from operator import itemgetter

from tfb_cluster.checker.intervals import IntervalSet
from tfb_cluster.checker.limits import BALANCE_FLOOR_FRAME_COUNT, BALANCE_FRACTION, BALANCE_WINDOW_S


@dataclass(frozen=True)
class Deviation:
    window_start_s: float
    saved_count: int
    share: float

    @property
    def fraction(self) -> float:
        """Of the share, or of the least share whose bound is a fraction, if that is larger."""
        return (self.saved_count - self.share) / max(
            self.share, BALANCE_FLOOR_FRAME_COUNT / BALANCE_FRACTION
        )

    def exceeds_bound(self, window_s: float) -> bool:
        """A short window has the bound, in frames, of a whole window at the same frame rate."""
        whole_window_share = self.share * BALANCE_WINDOW_S / window_s
        bound = max(BALANCE_FRACTION * whole_window_share, BALANCE_FLOOR_FRAME_COUNT)
        return abs(self.saved_count - self.share) > bound + 1e-9


@dataclass
class BalanceResult:
    window_s: float  # Shorter than BALANCE_WINDOW_S if the run is: then there is one window.
    min_healthy_receiver_count: int
    max_healthy_receiver_count: int = 0
    # By receiver index: its largest deviation, and its first one outside the bound.
    worst_deviations: dict[int, Deviation] = field(default_factory=dict)
    violations: dict[int, Deviation] = field(default_factory=dict)


class _SuffixExtremum:
    """Finds the lowest (sign 1) or highest (sign -1) load since a given window."""

    def __init__(self, sign: int) -> None:
        self._sign = sign
        self._times_s: list[float] = []
        self._values: list[float] = []

    def append(self, time_s: float, load: float) -> None:
        while self._values and self._values[-1] >= self._sign * load:
            self._values.pop()
            self._times_s.pop()
        self._times_s.append(time_s)
        self._values.append(self._sign * load)

    def find_since(self, time_s: float) -> tuple[float, float] | None:
        position = bisect_left(self._times_s, time_s)
        if position == len(self._times_s):
            return None
        return self._times_s[position], self._sign * self._values[position]


class _Sweep:
    def __init__(self, capacities_hz: list[float], window_s: float) -> None:
        self.result = BalanceResult(window_s, len(capacities_hz))
        self._capacities_hz = capacities_hz
        self._saved_counts = [0] * len(capacities_hz)
        self._exclusion_counts = [0] * len(capacities_hz)  # Unhealthy intervals in the window.
        self._change_times_s = [0.0] * len(capacities_hz)
        self._healthy_count = len(capacities_hz)
        self._healthy_saved_count = 0
        self._healthy_capacity_hz = math.fsum(capacities_hz)
        self._extrema = (_SuffixExtremum(1), _SuffixExtremum(-1))

    def apply_change(self, time_s: float, index: int, saved_step: int, exclusion_step: int) -> None:
        self.evaluate_receiver(index)
        self._count_receiver(index, -1)
        self._saved_counts[index] += saved_step
        self._exclusion_counts[index] += exclusion_step
        self._change_times_s[index] = time_s
        self._count_receiver(index, 1)

    def _count_receiver(self, index: int, sign: int) -> None:
        if self._exclusion_counts[index] == 0:
            self._healthy_count += sign
            self._healthy_saved_count += sign * self._saved_counts[index]
            self._healthy_capacity_hz += sign * self._capacities_hz[index]

    def record_window(self, start_s: float) -> None:
        result = self.result
        count = self._healthy_count
        result.min_healthy_receiver_count = min(result.min_healthy_receiver_count, count)
        result.max_healthy_receiver_count = max(result.max_healthy_receiver_count, count)
        if self._healthy_saved_count > 0:
            for extremum in self._extrema:
                extremum.append(start_s, self._healthy_saved_count / self._healthy_capacity_hz)

    def evaluate_receiver(self, index: int) -> None:
        """Evaluates all windows since the receiver's last change."""
        if self._exclusion_counts[index] > 0:
            return
        for extremum in self._extrema:
            found = extremum.find_since(self._change_times_s[index])
            if found is None:
                return
            share = found[1] * self._capacities_hz[index]
            deviation = Deviation(found[0], self._saved_counts[index], share)
            worst = self.result.worst_deviations.get(index)
            if worst is None or abs(deviation.fraction) > abs(worst.fraction):
                self.result.worst_deviations[index] = deviation
            if deviation.exceeds_bound(self.result.window_s):
                self.result.violations.setdefault(index, deviation)


def check_balance(
    saves: list[tuple[float, int]], capacities_hz: list[float], unhealthy_times: list[IntervalSet]
) -> BalanceResult:
    """`saves` has the time and the receiver of each saved frame; the other lists are by receiver.

    The windows are (start, start + window], from time 0 to the last save.
    """
    end_s = max((time_s for time_s, _ in saves), default=0.0)
    window_s = min(BALANCE_WINDOW_S, end_s)
    changes = [(0.0, 0, 0, 0)]  # Window start, receiver, and the steps of its two counts.
    for time_s, index in saves:
        changes += [(max(0.0, time_s - window_s), index, 1, 0), (time_s, index, -1, 0)]
    for index, intervals in enumerate(unhealthy_times):
        for start_s, stop_s in intervals:
            changes += [
                (max(0.0, start_s - window_s), index, 0, 1),
                (max(0.0, stop_s), index, 0, -1),
            ]
    changes = sorted(change for change in changes if change[0] <= end_s - window_s)
    sweep = _Sweep(capacities_hz, window_s)
    for start_s, simultaneous_changes in groupby(changes, itemgetter(0)):
        for change in simultaneous_changes:
            sweep.apply_change(*change)
        sweep.record_window(start_s)
    for index in range(len(capacities_hz)):
        sweep.evaluate_receiver(index)
    return sweep.result
