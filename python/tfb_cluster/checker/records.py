"""Reads the emulators' record files. The formats are in docs/development/emulators.md."""

import struct
from dataclasses import dataclass
from enum import IntEnum

import numpy as np
import numpy.typing as npt

TimeColumn = npt.NDArray[np.uint32]

NEVER = 0xFFFFFFFF  # In a time column.

READOUT_HEADER = struct.Struct("<8sIIQQQQ16x")
RECONSTRUCTION_HEADER = struct.Struct("<8sII")
RECONSTRUCTION_ENTRY = struct.Struct("<qQQQIIIBBxxQQ")


class EvidenceError(Exception):
    """A record, a summary or the ledger export is unreadable."""


class Outcome(IntEnum):
    SAVED = 0
    NO_CREDIT = 1
    MISSING_PIECE = 2
    SENDER_OVERFLOW = 3
    FRAME_TOO_LARGE = 4
    TRANSFER_TIMEOUT = 5
    SCHEDULER_UNAVAILABLE = 6
    DUPLICATE_PIECE = 7
    OUTSIDE_RUN = 8
    UNKNOWN = 9
    NO_BANDWIDTH = 10
    NONE = 255


# These concern one piece, and are no outcome of its frame.
REJECTIONS = (Outcome.DUPLICATE_PIECE, Outcome.OUTSIDE_RUN, Outcome.UNKNOWN)
PIECE_DROP_REASONS = tuple(
    outcome for outcome in Outcome if outcome not in (Outcome.SAVED, Outcome.NONE, *REJECTIONS)
)
# The ledger also drops the frames that have expired before their run's start.
DROP_REASONS = (*PIECE_DROP_REASONS, Outcome.OUTSIDE_RUN)


class PieceKind(IntEnum):
    NOT_PUBLISHED = 0
    PUBLISHED = 1
    PUBLISHED_TWICE = 2
    OMITTED = 3
    SKIPPED = 4
    OVERFLOW = 5


PUBLISHED_KINDS = (PieceKind.PUBLISHED, PieceKind.PUBLISHED_TWICE)


class EntryKind(IntEnum):
    PROCESS_STARTED = 0
    ACQUIRED = 1
    VERIFIED = 2
    DONE = 3


@dataclass
class ReadoutRecord:
    """One readout's columns, without the rows of stray pieces. Times are in ticks."""

    tick_ns: int
    error_count: int
    due_times: TimeColumn
    publish_times: TimeColumn
    outcome_times: TimeColumn
    release_times: TimeColumn
    kinds: bytes
    outcomes: bytes
    duplicate_outcomes: bytes


@dataclass(slots=True)
class Delivery:
    """One acquisition of a frame by reconstruction. Times are on the receiver's host."""

    receiver_index: int
    run_id: int
    frame_id: int
    frame_bytes: int
    piece_count: int
    is_possible_redelivery: bool
    acquire_s: float
    invalid_piece_count: int = 0
    done_s: float | None = None  # None if the process exited first.
    extent: tuple[int, int] | None = None  # Its first and end offset in the region.


def _unpack_header(
    header: struct.Struct, content: bytes, expected: tuple[bytes, int, int]
) -> list[int]:
    """Validates magic, version and index, and returns the other fields."""
    if len(content) < header.size:
        raise EvidenceError(f"the record has {len(content)} bytes: expected {header.size} or more")
    fields = header.unpack_from(content)
    if fields[:3] != expected:
        raise EvidenceError(f"the record's header is {fields[:3]}: expected {expected}")
    return list(fields[3:])


def parse_readout_record(content: bytes, sender_index: int, frame_count: int) -> ReadoutRecord:
    row_count, tick_ns, _, error_count = _unpack_header(
        READOUT_HEADER, content, (b"TFBRDOUT", 2, sender_index)
    )
    byte_column_offset = READOUT_HEADER.size + 4 * 4 * row_count
    if row_count < frame_count or len(content) < byte_column_offset + 3 * row_count:
        raise EvidenceError(
            f"the record has row_count={row_count} in {len(content)} bytes: "
            f"expected {frame_count} complete rows"
        )

    def get_times(column: int) -> TimeColumn:
        offset = READOUT_HEADER.size + column * 4 * row_count
        return np.frombuffer(content, np.uint32, frame_count, offset)

    def get_bytes(column: int) -> bytes:
        offset = byte_column_offset + column * row_count
        return content[offset : offset + frame_count]

    return ReadoutRecord(
        tick_ns,
        error_count,
        due_times=get_times(0),
        publish_times=get_times(1),
        outcome_times=get_times(2),
        release_times=get_times(3),
        kinds=get_bytes(0),
        outcomes=get_bytes(1),
        duplicate_outcomes=get_bytes(2),
    )


def parse_reconstruction_record(content: bytes, receiver_index: int) -> list[Delivery]:
    _unpack_header(RECONSTRUCTION_HEADER, content, (b"TFBRECON", 2, receiver_index))
    body = content[RECONSTRUCTION_HEADER.size :]
    if len(body) % RECONSTRUCTION_ENTRY.size != 0:
        raise EvidenceError(f"the record's {len(body)} bytes end within an entry")
    deliveries: list[Delivery] = []
    latest_deliveries: dict[tuple[int, int], Delivery] = {}
    for entry in RECONSTRUCTION_ENTRY.iter_unpack(body):
        time_ns, run_id, frame_id, frame_bytes, piece_count, invalid_count = entry[:6]
        kind, mark, extent_offset, extent_bytes = entry[7:]
        if kind == EntryKind.ACQUIRED:
            deliveries.append(
                Delivery(
                    receiver_index,
                    run_id,
                    frame_id,
                    frame_bytes,
                    piece_count,
                    is_possible_redelivery=bool(mark),
                    acquire_s=time_ns / 1e9,
                    extent=(extent_offset, extent_offset + extent_bytes) if extent_bytes else None,
                )
            )
            latest_deliveries[run_id, frame_id] = deliveries[-1]
        elif kind != EntryKind.PROCESS_STARTED:
            last = latest_deliveries.get((run_id, frame_id))
            if last is None or last.done_s is not None:
                raise EvidenceError(f"entry of kind {kind} for unacquired frame_id={frame_id}")
            last.invalid_piece_count = max(last.invalid_piece_count, invalid_count)
            if kind == EntryKind.DONE:
                last.done_s = time_ns / 1e9
    return deliveries
