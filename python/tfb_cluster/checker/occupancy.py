"""Bounds each receiver's slot use by the clients' times: P4, and the basis of P5 and P6."""

import math
from bisect import bisect_right
from itertools import accumulate

from tfb_cluster.checker.deliveries import convert_ledger_time
from tfb_cluster.checker.extents import BufferUse, ExtentUse
from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.frame_sizes import compute_frame_bytes
from tfb_cluster.checker.history import History
from tfb_cluster.checker.intervals import Interval, IntervalSet, find_saturation
from tfb_cluster.checker.limits import HEALTH_MARGIN_S, MIN_WORKER_TIMEOUT_S, WORKER_TIMEOUT_FACTOR
from tfb_cluster.checker.records import Delivery
from tfb_cluster.scenario import PIECE_ALIGNMENT_BYTES, Action, ProcessId, Role

# A receiver makes up for the turns of a shorter time without space for a mean frame.
_MIN_FULL_DURATION_S = 1.0


def _get_ledger_release_s(history: History, row: int) -> float:
    frame = history.ledger.frames[row]
    if frame.release_result is None:
        return math.inf
    return convert_ledger_time(history, frame.ownership_unix_us[-1]) + history.clock_tolerance_s


class Occupancy:
    def __init__(self, history: History) -> None:
        receivers = history.scenario.receivers
        self._history = history
        # By receiver. An assignment lies between the frame's due time and its outcome, so a slot is
        # possibly in use from the former and certainly from the latter.
        self._possible_uses: list[list[Interval]] = [[] for _ in receivers]
        self._certain_uses: list[list[Interval]] = [[] for _ in receivers]
        self._hung_times: list[list[Interval]] = [[] for _ in receivers]
        # The time in which a fault stops all workers alike makes none of them hung.
        self._farm_stalls = IntervalSet(
            (fault.start_s, fault.end_s)
            for fault in history.timeline.faults
            if fault.event.action == Action.SET_SPEED
            and fault.event.factor == 0
            and len(fault.targets) == len(receivers)
        )
        self._buffer_sizes = [history.scenario.compute_buffer_bytes(group) for group in receivers]
        self._extent_uses: list[list[ExtentUse]] = [[] for _ in receivers]
        for row in range(len(history.index)):
            self._add_frame(row)
            for delivery in history.deliveries[row]:
                self._add_delivery(delivery)
        # By receiver: full, draining, under a fault, with a hung worker, or without a record.
        self.unhealthy_times = [
            self._find_unhealthy_times(index) for index in range(len(receivers))
        ]
        free_times = sorted(
            (start_s, end_s, index)
            for index, unhealthy_times in enumerate(self.unhealthy_times)
            if not self._buffer_sizes[index]
            for start_s, end_s in (unhealthy_times | history.timeline.receiver_outages).list_gaps()
        )
        # For the receivers with buffer_bytes: their extents, and when they had no slot to offer.
        self._buffers: dict[int, tuple[BufferUse, IntervalSet]] = {}
        for index, buffer_bytes in enumerate(self._buffer_sizes):
            if buffer_bytes:
                self._add_buffer(index, BufferUse(self._extent_uses[index], buffer_bytes))
        self._free_starts_s = [start_s for start_s, _, _ in free_times]
        # For each prefix of free_times, the interval that ends last, and its receiver.
        self._longest_free: list[tuple[float, int]] = list(
            accumulate([entry[1:] for entry in free_times], max)
        )

    def _add_buffer(self, index: int, buffer: BufferUse) -> None:
        history = self._history
        unavailable_times = self.unhealthy_times[index] | history.timeline.receiver_outages
        self._buffers[index] = (buffer, unavailable_times)
        self.unhealthy_times[index] |= IntervalSet(
            (start_s, end_s)
            for start_s, end_s in buffer.find_full_times(history.scenario.mean_frame_bytes)
            if end_s - start_s >= _MIN_FULL_DURATION_S
        )

    def _add_possible_use(self, index: int, interval: Interval, row: int | None = None) -> None:
        """Only the first delivery of a frame that has not moved shows the extent of its attempt."""
        self._possible_uses[index].append(interval)
        if not (buffer_bytes := self._buffer_sizes[index]):
            return
        extent = (0, buffer_bytes)
        if row is not None and len(deliveries := self._history.deliveries[row]) == 1:
            frame = self._history.ledger.frames[row]
            if len(frame.owners) == 1 and frame.attempts and deliveries[0].extent:
                begin, end = deliveries[0].extent
                extent = (begin, max(end, begin + frame.attempts[-1].frame_bytes))
        self._extent_uses[index].append(ExtentUse(*interval, extent))

    def _add_frame(self, row: int) -> None:
        history = self._history
        frame = history.ledger.frames[row]
        due_s, decision_s = history.due_times_s[row], history.get_decision_time_s(row)
        for attempt in frame.attempts:
            if attempt.revocation_cause is not None:
                self._add_possible_use(attempt.receiver_index, (due_s, decision_s))
        if not frame.owners:
            return
        deliveries = history.deliveries[row]
        done_times_s = [delivery.done_s for delivery in deliveries if delivery.done_s is not None]
        # No worker records the end of a lost frame, whose slot is reserved until its release.
        end_s = max(done_times_s, default=max(decision_s, _get_ledger_release_s(history, row)))
        for owner in set(frame.owners):
            self._add_possible_use(owner, (due_s, end_s), row)
        if done_times_s and len(frame.owners) == 1:
            start_s = min(
                history.outcome_times_s[row] + history.clock_tolerance_s, deliveries[0].acquire_s
            )
            self._certain_uses[frame.owners[0]].append((start_s, done_times_s[0]))

    def _add_delivery(self, delivery: Delivery) -> None:
        """Finds a hung worker by its own record, not by what the scheduler says of it."""
        group = self._history.scenario.receivers[delivery.receiver_index]
        timeout_s = max(MIN_WORKER_TIMEOUT_S, WORKER_TIMEOUT_FACTOR * group.processing_time_s)
        hung_s = delivery.acquire_s + timeout_s
        for start_s, end_s in self._farm_stalls:
            if start_s < hung_s:
                hung_s += max(0.0, end_s - max(start_s, delivery.acquire_s))
        if delivery.done_s is not None and delivery.done_s > hung_s:
            interval = (hung_s, delivery.done_s + HEALTH_MARGIN_S)
            self._hung_times[delivery.receiver_index].append(interval)

    def _find_unhealthy_times(self, receiver_index: int) -> IntervalSet:
        timeline = self._history.timeline
        slot_count = self._history.scenario.receivers[receiver_index].slot_count
        times = find_saturation(self._possible_uses[receiver_index], slot_count)
        times |= timeline.get_unhealthy_times(receiver_index)
        times |= IntervalSet(self._hung_times[receiver_index])
        if self._history.memberships:
            gaps = self._history.memberships[receiver_index].list_gaps()
            times |= IntervalSet(gap for gap in gaps if gap[0] < gap[1])
        loss_s = timeline.get_record_loss_s(ProcessId(Role.RECONSTRUCTION, receiver_index))
        return times if loss_s == -math.inf else times | IntervalSet([(-math.inf, loss_s)])

    def _compute_frame_bytes(self, row: int) -> int:
        index = self._history.index
        frame_bytes = compute_frame_bytes(
            self._history.scenario, index.get_key(row), index.nominal_times_s[row]
        )
        return max(frame_bytes, PIECE_ALIGNMENT_BYTES)

    def exceeds_every_buffer(self, row: int) -> bool:
        return len(self._buffers) == len(self._buffer_sizes) and self._compute_frame_bytes(
            row
        ) > max(filter(None, self._buffer_sizes))

    def find_free_receiver(self, row: int, start_s: float, end_s: float) -> int | None:
        """Returns a receiver that was healthy and had space for the frame in the whole interval."""
        position = bisect_right(self._free_starts_s, start_s)
        if position > 0 and self._longest_free[position - 1][0] > end_s:
            return self._longest_free[position - 1][1]
        frame_bytes = self._compute_frame_bytes(row) if self._buffers else 0
        for index, (buffer, unavailable_times) in self._buffers.items():
            is_available = not unavailable_times.overlaps(start_s, end_s)
            if is_available and buffer.get_max_free_bytes(start_s, end_s) >= frame_bytes:
                return index
        return None

    def check_slot_counts(self, findings: Findings) -> None:
        """Catches credit that the ledger accepts, but that was advertised for a slot in use."""
        for index, group in enumerate(self._history.scenario.receivers):
            for start_s, _ in find_saturation(self._certain_uses[index], group.slot_count + 1):
                findings.add_violation(
                    Promise.CREDIT,
                    f"the saved, unreleased frames exceed slot_count={group.slot_count}",
                    node=ProcessId(Role.RECEIVER, index).name,
                    time_s=start_s,
                )
