"""Runs the events of a scenario at their times, and records them in the manifest."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import replace

from tfb_cluster.errors import SetupError
from tfb_cluster.faults import audit_faults, process_faults
from tfb_cluster.faults.active_fault import ActiveFault
from tfb_cluster.faults.cpu_limit import limit_cpus
from tfb_cluster.faults.drain import assign_receivers, drain_receivers
from tfb_cluster.faults.targets import TargetResolver
from tfb_cluster.faults.trigger_file import TriggerFile
from tfb_cluster.launch.cluster import Cluster
from tfb_cluster.manifest import Fault
from tfb_cluster.network.packet_faults import PacketFaults
from tfb_cluster.network.resets import reset_connections
from tfb_cluster.scenario import EMULATOR_ROLE_BY_ACTION, Action, Event, ProcessId
from tfb_cluster.scenario_writer import describe_processes

_TRIGGER_POLL_PERIOD_S = 0.002


class Injector:
    """Create it before the receivers start."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._timeline = cluster.timeline
        self._events = cluster.scenario.events
        self._resolver = TargetResolver(cluster)
        self._packet_faults = PacketFaults(cluster)
        self._trigger_indexes = [i for i, event in enumerate(self._events) if event.trigger]
        self._trigger_file = TriggerFile(cluster.layout.trigger_file, len(self._trigger_indexes))
        self._is_cleaning_up = asyncio.Event()
        self._handlers: dict[Action, Callable[[ActiveFault], Awaitable[None]]] = {
            Action.KILL: process_faults.end_processes,
            Action.TERMINATE: process_faults.end_processes,
            Action.PAUSE: process_faults.pause_processes,
            Action.WIPE: process_faults.replace_data_directories,
            Action.ROLLBACK: process_faults.replace_data_directories,
            Action.DRAIN: drain_receivers,
            Action.ASSIGN_RECEIVERS: assign_receivers,
            Action.ISOLATE: self._isolate_nodes,
            Action.PARTITION: self._packet_faults.apply_fault,
            Action.DELAY: self._packet_faults.apply_fault,
            Action.LOSS: self._packet_faults.apply_fault,
            Action.REORDER: self._packet_faults.apply_fault,
            Action.LIMIT_LINK: self._packet_faults.apply_fault,
            Action.LIMIT_PACKET_RATE: self._packet_faults.apply_fault,
            Action.LIMIT_CPU: limit_cpus,
            Action.RESET_CONNECTIONS: reset_connections,
            Action.BRIEF_DRAIN: audit_faults.drain_briefly,
            Action.DUPLICATE: audit_faults.duplicate_receivers,
            Action.RETIRE: audit_faults.retire_receivers,
            Action.SWAP_DISK: audit_faults.swap_disks,
        }

    async def prepare_faults(self) -> None:
        await self._packet_faults.prepare_faults()

    async def run_events(self) -> None:
        """Returns when every fault is undone."""
        indexes = [index for index, event in enumerate(self._events) if self._is_pending(event)]
        await asyncio.gather(*map(self._run_event, indexes))

    def begin_cleanup(self) -> None:
        """Undoes the faults that are still in force."""
        self._timeline.manifest.cleanup_s = self._timeline.get_time()
        self._is_cleaning_up.set()

    def _is_pending(self, event: Event) -> bool:
        """A restarted host skips the faults that it missed, but its emulators follow their plan."""
        if event.action in self._handlers:
            return event.at_s >= self._timeline.get_time()
        recorded_events = (record.event for record in self._timeline.manifest.faults)
        return replace(event, target=()) not in recorded_events

    async def _run_event(self, index: int) -> None:
        event = self._events[index]
        try:
            if event.action in self._handlers:
                await self._inject_fault(index, event)
            else:
                await self._record_planned_event(event)
        except SetupError as error:
            self._timeline.report_error(f"{event.action} with at_s = {event.at_s:g}: {error}")

    async def _record_planned_event(self, event: Event) -> None:
        """Records an event that the emulators, or run control, apply from the plan."""
        targets = []
        if event.action in EMULATOR_ROLE_BY_ACTION:
            targets = self._cluster.scenario.list_emulator_targets(event)
            targets = [target for target in targets if target in self._cluster.processes]
            if not targets:
                return
        await self._timeline.sleep_until(event.at_s)
        record = self._add_record(event, targets, [], event.at_s)
        if event.action == Action.PUBLISH_STRAY_PIECE:
            record.end_s = event.at_s
        elif event.duration_s is not None:
            record.end_s = event.end_s

    async def _inject_fault(self, index: int, event: Event) -> None:
        if event.action in (Action.ROLLBACK, Action.SWAP_DISK):
            await self._timeline.sleep_until(max(0.0, event.at_s - event.copy_age_s))
            await process_faults.copy_data_directories(self._cluster, index)
        targets, peers = await self._resolver.wait_for_targets(index)
        if not targets:
            if self._cluster.placement.is_single_host():
                raise SetupError("no scheduler has logged a leader")
            return
        start_s = self._timeline.get_time()
        if event.trigger:
            targets, start_s = await self._wait_for_trigger(index, targets)
        record = self._add_record(event, targets, peers, start_s)
        await self._handlers[event.action](
            ActiveFault(self._cluster, index, record, self._is_cleaning_up)
        )
        if not self._is_cleaning_up.is_set():
            record.end_s = self._timeline.get_time()
            self._report_record("end of ", record)

    async def _wait_for_trigger(
        self, index: int, targets: list[ProcessId]
    ) -> tuple[list[ProcessId], float]:
        """Returns the receiver that has signalled itself, and the time at which it did."""
        event, record_index = self._events[index], self._trigger_indexes.index(index)
        assert event.trigger is not None
        self._trigger_file.arm_record(
            record_index,
            event.trigger,
            process_faults.SIGNAL_BY_ACTION[event.action],
            (target.index for target in targets),
        )
        while (firing := self._trigger_file.get_firing(record_index)) is None:
            if self._is_cleaning_up.is_set():
                self._trigger_file.disarm_record(record_index)
                raise SetupError(f'no targeted receiver reached trigger = "{event.trigger}"')
            await asyncio.sleep(_TRIGGER_POLL_PERIOD_S)
        receiver = replace(targets[0], index=firing.receiver_index)
        return [receiver], self._timeline.convert_time(firing.monotonic_ns)

    async def _isolate_nodes(self, fault: ActiveFault) -> None:
        self._resolver.isolation_counts.update(fault.record.targets)
        await self._packet_faults.apply_fault(fault)
        self._resolver.isolation_counts.subtract(fault.record.targets)

    def _add_record(
        self, event: Event, targets: list[ProcessId], peers: list[ProcessId], start_s: float
    ) -> Fault:
        record = Fault(replace(event, target=(), peer=()), targets, peers, start_s)
        self._timeline.manifest.faults.append(record)
        asyncio.get_running_loop().call_soon(self._report_record, "", record)
        return record

    def _report_record(self, prefix: str, record: Fault) -> None:
        event = record.event
        words = [f"{prefix}{event.action}", *describe_processes(record.targets)]
        if record.peers:
            words += ["to" if event.one_way else "and", *describe_processes(record.peers)]
        if event.trigger:
            words.append(f"({event.trigger})")
        self._timeline.report_event(" ".join(words))
