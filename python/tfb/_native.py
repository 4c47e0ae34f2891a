"""The declarations of include/tfb/tfb.h, and the ownership of native memory.

A signal handler can raise between any two instructions; see _atomic.py. So the owner of a native
object exists before the call that takes it, and that call writes straight into the owner.
"""

from __future__ import annotations

import ctypes
import functools
import itertools
import math
import operator
import os
import time
from collections.abc import Callable
from ctypes import (
    POINTER,
    c_char_p,
    c_double,
    c_int,
    c_int64,
    c_size_t,
    c_uint32,
    c_uint64,
    c_void_p,
)
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar, Union

import numpy as np
import numpy.typing as npt

from tfb._atomic import Steps, defer_call

if TYPE_CHECKING:
    ByteArray = npt.NDArray[np.uint8]
else:
    ByteArray = np.ndarray  # NumPy 1.20 has no NDArray.
PathArgument = Union[str, os.PathLike[str]]

_STATUS_INVALID_ARGUMENT = -2
# Python runs signal handlers only between native calls.
_MAX_NATIVE_WAIT_S = 0.25


class TfbError(RuntimeError):
    """A buffer or a recording cannot be used. Misuse raises ValueError instead."""


class PieceId(ctypes.Structure):
    _fields_ = (("run_id", c_uint64), ("frame_id", c_uint64), ("tag", c_uint64))


class PieceEvent(ctypes.Structure):
    _fields_ = (("id", PieceId), ("is_release", c_uint32), ("outcome", c_uint32))


class Run(ctypes.Structure):
    _fields_ = (
        ("run_id", c_uint64),
        ("first_frame_id", c_uint64),
        ("end_frame_id", c_uint64),
        ("has_end_frame_id", c_uint32),
        ("is_active", c_uint32),
    )


class Frame(ctypes.Structure):
    _fields_ = (
        ("run_id", c_uint64),
        ("frame_id", c_uint64),
        ("pieces", c_void_p),
        ("piece_count", c_uint32),
        ("is_possible_redelivery", c_uint32),
    )


class HeldPiece(ctypes.Structure):
    _fields_ = (("id", PieceId), ("segments", POINTER(c_uint64)), ("segment_count", c_size_t))


# Return type and argument types. c_int is a tfb_status or a descriptor.
_SIGNATURES: dict[str, tuple[type | None, list[type]]] = {
    "get_last_error": (c_char_p, []),
    "get_outcome_name": (c_char_p, [c_uint32]),
    "open_producer": (c_int, [c_char_p, c_int64, c_void_p]),
    "close_producer": (None, [c_void_p]),
    "get_producer_region": (c_void_p, [c_void_p, c_void_p]),
    "prefault_producer_region": (c_int, [c_void_p]),
    "get_held_pieces": (c_int, [c_void_p, c_void_p, c_void_p]),
    "publish_piece": (c_int, [c_void_p, c_void_p, c_void_p, c_size_t]),
    "loan_buffer": (c_int, [c_void_p, c_size_t, c_void_p]),
    "publish_loan": (c_int, [c_void_p, c_void_p, c_void_p, c_size_t]),
    "publish_piece_with_checksum": (c_int, [c_void_p, c_void_p, c_void_p, c_size_t, c_uint64]),
    "publish_loan_with_checksum": (c_int, [c_void_p, c_void_p, c_void_p, c_size_t, c_uint64]),
    "compute_piece_checksum": (c_uint64, [c_void_p, c_size_t]),
    "cancel_loan": (c_int, [c_void_p, c_void_p]),
    "finish_run": (c_int, [c_void_p, c_uint64, c_uint64]),
    "skip_frame": (c_int, [c_void_p, c_void_p]),
    "report_overflow": (c_int, [c_void_p, c_void_p]),
    "poll_event": (c_int, [c_void_p, c_void_p]),
    "wait_for_events": (c_int, [c_void_p, c_int64]),
    "prepare_to_wait": (c_int, [c_void_p]),
    "check_sender_running": (c_int, [c_void_p]),
    "get_producer_descriptor": (c_int, [c_void_p]),
    "get_run": (None, [c_void_p, c_void_p]),
    "open_consumer": (c_int, [c_char_p, c_int64, c_void_p]),
    "close_consumer": (None, [c_void_p]),
    "map_consumer_region": (c_int, [c_void_p, c_void_p, c_void_p]),
    "prefault_consumer_region": (c_int, [c_void_p]),
    "acquire_frame": (c_int, [c_void_p, c_int64, c_void_p]),
    "acquire_event": (c_int, [c_void_p, c_int64, c_void_p, c_void_p]),
    "get_sender_name": (c_int, [c_void_p, c_void_p, c_uint64, c_void_p]),
    "release_frame": (c_int, [c_void_p, c_void_p]),
    "abandon_frame": (c_int, [c_void_p, c_void_p]),
    "get_consumer_descriptor": (c_int, [c_void_p]),
    "open_monitor": (c_int, [c_char_p, c_double, c_int64, c_void_p]),
    "close_monitor": (None, [c_void_p]),
    "sample_frame": (c_int, [c_void_p, c_int64, c_void_p]),
    "open_recording": (c_int, [c_char_p, c_void_p]),
    "close_recording": (None, [c_void_p]),
    "read_frame": (c_int, [c_void_p, c_void_p]),
}

# The garbage collector can finalize a Lease in any thread. So the functions that use the state of
# loans and held frames keep the GIL, which makes them mutually exclusive. None of them may wait:
# acquire_frame and acquire_event are called only with timeout_ns=0.
_GIL_HOLDING_FUNCTIONS = (
    "publish_piece",
    "loan_buffer",
    "publish_loan",
    "publish_piece_with_checksum",
    "publish_loan_with_checksum",
    "cancel_loan",
    "poll_event",
    "acquire_frame",
    "acquire_event",
    "get_sender_name",
    "release_frame",
    "abandon_frame",
)


def _load_library() -> ctypes.CDLL:
    """Loads pip's copy, that of this source tree or installation prefix, or the system's."""
    name = "libtfb.so.0"
    directory = Path(__file__).resolve().parent
    paths = [directory / name, directory.parent.parent / "build" / "lib" / name]
    if directory.match("lib*/python3*/*-packages/tfb"):
        paths.append(directory.parents[2] / name)
    loaded = ctypes.CDLL(next((str(path) for path in paths if path.exists()), name))
    gil_holding_library = ctypes.PyDLL(loaded._name)
    for function_name in _GIL_HOLDING_FUNCTIONS:
        setattr(loaded, f"tfb_{function_name}", gil_holding_library[f"tfb_{function_name}"])
    for function_name, (return_type, argument_types) in _SIGNATURES.items():
        function = getattr(loaded, f"tfb_{function_name}")
        function.restype = return_type
        function.argtypes = argument_types
    return loaded


library = _load_library()
# ctypes releases the GIL during this call, which has no effect. time.sleep(0) can take 50 us.
_release_gil = library.tfb_get_last_error


def check_status(status: int) -> bool:
    """Returns True for TFB_OK and False for a positive status; raises for a negative one."""
    if status > 0:
        _release_gil()  # A loop that retries a GIL-holding function must not starve other threads.
    if status >= 0:
        return status == 0
    message = os.fsdecode(library.tfb_get_last_error())
    raise ValueError(message) if status == _STATUS_INVALID_ARGUMENT else TfbError(message)


def check_unsigned(name: str, value: int) -> int:
    """Returns value as an int. ctypes would silently reduce it modulo 2**64."""
    value = operator.index(value)
    if not 0 <= value < 2**64:
        raise ValueError(f"{name}={value} is out of range: expected 0 to {2**64 - 1}")
    return value


def wait_for_success(
    call: Callable[[int], Any], timeout_s: float | None, *, ends_at_signal: bool = False
) -> bool:
    """Repeats call(timeout_ns) until it returns TFB_OK. None means no timeout.

    With ends_at_signal, a call that fails before its timeout_ns is the last one.
    """
    deadline_s = math.inf if timeout_s is None else time.monotonic() + timeout_s
    while True:
        start_time_ns = time.monotonic_ns()
        timeout_ns = int(min(max(deadline_s - time.monotonic(), 0), _MAX_NATIVE_WAIT_S) * 1e9)
        if check_status(call(timeout_ns)):
            return True
        is_interrupted = time.monotonic_ns() - start_time_ns < timeout_ns
        if time.monotonic() >= deadline_s or (ends_at_signal and is_interrupted):
            return False


class _Owner:
    """Calls end_function(*parent_pointers, pointer) when the last reference ends.

    The call is left out if a pointer is NULL, as after the garbage collector has ended the parent.
    """

    # Finalization runs no Python code, which a signal handler's exception could interrupt.
    __del__ = property(operator.attrgetter("_finalize"))
    _finalize: Callable[[], object] = int  # For an interrupted __init__.

    def __init__(self, end_function: Callable[..., object], *parent_pointers: c_void_p) -> None:
        self.pointer = c_void_p()
        self._pointers = (*parent_pointers, self.pointer)
        self._finalize = functools.partial(list, self.defer_end(end_function))

    def defer_end(self, end_function: Callable[..., object]) -> Steps:
        """Returns the steps that call `end_function` in the same way, and clear the pointer."""
        arguments = [filter(None, [pointer]) for pointer in self._pointers]
        return itertools.chain(
            map(end_function, *arguments), defer_call(setattr, self.pointer, "value", None)
        )


class Handle(_Owner):
    """Closes a native object when the last reference ends, so that no array outlives its memory."""

    # Pass the handle itself to a native call: a signal handler may drop every other reference.
    _as_parameter_ = property(operator.attrgetter("pointer"))


class Lease(_Owner):
    """Abandons a frame, or cancels a loan, when no array refers to it."""

    def __init__(self, handle: Handle, end_function: Callable[..., object]) -> None:
        self.handle = handle
        super().__init__(end_function, handle.pointer)


class _Memory:
    def __init__(self, address: int, size_bytes: int, owner: object, is_writable: bool) -> None:
        self.owner = owner
        self.__array_interface__ = {
            "version": 3,
            "typestr": "|u1",
            "shape": (size_bytes,),
            "data": (address, not is_writable),
        }


def make_array(
    address: int, size_bytes: int, owner: object, is_writable: bool = False
) -> ByteArray:
    """Returns a view of native memory that keeps owner alive."""
    return np.asarray(_Memory(address, size_bytes, owner, is_writable))


ClientType = TypeVar("ClientType", bound="BufferClient")


class BufferClient:
    """The part that all clients of a node's buffer share. Not thread-safe."""

    def __init__(
        self, kind: str, data_directory: PathArgument, timeout_s: float | None, *arguments: float
    ) -> None:
        self._data_directory, self._timeout_s = data_directory, timeout_s
        handle = Handle(getattr(library, f"tfb_close_{kind}"))
        open_client = getattr(library, f"tfb_open_{kind}")
        path, output = os.fsencode(data_directory), ctypes.byref(handle.pointer)
        try:
            self._wait_for_buffer(
                lambda timeout_ns: open_client(path, *arguments, timeout_ns, output)
            )
            self._open_handle: Handle | None = handle
        finally:
            del handle  # A traceback must not keep the buffer open.

    def _wait_for_buffer(self, call: Callable[[int], Any]) -> None:
        if not wait_for_success(call, self._timeout_s):
            raise TimeoutError(
                f"no node created its buffer in data_directory={self._data_directory} "
                f"within timeout_s={self._timeout_s}"
            )

    @property
    def _handle(self) -> Handle:
        if self._open_handle is None:
            raise ValueError(f"the {type(self).__name__} is closed")
        return self._open_handle

    def close(self) -> None:
        """Closes the buffer, once no array, unpublished loan or held frame of it is referenced."""
        self._open_handle = None

    def __enter__(self: ClientType) -> ClientType:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
