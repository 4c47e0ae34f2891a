"""Reduces one host's records to a summary. Only times of that host are compared here."""

import os
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial

import numpy as np
import numpy.typing as npt

from tfb_cluster.checker.columns import PackedColumn, select_values
from tfb_cluster.checker.cpu_waits import read_cpu_waits
from tfb_cluster.checker.frame_index import FrameIndex
from tfb_cluster.checker.limits import DEADLINE_S, SEND_LIMIT_S
from tfb_cluster.checker.records import (
    NEVER,
    PUBLISHED_KINDS,
    REJECTIONS,
    EvidenceError,
    Outcome,
    ReadoutRecord,
    TimeColumn,
    parse_readout_record,
)
from tfb_cluster.manifest import OutputDirectory
from tfb_cluster.scenario import ProcessId, Role

PIECES_PER_WORKER = 5_000_000
LATENESS_RESOLUTION_US = 10


Mask = npt.NDArray[np.bool_]


@dataclass
class ReadoutSummary:
    """One readout. Each column but the last has one byte per frame."""

    sender_index: int
    error_count: int
    kinds: PackedColumn
    outcomes: PackedColumn
    duplicate_outcomes: PackedColumn
    early_release_mask: PackedColumn  # The piece was released before its outcome.
    late_publication_mask: PackedColumn  # Published more than SEND_LIMIT_S after the nominal time.
    late_outcomes: PackedColumn

    def unpack_late_outcomes(self) -> npt.NDArray[np.float64]:
        """Returns the row, publication time and outcome time of each that missed the deadline."""
        return np.frombuffer(self.late_outcomes.unpack_bytes(), np.float64).reshape(-1, 3)


def _make_empty_column() -> TimeColumn:
    return np.empty(0, np.uint32)


@dataclass
class HostSummary:
    """The columns hold, per frame, the earliest time at any readout of the host, in ticks."""

    tick_ns: int = 1000
    due_times: TimeColumn = field(default_factory=_make_empty_column)
    outcome_times: TimeColumn = field(default_factory=_make_empty_column)
    release_times: TimeColumn = field(default_factory=_make_empty_column)  # Not in a summary file.
    readouts: list[ReadoutSummary] = field(default_factory=list)
    piece_count_by_lateness_us: Counter[int] = field(default_factory=Counter)
    reconstruction_records: dict[int, bytes] = field(default_factory=dict)
    errors: list[str] = field(default_factory=list)
    cpu_wait_unix_times_s: dict[str, list[float]] = field(default_factory=dict)  # By node name.


def _get_minima(left: TimeColumn, right: TimeColumn) -> TimeColumn:
    if left.size == 0 or right.size == 0:
        return left if left.size else right
    minima: TimeColumn = np.minimum(left, right)
    return minima


def _merge_summaries(parts: Iterable[HostSummary]) -> HostSummary:
    """Holds the time columns of only one part at a time."""
    merged = HostSummary()
    for part in parts:
        merged.tick_ns = max(merged.tick_ns, part.tick_ns)
        merged.due_times = _get_minima(merged.due_times, part.due_times)
        merged.outcome_times = _get_minima(merged.outcome_times, part.outcome_times)
        merged.release_times = _get_minima(merged.release_times, part.release_times)
        merged.readouts += part.readouts
        merged.piece_count_by_lateness_us.update(part.piece_count_by_lateness_us)
        merged.errors += part.errors
    return merged


def _select_rows(column: bytes, values: Iterable[int]) -> Mask:
    return np.frombuffer(select_values(column, set(values)), np.bool_)


def _pack_late_outcomes(record: ReadoutRecord, published: Mask) -> PackedColumn:
    tick_s = record.tick_ns / 1e9
    latencies = record.outcome_times.astype(np.int64) - record.publish_times
    has_outcome = ~_select_rows(record.outcomes, [Outcome.NONE])
    rows = np.flatnonzero((latencies > round(DEADLINE_S / tick_s)) & published & has_outcome)
    times_s = (record.publish_times[rows] * tick_s, record.outcome_times[rows] * tick_s)
    return PackedColumn(np.column_stack((rows, *times_s)).tobytes())


def _count_lateness(record: ReadoutRecord, published: Mask) -> Counter[int]:
    """Returns a histogram of publication time minus due time, rounded up."""
    ticks = (record.publish_times.astype(np.int64) - record.due_times)[published]
    buckets = -(ticks * -record.tick_ns // (1000 * LATENESS_RESOLUTION_US))
    values, counts = np.unique(buckets, return_counts=True)
    values_us = (values * LATENESS_RESOLUTION_US).tolist()
    return Counter(dict(zip(values_us, counts.tolist(), strict=True)))


def _summarize_readout(
    index: int, record: ReadoutRecord, send_limits_ns: npt.NDArray[np.float64]
) -> HostSummary:
    published = _select_rows(record.kinds, PUBLISHED_KINDS)
    is_late = record.publish_times > np.rint(send_limits_ns / record.tick_ns)
    readout = ReadoutSummary(
        index,
        record.error_count,
        PackedColumn(record.kinds),
        PackedColumn(record.outcomes),
        PackedColumn(record.duplicate_outcomes),
        early_release_mask=PackedColumn((record.release_times < record.outcome_times).tobytes()),
        late_publication_mask=PackedColumn((is_late & published).tobytes()),
        late_outcomes=_pack_late_outcomes(record, published),
    )
    # The rejection of a piece is no outcome of its frame.
    is_rejected = _select_rows(record.outcomes, REJECTIONS)
    # The frame of such a piece is saved only if its sender was cut off and has been excluded.
    is_cut_off = _select_rows(record.outcomes, [Outcome.SCHEDULER_UNAVAILABLE])
    return HostSummary(
        record.tick_ns,
        record.due_times,
        np.where(is_rejected, np.uint32(NEVER), record.outcome_times),
        np.where(is_rejected | is_cut_off, np.uint32(NEVER), record.release_times),
        [readout],
        _count_lateness(record, published),
    )


def _read_readouts(
    directory: OutputDirectory, frames: FrameIndex, clients: list[ProcessId]
) -> Iterator[HostSummary]:
    send_limits_ns = (np.array(frames.nominal_times_s) + SEND_LIMIT_S) * 1e9
    for client in clients:
        try:
            content = directory.get_record_file(client).read_bytes()
            record = parse_readout_record(content, client.index, len(frames))
        except (OSError, EvidenceError) as error:
            yield HostSummary(errors=[f"{client.name}: {error}"])
        else:
            yield _summarize_readout(client.index, record, send_limits_ns)


def _summarize_readouts(
    directory: OutputDirectory, frames: FrameIndex, clients: list[ProcessId]
) -> HostSummary:
    return _merge_summaries(_read_readouts(directory, frames, clients))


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
            summary = _merge_summaries(pool.map(summarize, chunks))
    for client in processes:
        if client.role == Role.RECONSTRUCTION:
            try:
                content = directory.get_record_file(client).read_bytes()
                summary.reconstruction_records[client.index] = content
            except OSError as error:
                summary.errors.append(f"{client.name}: {error}")
    summary.cpu_wait_unix_times_s = read_cpu_waits(directory)
    return summary
