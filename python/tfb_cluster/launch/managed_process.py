"""One node or emulator across its restarts, under faults that may overlap."""

import asyncio
import signal
from collections.abc import Awaitable, Callable
from pathlib import Path

from tfb_cluster.launch.children import Child, ChildExit
from tfb_cluster.scenario import ProcessId

# A receiver that reaches a trigger signals itself, and the launcher learns of it a moment later.
_EXIT_CLASSIFICATION_DELAY_S = 0.05
_SUPERSEDED_EXIT_CODE = 4


class ManagedProcess:
    """Runs while no fault keeps it down, and is stopped while any fault pauses it."""

    def __init__(
        self,
        process_id: ProcessId,
        data_directory: Path,
        spawn_child: Callable[[ProcessId], Awaitable[Child]],
        report_exit: Callable[[ProcessId, int, bool], None],
    ) -> None:
        self.process_id = process_id
        self.data_directory = data_directory
        # Set while a second process has this name. Then one of them is expected to exit for good.
        self.on_superseded: Callable[[], None] | None = None
        self.child: Child | None = None
        self.exited_cpu_s = 0.0  # Of the earlier children.
        self._spawn_child = spawn_child
        self._report_exit = report_exit
        self._down_count = 1  # The first release_down() starts the process.
        self._pause_count = 0
        self._expected_exit_codes: set[int] = set()  # Of the current child.
        self._start_lock = asyncio.Lock()

    def is_available(self) -> bool:
        return self._down_count == 0 and self._pause_count == 0

    def hold_down(self, number: signal.Signals, is_sent: bool = False) -> None:
        """Ends the process with the signal `number`, unless it has sent that to itself."""
        self._down_count += 1
        self._expected_exit_codes |= {-number, 0} if number == signal.SIGTERM else {-number}
        if not is_sent:
            self._send_signal(number)

    async def release_down(self) -> None:
        """Undoes one hold_down(). After the last one, waits for the exit and starts the process."""
        self._down_count -= 1
        async with self._start_lock:
            if self._down_count > 0 or (self.child is not None and not self._expected_exit_codes):
                return
            await self.wait_for_exit()
            if self._down_count == 0:
                await self._start_child()

    def hold_paused(self) -> None:
        self._pause_count += 1
        self._send_signal(signal.SIGSTOP)

    def release_paused(self) -> None:
        self._pause_count -= 1
        if self._pause_count == 0:
            self._send_signal(signal.SIGCONT)

    async def wait_for_exit(self) -> None:
        if self.child is not None:
            await self.child.wait_for_exit()

    async def _start_child(self) -> None:
        expected_exit_codes: set[int] = set()
        self._expected_exit_codes = expected_exit_codes
        self.child = await self._spawn_child(self.process_id)
        self.child.exit_future.add_done_callback(
            lambda future: self._handle_exit(future.result(), expected_exit_codes)
        )
        if expected_exit_codes:  # A fault began during the spawn.
            expected_exit_codes.add(-signal.SIGKILL)
            self._send_signal(signal.SIGKILL)
        elif self._pause_count > 0:
            self._send_signal(signal.SIGSTOP)

    def _handle_exit(self, child_exit: ChildExit, expected_exit_codes: set[int]) -> None:
        self.exited_cpu_s += child_exit.cpu_s
        exit_code = child_exit.exit_code
        if exit_code == _SUPERSEDED_EXIT_CODE and self.on_superseded is not None:
            self._down_count += 1
            expected_exit_codes.add(exit_code)
            self.on_superseded()

        def report_exit() -> None:
            self._report_exit(self.process_id, exit_code, exit_code in expected_exit_codes)

        if exit_code in expected_exit_codes:
            report_exit()
        else:
            asyncio.get_running_loop().call_later(_EXIT_CLASSIFICATION_DELAY_S, report_exit)

    def _send_signal(self, number: signal.Signals) -> None:
        if self.child is not None:
            self.child.send_signal(number)
