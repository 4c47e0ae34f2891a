"""Arms the receivers' fault-injection points. The layout is in docs/development/emulators.md."""

import mmap
import signal
import struct
from collections.abc import Iterable
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path

from tfb_cluster.scenario import Trigger

_HEADER = struct.Struct("<8sII")
_RECORD = struct.Struct("<IIIIQ8192s")  # State, point, signal, receiver index, time, targets.


class _State(IntEnum):
    INERT = 0
    ARMED = 1
    CLAIMED = 2
    FIRED = 3


@dataclass(frozen=True)
class Firing:
    receiver_index: int
    monotonic_ns: int


class TriggerFile:
    def __init__(self, path: Path, record_count: int) -> None:
        header = _HEADER.pack(b"TFBFAULT", 1, record_count)
        path.write_bytes(header + bytes(record_count * _RECORD.size))
        with path.open("r+b") as file:
            self._memory = mmap.mmap(file.fileno(), 0)

    def arm_record(
        self, index: int, trigger: Trigger, number: signal.Signals, receiver_indexes: Iterable[int]
    ) -> None:
        bitmap = sum(1 << receiver for receiver in receiver_indexes).to_bytes(8192, "little")
        point = list(Trigger).index(trigger)
        _RECORD.pack_into(
            self._memory, _get_offset(index), _State.INERT, point, number, 0, 0, bitmap
        )
        self._memory[_get_offset(index)] = _State.ARMED

    def disarm_record(self, index: int) -> None:
        if self._memory[_get_offset(index)] == _State.ARMED:
            self._memory[_get_offset(index)] = _State.INERT

    def get_firing(self, index: int) -> Firing | None:
        if self._memory[_get_offset(index)] != _State.FIRED:
            return None
        return Firing(*_RECORD.unpack_from(self._memory, _get_offset(index))[3:5])


def _get_offset(index: int) -> int:
    return _HEADER.size + index * _RECORD.size
