"""Checks the extents of receivers with buffer_bytes, as their workers saw them: P4 and P6."""

import math
from bisect import bisect_left, bisect_right, insort
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import accumulate

from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.history import History
from tfb_cluster.checker.intervals import IntervalSet
from tfb_cluster.checker.records import Delivery
from tfb_cluster.scenario import ProcessId, Role

Extent = tuple[int, int]  # The first byte's offset in the region, and the one after the last.


@dataclass(frozen=True)
class ExtentUse:
    start_s: float
    end_s: float
    extent: Extent


def _get_max_free_bytes(used_extents: Iterable[Extent], buffer_bytes: int) -> int:
    max_bytes = position = 0
    for begin, end in [*sorted(used_extents), (buffer_bytes, buffer_bytes)]:
        max_bytes = max(max_bytes, begin - position)
        position = max(position, end)
    return max_bytes


class BufferUse:
    """When each extent of one receiver was possibly in use."""

    def __init__(self, uses: list[ExtentUse], buffer_bytes: int) -> None:
        self._buffer_bytes = buffer_bytes
        self._uses = sorted(uses, key=lambda use: use.start_s)
        self._starts_s = [use.start_s for use in self._uses]
        self._latest_ends_s = list(accumulate((use.end_s for use in self._uses), max))

    def get_max_free_bytes(self, start_s: float, end_s: float) -> int:
        """Returns the size of the largest extent that was free during the whole interval."""
        uses = self._uses[
            bisect_left(self._latest_ends_s, start_s) : bisect_right(self._starts_s, end_s)
        ]
        extents = (use.extent for use in uses if use.end_s >= start_s)
        return _get_max_free_bytes(extents, self._buffer_bytes)

    def find_full_times(self, frame_bytes: float) -> IntervalSet:
        """Returns the times at which no free extent had `frame_bytes`."""
        changes = sorted(
            change
            for use in self._uses
            if use.start_s < use.end_s
            for change in ((use.start_s, True, use.extent), (use.end_s, False, use.extent))
        )
        extents: list[Extent] = []
        full_times = []
        for index, (time_s, is_start, extent) in enumerate(changes):
            if is_start:
                insort(extents, extent)
            else:
                extents.remove(extent)
            if _get_max_free_bytes(extents, self._buffer_bytes) < frame_bytes:
                next_time_s = changes[index + 1][0] if index + 1 < len(changes) else math.inf
                full_times.append((time_s, next_time_s))
        return IntervalSet(full_times)


def _get_certain_start_s(history: History, row: int, delivery: Delivery) -> float:
    """A frame is in its extent from its save on, unless it has been fetched again since."""
    frame = history.ledger.frames[row]
    if delivery.is_possible_redelivery or len(frame.owners) != 1 or frame.has_owner_restarted:
        return delivery.acquire_s
    return min(history.outcome_times_s[row] + history.clock_tolerance_s, delivery.acquire_s)


def check_overlaps(history: History, findings: Findings) -> None:
    """No two unreleased frames share a byte, and each lies within buffer_bytes."""
    scenario = history.scenario
    buffer_sizes = [scenario.compute_buffer_bytes(group) or 0 for group in scenario.receivers]
    uses: list[list[tuple[ExtentUse, int]]] = [[] for _ in buffer_sizes]
    for row, deliveries in enumerate(history.deliveries if any(buffer_sizes) else []):
        for delivery in deliveries:
            if buffer_sizes[delivery.receiver_index] and delivery.extent:
                start_s = _get_certain_start_s(history, row, delivery)
                end_s = delivery.acquire_s if delivery.done_s is None else delivery.done_s
                use = ExtentUse(start_s, end_s, delivery.extent)
                uses[delivery.receiver_index].append((use, row))
    for index, buffer_bytes in enumerate(buffer_sizes):
        node = ProcessId(Role.RECEIVER, index).name
        open_uses: list[tuple[ExtentUse, int]] = []
        for use, row in sorted(uses[index], key=lambda entry: entry[0].start_s):
            begin, end = use.extent
            open_uses = [entry for entry in open_uses if entry[0].end_s > use.start_s]
            defects = [
                f"overlap those of the unreleased frame_id={history.index.get_key(other_row)[1]}"
                for other, other_row in open_uses
                if max(begin, other.extent[0]) < min(end, other.extent[1])
            ]
            if end > buffer_bytes:
                defects.append(f"exceed buffer_bytes={buffer_bytes}")
            if defects:
                message = f"its bytes {begin} to {end} {defects[0]}"
                findings.add_violation(Promise.CREDIT, message, row=row, node=node)
            open_uses.append((use, row))
