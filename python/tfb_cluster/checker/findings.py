"""Collects violations, and failures of the evidence itself."""

from collections import Counter
from dataclasses import dataclass, field
from enum import StrEnum

MAX_DETAIL_COUNT = 20  # Of avoidable drops, and of each promise in the HTML report.


class Promise(StrEnum):
    OUTCOME = "outcome"
    EXACTLY_ONCE = "exactly_once"
    RETENTION = "retention"
    CREDIT = "credit"
    BALANCE = "balance"
    REFUSAL = "refusal"
    DURABILITY = "durability"
    FAILOVER = "failover"
    GOODPUT = "goodput"


@dataclass(frozen=True)
class Violation:
    promise: Promise
    message: str
    row: int | None  # The frame; see FrameIndex.
    node: str | None
    time_s: float | None


@dataclass
class Findings:
    counts: Counter[Promise] = field(default_factory=Counter)
    details: list[Violation] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)  # Missing evidence and launcher failures.
    _counted_frames: set[tuple[Promise, int]] = field(default_factory=set)

    def add_violation(
        self,
        promise: Promise,
        message: str,
        *,
        row: int | None = None,
        node: str | None = None,
        time_s: float | None = None,
    ) -> None:
        """Counts a frame at most once per promise, however many clients witnessed it."""
        if row is not None:
            if (promise, row) in self._counted_frames:
                return
            self._counted_frames.add((promise, row))
        self.counts[promise] += 1
        self.details.append(Violation(promise, message, row, node, time_s))
