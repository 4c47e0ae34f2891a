"""Resolves the targets and peers of an event to processes."""

import asyncio
from collections import Counter
from itertools import chain, islice

from tfb_cluster.faults.leader_log import LeaderLog
from tfb_cluster.launch.cluster import Cluster
from tfb_cluster.scenario import Event, ProcessId, RangeTarget, ReplicaTarget, Role, Target

# If the last known leader is itself under a fault, an event waits this long for its successor.
_ELECTION_TIMEOUT_S = 1.0
# Hosts choose the replica this long before the event, which exceeds the difference of their
# clocks. Otherwise a late host could see the successor of the leader that another has just hit.
_MULTI_HOST_LEAD_S = 0.5


class TargetResolver:
    def __init__(self, cluster: Cluster) -> None:
        self.isolation_counts: Counter[ProcessId] = Counter()
        self._cluster = cluster
        self._leader_log = LeaderLog(cluster.layout.get_log_file(Role.SCHEDULER))
        self._chosen_replicas: list[asyncio.Future[list[ProcessId]]] = [
            asyncio.Future() for _ in cluster.scenario.events
        ]
        self._has_replica = bool(cluster.list_processes(Role.SCHEDULER))

    async def wait_for_targets(self, event_index: int) -> tuple[list[ProcessId], list[ProcessId]]:
        """Returns, at the time of the event, its targets on this host and its peers."""
        event = self._cluster.scenario.events[event_index]
        timeline = self._cluster.timeline
        is_single_host = self._cluster.placement.is_single_host()
        await timeline.sleep_until(event.at_s - (0 if is_single_host else _MULTI_HOST_LEAD_S))
        replicas: list[ProcessId] = []
        kinds = set(ReplicaTarget) & {*event.target, *event.peer}
        chosen: list[ProcessId] = []
        if ReplicaTarget.PREVIOUS in kinds:
            chosen += await self._chosen_replicas[event_index - 1]
        elif kinds and self._has_replica:
            replicas = await self._list_replicas(timeout_s=_ELECTION_TIMEOUT_S * is_single_host)
        leaders, followers = replicas[:1], iter(replicas[1:])

        def resolve_target(target: Target) -> list[ProcessId]:
            if isinstance(target, RangeTarget):
                return target.list_processes()
            if target == ReplicaTarget.PREVIOUS:
                return chosen
            choice = leaders if target == ReplicaTarget.LEADER else list(islice(followers, 1))
            chosen.extend(choice)
            return choice

        targets, peers = (
            list(dict.fromkeys(chain.from_iterable(map(resolve_target, side))))
            for side in (event.target, event.peer)
        )
        self._chosen_replicas[event_index].set_result(chosen)
        await timeline.sleep_until(event.at_s)
        return self._select_local_targets(event, targets), peers

    def _select_local_targets(self, event: Event, targets: list[ProcessId]) -> list[ProcessId]:
        if event.trigger and targets[0] not in self._cluster.processes:
            return []  # Only the host of the first target arms a trigger, so that it fires once.
        return [target for target in targets if target in self._cluster.processes]

    async def _list_replicas(self, timeout_s: float) -> list[ProcessId]:
        """Returns the leader, then the followers; empty if this host never knew a leader."""
        deadline_s = self._cluster.timeline.get_time() + timeout_s
        replicas = self._cluster.scenario.list_processes(Role.SCHEDULER)
        while (index := self._leader_log.get_leader_index()) is not None:
            if (
                not self._is_faulty(replicas[index])
                or self._cluster.timeline.get_time() > deadline_s
            ):
                followers = replicas[index + 1 :] + replicas[:index]
                return [replicas[index], *sorted(followers, key=self._is_faulty)]
            await asyncio.sleep(0.001)
        return []

    def _is_faulty(self, replica: ProcessId) -> bool:
        if not self._cluster.placement.is_single_host():
            return False  # All hosts must make the same choice, and know only their own faults.
        is_available = self._cluster.processes[replica].is_available()
        return not is_available or self.isolation_counts[replica] > 0
