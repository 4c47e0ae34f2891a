"""One event of a scenario, from its injection to its undo."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property

from tfb_cluster.launch.cluster import Cluster
from tfb_cluster.launch.managed_process import ManagedProcess
from tfb_cluster.manifest import Fault


@dataclass(frozen=True)
class ActiveFault:
    cluster: Cluster
    event_index: int  # In the scenario.
    record: Fault  # In the manifest.
    is_cleaning_up: asyncio.Event  # Set after the load, when every fault is undone.

    def list_processes(self) -> list[ManagedProcess]:
        """Returns the same processes at every call, also if a duplicate has replaced one."""
        return self._processes

    @cached_property
    def _processes(self) -> list[ManagedProcess]:
        return [self.cluster.processes[target] for target in self.record.targets]

    async def wait_for_undo(self, start_s: float | None = None) -> None:
        """Returns the event's duration after `start_s` (default: the fault's), or at clean-up."""
        timeout_s = self.record.event.duration_s
        if timeout_s is not None:
            start_s = self.record.start_s if start_s is None else start_s
            timeout_s += start_s - self.cluster.timeline.get_time()
        with suppress(TimeoutError):
            await asyncio.wait_for(self.is_cleaning_up.wait(), timeout_s)
