"""Client library of the time-frame builder; see docs/guide/clients.md."""

from tfb._native import TfbError
from tfb.event_stream import EventStream
from tfb.frames import AcquiredFrame, Frame, FrameConsumer, FrameMonitor, RunEnd, read_recording
from tfb.operator_client import Operator, OperatorError
from tfb.producer import (
    HeldPiece,
    PieceEvent,
    PieceLoan,
    PieceProducer,
    RunAnnouncement,
    compute_piece_checksum,
)

__all__ = [
    "AcquiredFrame",
    "EventStream",
    "Frame",
    "FrameConsumer",
    "FrameMonitor",
    "HeldPiece",
    "Operator",
    "OperatorError",
    "PieceEvent",
    "PieceLoan",
    "PieceProducer",
    "RunAnnouncement",
    "RunEnd",
    "TfbError",
    "compute_piece_checksum",
    "read_recording",
]
