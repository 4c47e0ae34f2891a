"""Reduces one host's records to a summary. Only times of that host are compared here."""

import os
from array import array
from collections import Counter
from collections.abc import Iterable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from operator import lt, sub

from tfb_cluster.checker.columns import find_ranges, intersect_masks, select_values
from tfb_cluster.checker.frame_index import FrameIndex
from tfb_cluster.checker.limits import DEADLINE_S, SEND_LIMIT_S
from tfb_cluster.checker.records import (
    NEVER,
    PUBLISHED_KINDS,
    REJECTIONS,
    EvidenceError,
    Outcome,
    ReadoutRecord,
    parse_readout_record,
)
from tfb_cluster.manifest import OutputDirectory
from tfb_cluster.scenario import ProcessId, Role

PIECES_PER_WORKER = 500_000
LATENESS_RESOLUTION_US = 10


@dataclass
class ReadoutSummary:
    """One readout. Each `bytes` member has one value per frame."""

    sender_index: int
    error_count: int
    kinds: bytes
    outcomes: bytes
    duplicate_outcomes: bytes
    early_release_mask: bytes  # The piece was released before its outcome.
    late_publication_mask: bytes  # Published more than SEND_LIMIT_S after the nominal time.
    # Row, publication time and outcome time of each outcome that missed the deadline.
    late_outcomes: list[tuple[int, float, float]]


@dataclass
class HostSummary:
    """The columns hold, per frame, the earliest time at any readout of the host, in ticks."""

    tick_ns: int = 1000
    due_times: Sequence[int] = ()
    outcome_times: Sequence[int] = ()
    release_times: Sequence[int] = ()  # Not stored in a summary file.
    readouts: list[ReadoutSummary] = field(default_factory=list)
    piece_count_by_lateness_us: Counter[int] = field(default_factory=Counter)
    reconstruction_records: dict[int, bytes] = field(default_factory=dict)
    errors: list[str] = field(default_factory=list)


def _get_minima(columns: Iterable[Sequence[int]]) -> Sequence[int]:
    return array("I", map(min, zip(*filter(None, columns), strict=True)))


def _merge_summaries(parts: list[HostSummary]) -> HostSummary:
    merged = HostSummary(
        tick_ns=max((part.tick_ns for part in parts), default=1000),
        due_times=_get_minima(part.due_times for part in parts),
        outcome_times=_get_minima(part.outcome_times for part in parts),
        release_times=_get_minima(part.release_times for part in parts),
    )
    for part in parts:
        merged.readouts += part.readouts
        merged.piece_count_by_lateness_us.update(part.piece_count_by_lateness_us)
        merged.errors += part.errors
    return merged


def _find_late_outcomes(record: ReadoutRecord, published: bytes) -> list[tuple[int, float, float]]:
    tick_s = record.tick_ns / 1e9
    is_late = round(DEADLINE_S / tick_s).__lt__
    late = bytes(map(is_late, map(sub, record.outcome_times, record.publish_times)))
    return [
        (row, record.publish_times[row] * tick_s, record.outcome_times[row] * tick_s)
        for rows in find_ranges(intersect_masks(late, published))
        for row in rows
        if record.outcomes[row] != Outcome.NONE
    ]


def _count_lateness(record: ReadoutRecord, published: bytes) -> Counter[int]:
    """Returns a histogram of publication time minus due time, rounded up."""
    count_by_ticks: Counter[int] = Counter()
    for rows in find_ranges(published):
        section = slice(rows.start, rows.stop)
        count_by_ticks.update(map(sub, record.publish_times[section], record.due_times[section]))
    histogram: Counter[int] = Counter()
    for ticks, count in count_by_ticks.items():
        bucket = -(-ticks * record.tick_ns // (1000 * LATENESS_RESOLUTION_US))
        histogram[bucket * LATENESS_RESOLUTION_US] += count
    return histogram


def _summarize_readout(index: int, record: ReadoutRecord, send_limits: list[int]) -> HostSummary:
    published = select_values(record.kinds, PUBLISHED_KINDS)
    readout = ReadoutSummary(
        index,
        record.error_count,
        record.kinds,
        record.outcomes,
        record.duplicate_outcomes,
        early_release_mask=bytes(map(lt, record.release_times, record.outcome_times)),
        late_publication_mask=intersect_masks(
            bytes(map(lt, send_limits, record.publish_times)), published
        ),
        late_outcomes=_find_late_outcomes(record, published),
    )
    # The rejection of a piece is no outcome of its frame.
    for rows in find_ranges(select_values(record.outcomes, REJECTIONS)):
        for column in (record.outcome_times, record.release_times):
            column[rows.start : rows.stop] = array("I", [NEVER] * len(rows))
    # The frame of such a piece is saved only if its sender was cut off and has been excluded.
    for rows in find_ranges(select_values(record.outcomes, [Outcome.SCHEDULER_UNAVAILABLE])):
        record.release_times[rows.start : rows.stop] = array("I", [NEVER] * len(rows))
    return HostSummary(
        record.tick_ns,
        record.due_times,
        record.outcome_times,
        record.release_times,
        [readout],
        _count_lateness(record, published),
    )


def _summarize_readouts(
    directory: OutputDirectory, frames: FrameIndex, clients: list[ProcessId]
) -> HostSummary:
    parts = []
    send_limits: list[int] = []
    for client in clients:
        try:
            content = directory.get_record_file(client).read_bytes()
            record = parse_readout_record(content, client.index, len(frames))
        except (OSError, EvidenceError) as error:
            parts.append(HostSummary(errors=[f"{client.name}: {error}"]))
            continue
        send_limits = send_limits or [
            round((time_s + SEND_LIMIT_S) * 1e9 / record.tick_ns)
            for time_s in frames.nominal_times_s
        ]
        parts.append(_summarize_readout(client.index, record, send_limits))
    return _merge_summaries(parts)


def summarize_host(
    directory: OutputDirectory, frames: FrameIndex, processes: list[ProcessId]
) -> HostSummary:
    """Reads the records of the clients among `processes`. An unreadable one becomes an error."""
    readouts = [process for process in processes if process.role == Role.READOUT]
    chunk_count = min(len(readouts), len(readouts) * len(frames) // PIECES_PER_WORKER, 16)
    summarize = partial(_summarize_readouts, directory, frames)
    if chunk_count <= 1:
        summary = summarize(readouts)
    else:
        chunks = [readouts[offset::chunk_count] for offset in range(chunk_count)]
        # multiprocessing.Pool can hang: it ends its workers with a SIGTERM that they may handle.
        with ProcessPoolExecutor(min(chunk_count, len(os.sched_getaffinity(0)))) as pool:
            summary = _merge_summaries(list(pool.map(summarize, chunks)))
    for client in processes:
        if client.role == Role.RECONSTRUCTION:
            try:
                content = directory.get_record_file(client).read_bytes()
                summary.reconstruction_records[client.index] = content
            except OSError as error:
                summary.errors.append(f"{client.name}: {error}")
    return summary
