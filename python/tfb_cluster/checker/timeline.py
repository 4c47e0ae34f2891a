"""Derives from the injected faults what each node could do, and when."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise

from tfb_cluster.checker import limits
from tfb_cluster.checker.intervals import Interval, IntervalSet
from tfb_cluster.index_ranges import merge_indexes
from tfb_cluster.scenario import Action, Event, ProcessId, Role, Scenario

DISK_LOSS_ACTIONS = frozenset({Action.WIPE, Action.ROLLBACK, Action.SWAP_DISK})
EXIT_ACTIONS = DISK_LOSS_ACTIONS | {Action.KILL, Action.TERMINATE}
STOP_ACTIONS = EXIT_ACTIONS | {Action.PAUSE}


def _format_processes(processes: Collection[ProcessId]) -> str:
    return ", ".join(
        f"{role}-{indexes[0]}" + (f" to {indexes[-1]}" if len(indexes) > 1 else "")
        for role in Role
        for indexes in merge_indexes(process.index for process in processes if process.role == role)
    )


@dataclass(frozen=True)
class TimedFault:
    """A fault as it was applied on all hosts. A disk loss has the clients among its targets."""

    event: Event
    targets: frozenset[ProcessId]
    peers: frozenset[ProcessId]
    start_s: float
    end_s: float
    is_external: bool = False  # It hit whole hosts, and not through the launcher.

    @cached_property
    def target_names(self) -> frozenset[str]:
        """A client has the name of its node here, as in peer_names."""
        return frozenset(process.get_node().name for process in self.targets)

    @cached_property
    def peer_names(self) -> frozenset[str]:
        return frozenset(process.get_node().name for process in self.peers)

    def describe(self) -> str:
        text = f"{self.event.action} {_format_processes(self.targets)}".strip()
        if self.peers:
            text += f", with peer {_format_processes(self.peers)}"
        return text + (f", on trigger {self.event.trigger}" if self.event.trigger else "")

    def is_partition(self) -> bool:
        """One direction suffices, since TCP needs both."""
        return (
            self.event.action in (Action.ISOLATE, Action.PARTITION)
            or self.event.loss_percent >= limits.PARTITION_LOSS_PERCENT
            or (
                self.event.action == Action.DELAY
                and self.event.delay_ms >= limits.PARTITION_DELAY_MS
            )
        )

    def list_affected_processes(self) -> set[ProcessId]:
        """Receivers exchange no packets, so a fault between two of them affects neither."""
        affected: set[ProcessId] = set()
        for side, other_side in ((self.targets, self.peers), (self.peers, self.targets)):
            has_only_receivers = {process.role for process in other_side} == {Role.RECEIVER}
            affected |= {
                process
                for process in side
                if not (has_only_receivers and process.role == Role.RECEIVER)
            }
        return affected

    def separates(self, left: ProcessId, right: ProcessId) -> bool:
        if not self.peers:
            return left in self.targets or right in self.targets
        return (left in self.targets and right in self.peers) or (
            right in self.targets and left in self.peers
        )


class _Connectivity:
    """The state of the cluster between two consecutive starts or ends of faults."""

    def __init__(self, active_faults: list[TimedFault]) -> None:
        self.partitions = [fault for fault in active_faults if fault.is_partition()]
        self.stopped = {
            target
            for fault in active_faults
            if fault.event.action in STOP_ACTIONS
            for target in fault.targets
        }

    def can_communicate(self, left: ProcessId, right: ProcessId) -> bool:
        if left in self.stopped or right in self.stopped:
            return False
        return left == right or not any(fault.separates(left, right) for fault in self.partitions)

    def can_reach_any(self, node: ProcessId, peers: Iterable[ProcessId]) -> bool:
        return any(self.can_communicate(node, peer) for peer in peers)

    def find_majority(self, replicas: Collection[ProcessId], quorum: int) -> set[ProcessId]:
        """Returns the replicas that could lead, and those that they reach."""
        groups = (
            {other for other in replicas if self.can_communicate(replica, other)}
            for replica in replicas
        )
        return {replica for group in groups if len(group) >= quorum for replica in group}


class Timeline:
    def __init__(self, scenario: Scenario, faults: list[TimedFault]) -> None:
        self.faults = sorted(faults, key=lambda fault: fault.start_s)
        self._scenario = scenario
        self._faults_by_process: dict[ProcessId, list[TimedFault]] = defaultdict(list)
        for fault in self.faults:
            for process in fault.list_affected_processes():
                self._faults_by_process[process].append(fault)
        self._receivers = scenario.list_processes(Role.RECEIVER)
        self._uniform_roles = {fault: self._find_uniform_roles(fault) for fault in self.faults}
        self.scheduler_faults = IntervalSet(
            (fault.start_s, fault.end_s + limits.RECOVERY_S)
            for fault in self.faults
            if any(process.role == Role.SCHEDULER for process in fault.targets | fault.peers)
        )
        # The first can force drops. The second, longer one can delay outcomes and releases.
        self.majority_losses = self._find_majority_outages(limits.REPLICA_RESTART_S)
        self.majority_outages = self._find_majority_outages(limits.RECOVERY_S)
        self._sweep_connectivity()

    def get_faults(self, process: ProcessId, actions: Collection[Action]) -> list[TimedFault]:
        """Returns the faults with one of `actions` that have `process` as a target."""
        return [
            fault
            for fault in self._faults_by_process.get(process, ())
            if fault.event.action in actions and process in fault.targets
        ]

    def get_intervals(self, process: ProcessId, actions: Collection[Action]) -> IntervalSet:
        faults = self.get_faults(process, actions)
        return IntervalSet((fault.start_s, fault.end_s) for fault in faults)

    def get_record_loss_s(self, client: ProcessId) -> float:
        """Returns the time up to which a destroyed host may have taken the client's record."""
        faults = self.get_faults(client, {Action.WIPE})
        return max((fault.end_s for fault in faults if fault.is_external), default=-math.inf)

    def list_buffer_losses(self, node: ProcessId) -> list[TimedFault]:
        """Returns the faults that destroy the buffer of a sender or a receiver.

        A host's power loss does, except that a receiver with storage="disk" has synced its frames.
        """
        is_volatile = node.role == Role.SENDER or self._scenario.storage == "memory"
        return [
            fault
            for fault in self.get_faults(node, EXIT_ACTIONS)
            if fault.event.action in DISK_LOSS_ACTIONS
            or (fault.is_external and is_volatile and node.get_client() in fault.targets)
        ]

    def get_unhealthy_times(self, receiver_index: int) -> IntervalSet:
        """Returns when a fault or a drain makes the receiver unhealthy."""
        return IntervalSet(
            (fault.start_s, fault.end_s + limits.HEALTH_MARGIN_S)
            for role in (Role.RECEIVER, Role.RECONSTRUCTION)
            for fault in self._faults_by_process.get(ProcessId(role, receiver_index), ())
            if fault.event.action == Action.DRAIN
            or (
                fault.event.action != Action.RESET_CONNECTIONS
                and role not in self._uniform_roles[fault]
            )
        )

    def _find_uniform_roles(self, fault: TimedFault) -> set[Role]:
        """Returns the roles whose processes the fault hits all alike."""
        return {
            role
            for side in (fault.targets, fault.peers)
            for role, count in Counter(process.role for process in side).items()
            if count == self._scenario.count_processes(role)
        }

    def _sweep_connectivity(self) -> None:
        """Sets receiver_outages, sender_disconnections and sender_outages."""
        replicas = self._scenario.list_processes(Role.SCHEDULER)
        senders = self._scenario.list_processes(Role.SENDER)
        quorum = len(replicas) // 2 + 1
        receiver_outages: list[Interval] = []
        disconnections: list[list[Interval]] = [[] for _ in senders]
        outages: list[list[Interval]] = [[] for _ in senders]
        for start_s, end_s, state in self._list_states(0):
            serving = state.find_majority(replicas, quorum) or set(replicas)
            if not any(state.can_reach_any(receiver, serving) for receiver in self._receivers):
                receiver_outages.append((start_s, end_s + limits.RECOVERY_S))
            for sender in senders:
                is_connected = state.can_reach_any(sender, serving)
                if not is_connected:
                    disconnections[sender.index].append((start_s, end_s))
                if not is_connected or not state.can_reach_any(sender, self._receivers):
                    outages[sender.index].append((start_s, end_s))
        self.receiver_outages = IntervalSet(receiver_outages)  # No receiver can take a frame.
        # By sender: it reaches no replica of the majority; it can send no piece.
        self.sender_disconnections = [IntervalSet(intervals) for intervals in disconnections]
        self.sender_outages = [IntervalSet(intervals) for intervals in outages]

    def _list_states(self, restart_s: float) -> Iterator[tuple[float, float, _Connectivity]]:
        """Yields intervals in which no fault starts, ends, or has ended `restart_s` before."""
        times = {math.inf}
        for fault in self.faults:
            times |= {fault.start_s, fault.end_s, fault.end_s + restart_s}
        for start_s, end_s in pairwise(sorted(times)):
            faults = [fault for fault in self.faults if fault.start_s <= start_s < fault.end_s]
            yield start_s, end_s, _Connectivity(faults)

    def _find_majority_outages(self, restart_s: float) -> IntervalSet:
        """A replica votes again `restart_s` after its restart. If its disk may be old, it must also
        reach a majority of others, or all of them.
        """
        replicas = set(self._scenario.list_processes(Role.SCHEDULER))
        quorum = len(replicas) // 2 + 1
        exits = [
            (node, fault) for node in replicas for fault in self.get_faults(node, EXIT_ACTIONS)
        ]
        outages: list[Interval] = []
        recovering: set[ProcessId] = set()
        for start_s, end_s, state in self._list_states(restart_s):
            restarting = set()
            for replica, fault in exits:
                if fault.start_s <= start_s < fault.end_s + restart_s:
                    restarting.add(replica)
                    if fault.is_external or fault.event.action in DISK_LOSS_ACTIONS:
                        recovering.add(replica)
            majority = state.find_majority(replicas - recovering - restarting, quorum)
            recovering -= {
                replica
                for replica in recovering - restarting
                if state.can_reach_any(replica, majority)
                or all(state.can_communicate(replica, other) for other in replicas)
            }
            if not state.find_majority(replicas - recovering - restarting, quorum):
                outages.append((start_s, end_s))
        return IntervalSet(outages)
