"""Spawns child processes in parallel, and reports their exits to the asyncio event loop."""

import asyncio
import os
import resource
import signal
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TextIO

from tfb_cluster.errors import SetupError
from tfb_cluster.launch.libc import spawn_process

_SPAWN_THREAD_COUNT = 8


@dataclass(frozen=True)
class ChildExit:
    exit_code: int  # The negated signal number if a signal ended the process.
    cpu_s: float


@dataclass(frozen=True)
class Child:
    pid: int
    exit_future: "asyncio.Future[ChildExit]"

    def is_running(self) -> bool:
        return not self.exit_future.done()

    def send_signal(self, number: signal.Signals) -> None:
        """Also signals the processes that the child has forked."""
        if self.is_running():  # Its pid cannot be reused before it is reaped.
            os.killpg(self.pid, number)

    async def wait_for_exit(self) -> ChildExit:
        return await asyncio.shield(self.exit_future)


@dataclass(frozen=True)
class CommandResult:
    exit_code: int
    stdout: str
    stderr: str


class Children:
    """Create it inside the running event loop.

    Each child has a pidfd. With SIGCHLD, thousands of exits overflow asyncio's wake-up socket.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._executor = ThreadPoolExecutor(_SPAWN_THREAD_COUNT)
        self._running: set[Child] = set()
        _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

    async def spawn_child(self, arguments: Sequence[object], stdout: int, stderr: int) -> Child:
        pid = await self._loop.run_in_executor(
            self._executor, spawn_process, arguments, stdout, stderr
        )
        child = Child(pid, self._loop.create_future())
        descriptor = os.pidfd_open(pid)
        self._loop.add_reader(descriptor, self._reap_child, child, descriptor)
        self._running.add(child)
        return child

    async def run_command(self, *arguments: object) -> CommandResult:
        with _create_capture_file() as stdout, _create_capture_file() as stderr:
            child = await self.spawn_child(arguments, stdout.fileno(), stderr.fileno())
            try:
                exit_code = (await child.wait_for_exit()).exit_code
            finally:
                child.send_signal(signal.SIGKILL)
            stdout.seek(0)
            stderr.seek(0)
            return CommandResult(exit_code, stdout.read(), stderr.read())

    async def run_checked_command(self, *arguments: object) -> str:
        """Returns the standard output, or raises SetupError."""
        result = await self.run_command(*arguments)
        if result.exit_code != 0:
            raise SetupError(
                f"`{' '.join(map(str, arguments))}` {describe_exit(result.exit_code)}: "
                f"{(result.stderr or result.stdout).strip()[:2000]}"
            )
        return result.stdout

    async def kill_children(self) -> None:
        self._executor.shutdown(cancel_futures=True)
        children = list(self._running)
        for child in children:
            child.send_signal(signal.SIGKILL)
        for child in children:
            await child.wait_for_exit()

    def _reap_child(self, child: Child, descriptor: int) -> None:
        self._loop.remove_reader(descriptor)
        os.close(descriptor)
        self._running.remove(child)
        _, status, usage = os.wait4(child.pid, 0)
        cpu_s = usage.ru_utime + usage.ru_stime
        child.exit_future.set_result(ChildExit(os.waitstatus_to_exitcode(status), cpu_s))


def describe_exit(exit_code: int) -> str:
    if exit_code < 0:
        return f"was ended by signal {-exit_code} ({signal.strsignal(-exit_code)})"
    return f"exited with status {exit_code}"


def _create_capture_file() -> TextIO:
    return open(os.memfd_create("output"), errors="replace")
