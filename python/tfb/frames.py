"""Reconstruction, monitoring and recordings. The contracts are those of the C++ headers."""

from __future__ import annotations

import atexit
import contextlib
import ctypes
import dataclasses
import functools
import itertools
import operator
import os
import select
import struct
import sys
import weakref
from collections.abc import Callable, Iterator
from types import FrameType
from typing import TYPE_CHECKING, Any, TypeVar

import numpy as np

from tfb import _native
from tfb._atomic import RUN_ALL, Steps, defer_call
from tfb._native import ByteArray, PathArgument, check_status, library

_PIECE_FORMAT = struct.Struct("=4Q")  # tfb_piece
_PIECE_ALIGNMENT_BYTES = 64
_FIELD_NAMES = ("run_id", "frame_id", "pieces", "is_possible_redelivery")


def _copy_aligned(memory: ByteArray) -> ByteArray:
    storage = np.empty(memory.size + _PIECE_ALIGNMENT_BYTES, np.uint8)
    copy = storage[-storage.ctypes.data % _PIECE_ALIGNMENT_BYTES :][: memory.size]
    copy[:] = memory
    return copy


class Frame:
    """A complete frame. pieces maps each sender id, in ascending order, to a read-only array."""

    def __init__(self, address: int, owner: object) -> None:
        """With owner None, the pieces are copies."""
        frame = _native.Frame.from_address(address)
        self.run_id: int = frame.run_id
        self.frame_id: int = frame.frame_id
        table = ctypes.string_at(frame.pieces or 0, frame.piece_count * _PIECE_FORMAT.size)
        entries = list(_PIECE_FORMAT.iter_unpack(table))
        start = min((entry[1] for entry in entries), default=0)
        size_bytes = max((entry[1] + entry[2] for entry in entries), default=0) - start
        memory = _native.make_array(start, size_bytes, owner) if start else np.empty(0, np.uint8)
        if owner is None:
            memory = _copy_aligned(memory)
        memory.flags.writeable = False
        self.pieces: dict[int, ByteArray] = {
            sender_id: memory[payload - start : payload - start + size]
            for sender_id, payload, size, _checksum in entries
        }


def _get_caller_location() -> tuple[object, int] | None:
    """Returns the code and the line that have called the calling function. None for native code."""
    caller = sys._getframe(1).f_back
    return (caller.f_code, caller.f_lineno) if caller else None


def _find_external_caller() -> FrameType | None:
    """Returns the innermost stack frame outside this module. None for native code."""
    caller = sys._getframe().f_back
    while caller is not None and caller.f_globals is globals():
        caller = caller.f_back
    return caller


_GET_INSTRUCTION = operator.attrgetter("f_code", "f_lasti")
# The arguments of one call of sys._getframe, which raises without a stack frame, as at the exit.
_GETFRAME_CALLS = [()]
atexit.register(_GETFRAME_CALLS.clear)


class _ExitCall(functools.partial[None]):
    """The bound __exit__ of a with block, which drops it at its end. No traceback refers to it.

    So its finalizer, which runs no Python code, ends the lease if a signal handler raises first.
    """

    __del__ = property(operator.attrgetter("finalize"))
    finalize: Callable[[], object] = int  # Until __enter__, which follows the look-up of __exit__.
    location: tuple[object, int] | None  # Of that look-up.


class _ExitMethod:
    """Binds a method as an _ExitCall."""

    def __init__(self, function: Callable[..., None]) -> None:
        self._function = function

    def __get__(self, frame: AcquiredFrame | None, _owner: type) -> Callable[..., None]:
        if frame is None:
            return self._function
        call = _ExitCall(self._function, frame)
        call.location = _get_caller_location()
        frame._exit_call = weakref.proxy(call)
        return call


class _EnterMethod:
    """Only the bound method arms an _ExitCall: an ExitStack uses the class, and has none."""

    def __get__(self, frame: AcquiredFrame | None, _owner: type) -> Callable[..., AcquiredFrame]:
        if frame is None:
            return self._enter_stack
        return frame._enter_block

    @staticmethod
    def _enter_stack(frame: AcquiredFrame) -> AcquiredFrame:
        return frame


class AcquiredFrame(Frame):
    """A frame whose slot only this worker holds.

    Its arrays are views of the slot, which other frames reuse after release_frame or abandon_frame:
    copy what must outlive that. A with block releases the frame, or abandons it on an exception.
    """

    __del__ = property(operator.attrgetter("_finalize"))  # It runs no Python code.
    _finalize: Callable[[], object] = int

    def __init__(self, lease: _native.Lease) -> None:
        self._lease: _native.Lease | None = lease
        self._exit_call: Any = None  # A weak proxy of the latest _ExitCall.
        address = lease.pointer.value or 0
        super().__init__(address, lease)
        is_marked = _native.Frame.from_address(address).is_possible_redelivery
        self.is_possible_redelivery = bool(is_marked)
        self._fields = {name: vars(self).pop(name) for name in _FIELD_NAMES}

    def _defer_return(self, leases: list[_native.Lease], caller: FrameType | None) -> Steps:
        """The steps let a signal handler's exception after the acquiring call keep the lease.

        It goes to `leases` if this frame is destroyed unread while `caller` is still at that call.
        """
        if caller is None or self._lease is None:
            return iter(())
        instructions = map(_GET_INSTRUCTION, itertools.starmap(sys._getframe, _GETFRAME_CALLS))
        is_at_call = map(operator.eq, instructions, [_GET_INSTRUCTION(caller)])
        steps = map(leases.append, itertools.compress([self._lease], is_at_call))
        return defer_call(setattr, self, "_finalize", functools.partial(list, steps))

    def __dir__(self) -> set[str]:
        return {*super().__dir__(), *_FIELD_NAMES}

    if not TYPE_CHECKING:

        def __getattr__(self, name):
            """Runs only at the first access of a field."""
            if name not in _FIELD_NAMES:
                raise AttributeError(f"'AcquiredFrame' object has no attribute '{name}'")
            self._finalize = int
            for field_name, value in self._fields.items():
                vars(self).setdefault(field_name, value)
            return self._fields[name]

    def get_sender_names(self) -> dict[int, str]:
        """Maps each sender id of pieces to its name. Raises ValueError unless the frame is held."""
        if self._lease is None:
            raise ValueError(f"frame_id={self.frame_id} is no longer held")
        names = {}
        name = ctypes.c_char_p()
        for sender_id in self.pieces:
            check_status(
                library.tfb_get_sender_name(
                    self._lease.handle, self._lease.pointer, sender_id, ctypes.byref(name)
                )
            )
            names[sender_id] = os.fsdecode(name.value or b"")
        return names

    def release_frame(self) -> None:
        """Says that reconstruction is done. It does nothing if the frame is no longer held."""
        self._end_lease(library.tfb_release_frame)

    def abandon_frame(self) -> None:
        """Counts as a failed delivery: the frame is delivered again."""
        self._end_lease(library.tfb_abandon_frame)

    def _end_lease(self, function: Callable[[ctypes.c_void_p, int], int]) -> None:
        if self._lease is None:
            return
        # Neither a variable that names this frame nor a traceback may keep the buffer open.
        status, *_ = itertools.chain(
            self._lease.defer_end(function),
            defer_call(setattr, self, "_lease", None),
            defer_call(self.pieces.clear),
        )
        check_status(status or 0)

    def _enter_block(self) -> AcquiredFrame:
        self._finalize = int
        if self._lease is not None and self._exit_call is not None:
            with contextlib.suppress(ReferenceError):  # The caller is not a with statement.
                # A debugger also looks up __exit__, and drops it at any time.
                if self._exit_call.location == _get_caller_location():
                    self._exit_call.finalize = self._lease._finalize
        return self

    __enter__ = _EnterMethod()

    @_ExitMethod
    def __exit__(self, exception_type: type | None, *exception: object) -> None:
        if exception_type is None:
            self.release_frame()
        else:
            self.abandon_frame()


@dataclasses.dataclass(frozen=True)
class RunEnd:
    """The consumer has acquired a frame of this run, and will never acquire another."""

    run_id: int


_Event = TypeVar("_Event")
_NO_RUN_ID = 0


class FrameConsumer(_native.BufferClient):
    """One reconstruction worker. Iterating over it acquires frames without end."""

    def __init__(self, data_directory: PathArgument, timeout_s: float | None = 60) -> None:
        super().__init__("consumer", data_directory, timeout_s)
        # It keeps the frame of an interrupted acquire_frame for the next call.
        self._next_lease: _native.Lease | None = None
        self._ended_run_id = ctypes.c_uint64(_NO_RUN_ID)  # The same for acquire_event.
        self._returned_leases: list[_native.Lease] = []  # See AcquiredFrame._defer_return.

    def close(self) -> None:
        self._next_lease = None
        self._returned_leases.clear()
        self._returned_leases = []  # A frame that returns later must not keep the buffer open.
        super().close()

    def get_region(self) -> ByteArray:
        address, size = ctypes.c_size_t(), ctypes.c_size_t()
        outputs = ctypes.byref(address), ctypes.byref(size)
        self._wait_for_buffer(lambda _: library.tfb_map_consumer_region(self._handle, *outputs))
        return _native.make_array(address.value, size.value, self._handle)

    def prefault_region(self) -> None:
        self._wait_for_buffer(lambda _: library.tfb_prefault_consumer_region(self._handle))

    def acquire_frame(self, timeout_s: float | None = None) -> AcquiredFrame | None:
        """An exception from a signal handler loses no frame, and counts as no delivery."""
        frame, handover = self._prepare_frame(timeout_s)
        _ = RUN_ALL in handover
        return frame

    def acquire_event(self, timeout_s: float | None = None) -> AcquiredFrame | RunEnd | None:
        """Like acquire_frame, but also returns the end of each run of which it has had a frame."""
        event, handover = self._prepare_event(timeout_s)
        _ = RUN_ALL in handover
        return event

    def iterate_events(self) -> Iterator[AcquiredFrame | RunEnd]:
        """Yields the results of acquire_event without end."""
        return _EventIterator(self._prepare_event)

    # These three return the same frame or RunEnd again, until the returned steps have run.
    def _prepare_frame(self, timeout_s: float | None) -> tuple[AcquiredFrame | None, Steps]:
        return self._acquire(
            lambda output: int(library.tfb_acquire_frame(self._handle, 0, output)), timeout_s
        )

    def _prepare_event(
        self, timeout_s: float | None
    ) -> tuple[AcquiredFrame | RunEnd | None, Steps]:
        run_id = self._ended_run_id

        def acquire(output: object) -> int:
            return int(library.tfb_acquire_event(self._handle, 0, output, ctypes.byref(run_id)))

        if returned := self._prepare_returned_frame():  # It may be of the ended run.
            return returned
        if run_id.value == _NO_RUN_ID:
            frame, handover = self._acquire(acquire, timeout_s)
            if run_id.value == _NO_RUN_ID:
                return frame, handover
        return RunEnd(run_id.value), defer_call(setattr, run_id, "value", _NO_RUN_ID)

    def _acquire(
        self, call: Callable[[object], int], timeout_s: float | None
    ) -> tuple[AcquiredFrame | None, Steps]:
        if returned := self._prepare_returned_frame():
            return returned
        if self._next_lease is None:
            self._next_lease = _native.Lease(self._handle, library.tfb_abandon_frame)
        pointer = self._next_lease.pointer

        def acquire_now() -> int:
            return call(ctypes.byref(pointer))

        # Python runs signal handlers during this wait, before any frame is taken.
        def wait_and_acquire(timeout_ns: int) -> int:
            poller = select.poll()
            poller.register(self.get_event_descriptor(), select.POLLIN)
            poller.poll(timeout_ns / 1e6)
            return acquire_now()

        if not (pointer or check_status(acquire_now())) and timeout_s != 0:
            _native.wait_for_success(wait_and_acquire, timeout_s)
        if not pointer:
            return None, iter(())
        return self._prepare_handover(
            self._next_lease, defer_call(setattr, self, "_next_lease", None)
        )

    def _prepare_returned_frame(self) -> tuple[AcquiredFrame, Steps] | None:
        leases = self._returned_leases
        while leases and not leases[-1].pointer:  # The garbage collector has ended it.
            leases.pop()
        return self._prepare_handover(leases[-1], defer_call(leases.pop)) if leases else None

    def _prepare_handover(
        self, lease: _native.Lease, removal: Steps
    ) -> tuple[AcquiredFrame, Steps]:
        frame = AcquiredFrame(lease)
        return frame, itertools.chain(
            removal, frame._defer_return(self._returned_leases, _find_external_caller())
        )

    def get_event_descriptor(self) -> int:
        descriptor = int(library.tfb_get_consumer_descriptor(self._handle))
        check_status(descriptor)
        return descriptor

    def __iter__(self) -> Iterator[AcquiredFrame]:
        return _EventIterator(self._prepare_frame)


class _EventIterator(Iterator[_Event]):
    """Unlike a generator, it outlasts a signal handler's exception, and refers to no frame."""

    def __init__(self, prepare: Callable[[None], tuple[_Event | None, Steps]]) -> None:
        self._prepare: Callable[[None], tuple[_Event | None, Steps]] | None = prepare

    def __next__(self) -> _Event:
        if self._prepare is None:
            raise StopIteration
        try:
            event, handover = self._prepare(None)
        except _native.TfbError:
            # The consumer keeps a deleted buffer, whose space the next one may need.
            self._prepare = None
            raise
        if event is None:
            raise StopIteration
        _ = RUN_ALL in handover
        return event


class FrameMonitor(_native.BufferClient):
    """Samples a fraction of the saved frames, without holding a slot."""

    def __init__(
        self, data_directory: PathArgument, fraction: float = 1, timeout_s: float | None = 60
    ) -> None:
        super().__init__("monitor", data_directory, timeout_s, fraction)

    def sample_frame(self, timeout_s: float | None = None) -> Frame | None:
        """Returns a copy, which stays valid."""
        address = ctypes.c_size_t()
        output = ctypes.byref(address)
        _native.wait_for_success(
            lambda timeout_ns: library.tfb_sample_frame(self._handle, timeout_ns, output),
            timeout_s,
        )
        return Frame(address.value, None) if address else None


class _RecordingIterator(Iterator[Frame]):
    """Unlike a generator, it continues after a signal handler's exception, and skips no frame."""

    def __init__(self, path: PathArgument) -> None:
        self._path = path
        self._handle: _native.Handle | None = _native.Handle(library.tfb_close_recording)
        self._frame_address = ctypes.c_size_t()  # Of a frame that is read but not returned, or 0.

    def __next__(self) -> Frame:
        handle, address = self._handle, self._frame_address
        if handle is None:
            raise StopIteration
        try:
            if not handle.pointer:
                path = os.fsencode(self._path)
                check_status(library.tfb_open_recording(path, ctypes.byref(handle.pointer)))
            if not (address or check_status(library.tfb_read_frame(handle, ctypes.byref(address)))):
                raise StopIteration
        except (_native.TfbError, StopIteration):
            self._handle = None
            raise
        frame = Frame(address.value, handle)
        _ = RUN_ALL in defer_call(setattr, address, "value", 0)
        return frame


def read_recording(path: PathArgument) -> Iterator[Frame]:
    """Yields the verified frames of a recording, as views of the file that stay valid.

    Raises TfbError at the first frame that is truncated or corrupt.
    """
    return _RecordingIterator(path)
