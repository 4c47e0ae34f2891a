"""Splits the latency of the saved frames into phases."""

import json
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from tfb_profile.tables import PERCENTILE_NAMES, format_percentiles, format_table

_SLOWEST_FRAME_COUNT = 8


@dataclass
class FramePhases:
    """Ages are the leader's, since the frame's first piece."""

    assignment_ages_ms: list[float] = field(default_factory=list)
    revocation_causes: list[str] = field(default_factory=list)
    save_age_ms: float = 0
    due_s: float = 0
    latency_ms: float = 0  # At the readouts.

    def list_durations_ms(self) -> tuple[float, ...]:
        """Returns one value for each of PHASE_NAMES."""
        first_ms, last_ms = self.assignment_ages_ms[0], self.assignment_ages_ms[-1]
        transfer_ms, outcome_ms = self.save_age_ms - last_ms, self.latency_ms - self.save_age_ms
        return first_ms, last_ms - first_ms, transfer_ms, outcome_ms, self.latency_ms


PHASE_NAMES = (
    "First piece to first assignment",
    "Revoked attempts",
    "Last assignment to save",
    "Save to outcome at the readouts",
    "Whole frame",
)


def parse_saved_frames(ledger_lines: Iterable[str]) -> dict[tuple[int, int], FramePhases]:
    """The keys are run ids and frame ids. Attempts after a frame's first save are ignored."""
    pending: dict[tuple[int, int], FramePhases] = {}
    saved: dict[tuple[int, int], FramePhases] = {}
    for record in map(json.loads, ledger_lines):
        key = record.get("run_id"), record.get("frame_id")
        if key in saved:
            continue
        if record["type"] == "frame_assigned":
            frame = pending.setdefault(key, FramePhases())
            frame.assignment_ages_ms.append(record["age_us"] / 1000)
        elif record["type"] == "attempt_revoked" and key in pending:
            pending[key].revocation_causes.append(record["cause"])
        elif record["type"] == "frame_saved" and key in pending:
            saved[key] = pending.pop(key)
            saved[key].save_age_ms = record["age_us"] / 1000
    return saved


def format_phases(frames: list[FramePhases]) -> str:
    columns = zip(*(frame.list_durations_ms() for frame in frames), strict=True)
    rows = [
        (name, *format_percentiles(values))
        for name, values in zip(PHASE_NAMES, columns, strict=False)
    ]
    return format_table(("Phase, ms", *PERCENTILE_NAMES), rows)


def format_slowest_frames(frames: list[FramePhases]) -> str:
    """Lists the slowest frame of each second, for the slowest seconds."""
    slowest: dict[int, FramePhases] = {}
    for frame in sorted(frames, key=lambda frame: -frame.latency_ms):
        slowest.setdefault(int(frame.due_s), frame)
    rows = [
        (
            f"{frame.due_s:.2f}",
            *(f"{duration_ms:.0f}" for duration_ms in frame.list_durations_ms()),
            ", ".join(frame.revocation_causes),
        )
        for frame in list(slowest.values())[:_SLOWEST_FRAME_COUNT]
    ]
    causes = Counter(cause for frame in frames for cause in frame.revocation_causes)
    table = format_table(("Due, s", *PHASE_NAMES, "Revocations"), rows)
    return f"{table}\n\nRevocations of saved frames: {dict(causes.most_common())}"
