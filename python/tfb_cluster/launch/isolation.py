"""Confines a run to its own namespaces, so that it leaves nothing behind however it ends.

The command forks once. The child is process 1 of a new PID namespace: when it exits, the kernel
ends every process of the run and frees its mounts, shared memory, devices and firewall rules. If
either of the two processes is killed, the other removes the run's files.
"""

import os
import shutil
import signal
import sys
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NoReturn

from tfb_cluster.errors import InputError, SetupError, print_error
from tfb_cluster.launch import libc

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def run_isolated(
    function: Callable[[], int], scratch_directories: Sequence[Path], has_own_network: bool
) -> int:
    """Returns the result of `function` in new namespaces, and removes `scratch_directories`."""
    try:
        _enter_user_namespace()
        libc.unshare_namespaces(libc.CLONE_NEWPID)
        sys.stdout.flush()
        pid = os.fork()
        if pid == 0:
            _run_init_process(function, scratch_directories, has_own_network)
        for number in STOP_SIGNALS:
            signal.signal(number, lambda received, _: os.kill(pid, received))
        exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        return exit_code if exit_code >= 0 else 128 - exit_code
    finally:
        _remove_directories(scratch_directories)


@contextmanager
def mount_tmpfs(directory: Path) -> Iterator[None]:
    """Mounts memory on `directory`. Only the processes of the run see it."""
    directory.mkdir(exist_ok=True)
    libc.mount_file_system("tmpfs", directory, options="size=90%,mode=0700")
    try:
        yield
    finally:
        libc.unmount_file_system(directory)
        directory.rmdir()


def exit_on_stop_signals() -> None:
    """Process 1 of a namespace ignores a signal for which it has no handler."""
    for number in STOP_SIGNALS:
        signal.signal(number, lambda received, _: sys.exit(128 + received))


def raise_priority() -> None:
    """Keeps faults on time on a busy machine. Children and new threads do not inherit it."""
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, os.sched_param(0))
        os.setpriority(os.PRIO_PROCESS, 0, -15)


def _enter_user_namespace() -> None:
    user_id, group_id = os.geteuid(), os.getegid()
    if user_id != 0:
        libc.unshare_namespaces(libc.CLONE_NEWUSER)
        Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")


def _run_init_process(
    function: Callable[[], int], scratch_directories: Sequence[Path], has_own_network: bool
) -> NoReturn:
    exit_code = 2
    try:
        exit_on_stop_signals()
        libc.set_parent_death_signal(signal.SIGTERM)
        os.setpgid(0, 0)  # A SIGKILL for the command's process group must not hit both processes.
        network_flag = libc.CLONE_NEWNET if has_own_network else 0
        libc.unshare_namespaces(libc.CLONE_NEWNS | libc.CLONE_NEWIPC | network_flag)
        libc.mount_file_system("none", Path("/"), libc.MS_REC | libc.MS_SLAVE)
        libc.mount_file_system("proc", Path("/proc"))
        exit_code = function()
    except SystemExit as request:
        exit_code = int(request.code or 0)
    except (InputError, SetupError, OSError) as error:
        print_error(error)
    except BaseException:
        traceback.print_exc()
    finally:
        for number in STOP_SIGNALS:
            signal.signal(number, signal.SIG_IGN)
        _remove_directories(scratch_directories)
        with suppress(OSError):
            sys.stdout.flush()
        os._exit(exit_code)


def _remove_directories(directories: Sequence[Path]) -> None:
    for directory in directories:
        shutil.rmtree(directory, ignore_errors=True)
