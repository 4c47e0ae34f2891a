"""The C library calls that Python 3.11 lacks, or makes while it holds the interpreter lock."""

import ctypes
import os
import signal
from collections.abc import Sequence
from pathlib import Path

CLONE_NEWNS = 0x00020000
CLONE_NEWIPC = 0x08000000
CLONE_NEWUSER = 0x10000000
CLONE_NEWPID = 0x20000000
CLONE_NEWNET = 0x40000000
MS_REC = 0x4000
MS_SLAVE = 0x80000

_MNT_DETACH = 2
_PR_SET_PDEATHSIG = 1
_POSIX_SPAWN_SETPGROUP = 2
_POSIX_SPAWN_SETSIGDEF = 4
# Holds posix_spawnattr_t, posix_spawn_file_actions_t or sigset_t.
_OpaqueStructure = ctypes.c_uint64 * 128

_libc = ctypes.CDLL(None, use_errno=True)


def _check_result(result: int, operation: str) -> None:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), operation)


def unshare_namespaces(flags: int) -> None:
    _check_result(_libc.unshare(flags), f"unshare({flags:#x})")


def set_namespace(descriptor: int) -> None:
    _check_result(_libc.setns(descriptor, 0), "setns")


def mount_file_system(kind: str, path: Path, flags: int = 0, options: str = "") -> None:
    name = os.fsencode(kind)
    result = _libc.mount(name, bytes(path), name, ctypes.c_ulong(flags), options.encode())
    _check_result(result, f"mount {kind} on {path}")


def unmount_file_system(path: Path) -> None:
    _check_result(_libc.umount2(bytes(path), _MNT_DETACH), f"unmount {path}")


def set_parent_death_signal(number: signal.Signals) -> None:
    _check_result(_libc.prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(number)), "prctl")


def _create_spawn_attributes() -> "ctypes.Array[ctypes.c_uint64]":
    """Children get their own process group, and none of the signals that Python ignores."""
    attributes, signals = _OpaqueStructure(), _OpaqueStructure()
    _libc.posix_spawnattr_init(attributes)
    _libc.sigaddset(signals, signal.SIGPIPE)
    _libc.sigaddset(signals, signal.SIGXFSZ)
    _libc.posix_spawnattr_setsigdefault(attributes, signals)
    _libc.posix_spawnattr_setflags(attributes, _POSIX_SPAWN_SETPGROUP | _POSIX_SPAWN_SETSIGDEF)
    return attributes


_spawn_attributes = _create_spawn_attributes()


def spawn_process(arguments: Sequence[object], stdout: int, stderr: int) -> int:
    """Returns the process id. Unlike os.posix_spawn, it lets other threads run until the exec."""
    encoded = [os.fsencode(str(argument)) for argument in arguments]
    vector = (ctypes.c_char_p * (len(encoded) + 1))(*encoded, None)
    environment = ctypes.c_void_p.in_dll(_libc, "environ")
    actions, pid = _OpaqueStructure(), ctypes.c_int()
    _libc.posix_spawn_file_actions_init(actions)
    _libc.posix_spawn_file_actions_adddup2(actions, stdout, 1)
    _libc.posix_spawn_file_actions_adddup2(actions, stderr, 2)
    error = _libc.posix_spawnp(
        ctypes.byref(pid), encoded[0], actions, _spawn_attributes, vector, environment
    )
    _libc.posix_spawn_file_actions_destroy(actions)
    if error:
        raise OSError(error, os.strerror(error), str(arguments[0]))
    return pid.value
