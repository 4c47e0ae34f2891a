"""Readout. The contracts are those of include/tfb/piece_producer.h."""

from __future__ import annotations

import ctypes
import itertools
import weakref
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from tfb import _native
from tfb._atomic import RUN_ALL, defer_call
from tfb._native import ByteArray, PathArgument, check_status, check_unsigned, library

Segment = tuple[int, int]  # offset_bytes and size_bytes in the region.
_NO_OUTCOME = 2**32 - 1  # Marks a native event that tfb_poll_event has not filled.


class PieceEvent(NamedTuple):
    run_id: int
    frame_id: int
    tag: int
    is_release: bool  # False for the outcome.
    outcome: str  # "saved", a drop reason, "duplicate_piece", "outside_run" or "unknown".


class HeldPiece(NamedTuple):
    run_id: int
    frame_id: int
    tag: int
    segments: list[Segment]


class RunAnnouncement(NamedTuple):
    run_id: int
    first_frame_id: int
    end_frame_id: int | None
    is_active: bool


class PieceLoan:
    """Writable memory for one piece. No view of payload may be written after the publication."""

    def __init__(self, lease: _native.Lease, size_bytes: int) -> None:
        self._address, self._size_bytes = lease.pointer.value or 0, size_bytes
        self._weak_handle = weakref.ref(lease.handle)
        # Both are None after the publication, so that the loan does not keep the buffer open.
        self._lease: _native.Lease | None = lease
        self._payload: ByteArray | None = _native.make_array(
            self._address, size_bytes, lease, is_writable=True
        )

    @property
    def payload(self) -> ByteArray:
        """Read-only from the publication until the producer is closed."""
        if self._payload is not None:
            return self._payload
        if (handle := self._weak_handle()) is None:
            raise ValueError("the loan is published, and its PieceProducer is closed")
        return _native.make_array(self._address, self._size_bytes, handle)

    @payload.setter
    def payload(self, payload: ByteArray) -> None:
        """Accepts only the loan's own memory, such as the result of an operator like +=."""
        interface = getattr(payload, "__array_interface__", None)
        if not interface or interface["data"][0] != self._address or interface["strides"]:
            raise AttributeError("payload cannot be replaced: assign to payload[:] instead")
        self._payload = payload


def compute_piece_checksum(payload: ByteArray | bytes | bytearray | memoryview) -> int:
    """Returns XXH3-64 with seed 0 of a contiguous buffer."""
    array = np.frombuffer(payload, np.uint8)
    return int(library.tfb_compute_piece_checksum(array.ctypes.data, array.size))


def _make_id(run_id: int, frame_id: int, tag: int) -> object:
    return ctypes.byref(
        _native.PieceId(
            check_unsigned("run_id", run_id),
            check_unsigned("frame_id", frame_id),
            check_unsigned("tag", tag),
        )
    )


def _convert_held_piece(piece: _native.HeldPiece) -> HeldPiece:
    words = piece.segments
    segments = [(words[2 * index], words[2 * index + 1]) for index in range(piece.segment_count)]
    return HeldPiece(piece.id.run_id, piece.id.frame_id, piece.id.tag, segments)


def _convert_event(event: _native.PieceEvent) -> PieceEvent:
    piece_id, outcome = event.id, library.tfb_get_outcome_name(event.outcome).decode()
    is_release = bool(event.is_release)
    return PieceEvent(piece_id.run_id, piece_id.frame_id, piece_id.tag, is_release, outcome)


class PieceProducer(_native.BufferClient):
    """Passes pieces to the local sender.

    The publishing methods return True if the piece is queued, and False on an overflow.
    """

    def __init__(self, data_directory: PathArgument, timeout_s: float | None = 60) -> None:
        super().__init__("producer", data_directory, timeout_s)
        # The events of an interrupted poll_events, and the one that it has not converted yet.
        self._events: list[PieceEvent] = []
        self._polled_event = _native.PieceEvent(outcome=_NO_OUTCOME)

    def get_region(self) -> ByteArray:
        size = ctypes.c_size_t()
        address = library.tfb_get_producer_region(self._handle, ctypes.byref(size))
        return _native.make_array(address, size.value, self._handle, is_writable=True)

    def prefault_region(self) -> None:
        check_status(library.tfb_prefault_producer_region(self._handle))

    def get_held_pieces(self) -> list[HeldPiece]:
        pieces, count = ctypes.POINTER(_native.HeldPiece)(), ctypes.c_size_t()
        outputs = ctypes.byref(pieces), ctypes.byref(count)
        check_status(library.tfb_get_held_pieces(self._handle, *outputs))
        return [_convert_held_piece(pieces[index]) for index in range(count.value)]

    def publish_piece(
        self,
        run_id: int,
        frame_id: int,
        segments: Sequence[Segment],
        tag: int = 0,
        checksum: int | None = None,
    ) -> bool:
        """checksum is compute_piece_checksum of the whole piece. A wrong one drops the frame."""
        words = (ctypes.c_uint64 * (2 * len(segments)))()
        for index, (offset_bytes, size_bytes) in enumerate(segments):
            words[2 * index] = check_unsigned("offset_bytes", offset_bytes)
            words[2 * index + 1] = check_unsigned("size_bytes", size_bytes)
        arguments = _make_id(run_id, frame_id, tag), words, len(segments)
        if checksum is None:
            return check_status(library.tfb_publish_piece(self._handle, *arguments))
        checksum = check_unsigned("checksum", checksum)
        return check_status(
            library.tfb_publish_piece_with_checksum(self._handle, *arguments, checksum)
        )

    def loan_buffer(self, size_bytes: int) -> PieceLoan | None:
        """Returns None if the region has no free range of size_bytes."""
        size_bytes = check_unsigned("size_bytes", size_bytes)
        lease = _native.Lease(self._handle, library.tfb_cancel_loan)
        try:
            output = ctypes.byref(lease.pointer)
            status = library.tfb_loan_buffer(lease.handle.pointer, size_bytes, output)
            return PieceLoan(lease, size_bytes) if check_status(status) else None
        finally:
            del lease  # A traceback must not keep the buffer open.

    def publish_loan(
        self,
        run_id: int,
        frame_id: int,
        loan: PieceLoan,
        tag: int = 0,
        size_bytes: int | None = None,
        checksum: int | None = None,
    ) -> bool:
        """Publishes the payload, or its first size_bytes. See publish_piece for checksum."""
        # No local variable names the lease, since a traceback would then keep the buffer open.
        if loan._lease is None or loan._lease.handle is not self._handle:
            raise ValueError("the loan is published already, or is from another producer")
        piece_id = _make_id(run_id, frame_id, tag)
        size = (
            loan.payload.nbytes if size_bytes is None else check_unsigned("size_bytes", size_bytes)
        )
        publish, arguments = library.tfb_publish_loan, [piece_id, loan._lease.pointer, size]
        if checksum is not None:
            publish = library.tfb_publish_loan_with_checksum
            arguments.append(check_unsigned("checksum", checksum))
        loan.payload.flags.writeable = False
        status, *_ = itertools.chain(
            defer_call(publish, loan._lease.handle, *arguments),
            defer_call(setattr, loan._lease.pointer, "value", None),
            defer_call(setattr, loan, "_lease", None),
            defer_call(setattr, loan, "_payload", None),
        )
        return check_status(status)

    def skip_frame(self, run_id: int, frame_id: int, tag: int = 0) -> bool:
        piece_id = _make_id(run_id, frame_id, tag)
        return check_status(library.tfb_skip_frame(self._handle, piece_id))

    def report_overflow(self, run_id: int, frame_id: int, tag: int = 0) -> bool:
        piece_id = _make_id(run_id, frame_id, tag)
        return check_status(library.tfb_report_overflow(self._handle, piece_id))

    def finish_run(self, run_id: int, last_frame_id: int) -> None:
        """Declares this readout's last frame, so that a planned end waits for no later one."""
        ids = check_unsigned("run_id", run_id), check_unsigned("last_frame_id", last_frame_id)
        check_status(library.tfb_finish_run(self._handle, *ids))

    def poll_events(self) -> list[PieceEvent]:
        """Returns all pending events. An exception from a signal handler loses none."""
        events, polled = self._events, self._polled_event
        output = ctypes.byref(polled)
        # Each event is converted once, so that calls which are often interrupted make progress.
        while polled.outcome != _NO_OUTCOME or check_status(
            library.tfb_poll_event(self._handle, output)
        ):
            _ = RUN_ALL in itertools.chain(
                defer_call(events.append, _convert_event(polled)),
                defer_call(setattr, polled, "outcome", _NO_OUTCOME),
            )
        if not events:
            return []
        _ = RUN_ALL in defer_call(setattr, self, "_events", [])
        return events

    def _has_polled_events(self) -> bool:
        return bool(self._events) or self._polled_event.outcome != _NO_OUTCOME

    def wait_for_events(self, timeout_s: float | None = None) -> bool:
        return self._has_polled_events() or _native.wait_for_success(
            lambda timeout_ns: library.tfb_wait_for_events(self._handle, timeout_ns),
            timeout_s,
            ends_at_signal=True,
        )

    def prepare_to_wait(self) -> bool:
        return not self._has_polled_events() and check_status(
            library.tfb_prepare_to_wait(self._handle)
        )

    def get_event_descriptor(self) -> int:
        return int(library.tfb_get_producer_descriptor(self._handle))

    def get_run(self) -> RunAnnouncement:
        run = _native.Run()
        library.tfb_get_run(self._handle, ctypes.byref(run))
        end_frame_id = run.end_frame_id if run.has_end_frame_id else None
        return RunAnnouncement(run.run_id, run.first_frame_id, end_frame_id, bool(run.is_active))

    def is_sender_running(self) -> bool:
        return check_status(library.tfb_check_sender_running(self._handle))
