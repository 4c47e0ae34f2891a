"""Decides whether an outage forces a frame's drop. The checker and the audit both use this rule."""

from collections import defaultdict
from dataclasses import dataclass

from tfb_cluster.checker.intervals import Interval
from tfb_cluster.checker.limits import IN_FLIGHT_S, INJECTION_DELAY_S, SEND_LIMIT_S
from tfb_cluster.checker.timeline import Timeline
from tfb_cluster.scenario import Role, Scenario


@dataclass(frozen=True)
class DropTimes:
    first_piece_s: float
    last_piece_s: float
    drop_s: float


def _compute_wire_time_s(scenario: Scenario) -> float:
    """Returns the time of a mean frame's payload on the slowest receiver link."""
    frame_mbits = sum(group.mean_piece_bytes for group in scenario.senders) * 8e-6
    return max(
        (frame_mbits / link.mbit_s for link in scenario.list_links(Role.RECEIVER)), default=0
    )


class Outages:
    def __init__(self, scenario: Scenario, timeline: Timeline) -> None:
        self._in_flight_s = IN_FLIGHT_S + _compute_wire_time_s(scenario)
        self._majority_losses = timeline.majority_losses
        # Senders with the same intervals are tested once.
        self._senders_by_buffer_loss: dict[Interval, set[int]] = defaultdict(set)
        self._senders_by_outage: dict[Interval, set[int]] = defaultdict(set)
        for sender in scenario.list_processes(Role.SENDER):
            outages = timeline.sender_outages[sender.index]
            for outage in outages | timeline.majority_losses:  # Overlapping outages are one.
                if outages.overlaps(*outage):
                    self._senders_by_outage[outage].add(sender.index)
            for fault in timeline.list_buffer_losses(sender):
                self._senders_by_buffer_loss[fault.start_s, fault.end_s].add(sender.index)

    def is_majority_lost(self, times: DropTimes) -> bool:
        return any(self._is_blocking(outage, times) for outage in self._majority_losses)

    def find_blocked_senders(self, times: DropTimes) -> set[int]:
        """Returns the senders whose piece was destroyed, or could not be sent in time."""
        senders: set[int] = set()
        for outage, indexes in self._senders_by_outage.items():
            if self._is_blocking(outage, times):
                senders |= indexes
        for (start_s, end_s), indexes in self._senders_by_buffer_loss.items():
            is_published = times.first_piece_s <= max(end_s, start_s + INJECTION_DELAY_S)
            if is_published and self._is_in_flight(start_s, times):
                senders |= indexes
        return senders

    def _is_in_flight(self, time_s: float, times: DropTimes) -> bool:
        """Returns whether the frame need not have been saved by `time_s`."""
        return time_s <= min(times.drop_s, times.last_piece_s + self._in_flight_s)

    def _is_blocking(self, outage: Interval, times: DropTimes) -> bool:
        start_s, end_s = outage
        limit_s = times.first_piece_s + SEND_LIMIT_S
        return self._is_in_flight(start_s, times) and start_s <= limit_s <= end_s
