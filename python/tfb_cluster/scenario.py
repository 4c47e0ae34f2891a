"""The model of a scenario file: hardware, load and faults. See docs/development/scenarios.md."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import KW_ONLY, dataclass
from enum import StrEnum
from functools import cached_property
from typing import TypeVar

PIECE_ALIGNMENT_BYTES = 64
MIN_BUFFER_BYTES = 4096


class Role(StrEnum):
    """The kind of a process. A readout shares its sender's index, reconstruction its receiver's."""

    SCHEDULER = "scheduler"
    SENDER = "sender"
    RECEIVER = "receiver"
    READOUT = "readout"
    RECONSTRUCTION = "reconstruction"


NODE_ROLES = (Role.SCHEDULER, Role.SENDER, Role.RECEIVER)
CLIENT_ROLE_BY_NODE_ROLE = {Role.SENDER: Role.READOUT, Role.RECEIVER: Role.RECONSTRUCTION}
NODE_ROLE_BY_CLIENT_ROLE = {client: node for node, client in CLIENT_ROLE_BY_NODE_ROLE.items()}


@dataclass(frozen=True, order=True)
class ProcessId:
    """One node or client of a scenario, across its restarts."""

    role: Role
    index: int

    @property
    def name(self) -> str:
        """For a node, this is also its name in the cluster file and the ledger."""
        return f"{self.role}-{self.index}"

    def get_node(self) -> "ProcessId":
        """Returns the node of a client, or the node itself."""
        return ProcessId(NODE_ROLE_BY_CLIENT_ROLE.get(self.role, self.role), self.index)

    def get_client(self) -> "ProcessId | None":
        """Returns the client of a sender or receiver."""
        role = CLIENT_ROLE_BY_NODE_ROLE.get(self.role)
        return None if role is None else ProcessId(role, self.index)


class Action(StrEnum):
    KILL = "kill"
    TERMINATE = "terminate"
    PAUSE = "pause"
    WIPE = "wipe"
    ROLLBACK = "rollback"
    ISOLATE = "isolate"
    PARTITION = "partition"
    DELAY = "delay"
    LOSS = "loss"
    REORDER = "reorder"
    LIMIT_LINK = "limit_link"
    LIMIT_PACKET_RATE = "limit_packet_rate"
    LIMIT_CPU = "limit_cpu"
    RESET_CONNECTIONS = "reset_connections"
    DRAIN = "drain"
    SET_SPEED = "set_speed"
    SET_LUMINOSITY = "set_luminosity"
    OMIT_PIECES = "omit_pieces"
    DUPLICATE_PIECES = "duplicate_pieces"
    DELAY_PIECES = "delay_pieces"
    PUBLISH_STRAY_PIECE = "publish_stray_piece"
    RESTART_RUN = "restart_run"
    ASSIGN_RECEIVERS = "assign_receivers"
    # See faults/audit_faults.py.
    BRIEF_DRAIN = "brief_drain"
    DUPLICATE = "duplicate"
    RETIRE = "retire"
    SWAP_DISK = "swap_disk"


NETWORK_ACTIONS = frozenset(
    {
        Action.ISOLATE,
        Action.PARTITION,
        Action.DELAY,
        Action.LOSS,
        Action.REORDER,
        Action.LIMIT_LINK,
        Action.LIMIT_PACKET_RATE,
        Action.RESET_CONNECTIONS,
    }
)

# The emulators apply these by themselves, from their plan.
EMULATOR_ROLE_BY_ACTION = {
    Action.SET_SPEED: Role.RECONSTRUCTION,
    Action.SET_LUMINOSITY: Role.READOUT,
    Action.OMIT_PIECES: Role.READOUT,
    Action.DUPLICATE_PIECES: Role.READOUT,
    Action.DELAY_PIECES: Role.READOUT,
    Action.PUBLISH_STRAY_PIECE: Role.READOUT,
}


class Trigger(StrEnum):
    BUILDING = "building"
    BEFORE_ACK = "before_ack"
    AFTER_SAVE = "after_save"


class ReplicaTarget(StrEnum):
    """One scheduler replica, chosen when the event starts."""

    LEADER = "leader"
    FOLLOWER = "follower"
    PREVIOUS = "previous"  # The choice of the preceding event. Only the audit uses it.


@dataclass(frozen=True)
class RangeTarget:
    """The processes of one role with the given indexes."""

    role: Role
    indexes: range

    def list_processes(self) -> list[ProcessId]:
        return [ProcessId(self.role, index) for index in self.indexes]


Target = ReplicaTarget | RangeTarget


@dataclass(frozen=True)
class Event:
    """One `[[event]]`. Keys that its action does not take have their defaults."""

    at_s: float
    action: Action
    target: tuple[Target, ...] = ()
    duration_s: float | None = None
    trigger: Trigger | None = None
    peer: tuple[Target, ...] = ()
    one_way: bool = False
    delay_ms: float = 0.0
    jitter_ms: float = 0.0
    loss_percent: float = 0.0
    reorder_percent: float = 0.0
    link_mbit_s: float = 0.0
    shared: bool = False
    packets_per_s: int = 0
    core_count: int = 0
    capacity_hz: float | None = None  # The frame rate that a packet rate or CPU limit carries.
    factor: float = 1.0
    ramp_s: float = 0.0
    fraction: float = 1.0
    frame_id: int = 0
    run_index: int = 0
    copy_age_s: float = 10.0  # Of the data directory with which a node restarts after a rollback.

    @property
    def end_s(self) -> float:
        """The scheduled time of the undo; infinity if there is none."""
        return math.inf if self.duration_s is None else self.at_s + self.duration_s


@dataclass(frozen=True)
class NodeGroup:
    """Like nodes. A sender's link limits the pieces that it sends, a receiver's its ingress."""

    count: int
    _: KW_ONLY
    link_mbit_s: float | None = None
    nodes_per_link: int | None = None  # This many consecutive nodes share each link. Default: 1.
    declared_link_mbit_s: float | None = None  # Default: link_mbit_s. 0 declares no link.

    def get_declared_link_mbit_s(self) -> float | None:
        """Returns the rate for the cluster file, if any."""
        if self.declared_link_mbit_s is None:
            return self.link_mbit_s
        return self.declared_link_mbit_s or None


@dataclass(frozen=True)
class SenderGroup(NodeGroup):
    piece_bytes: int
    piece_size_sigma: float = 0.0
    empty_fraction: float = 0.0
    delay_ms: float = 0.0
    jitter_ms: float = 0.0
    ring_duration_s: float | None = None
    supplies_checksum: bool = False
    auto_exclude_after_s: float | None = None
    auto_exclude_loss_fraction: float | None = None
    auto_include_after_s: float | None = None

    @property
    def mean_piece_bytes(self) -> float:
        """Empty pieces included."""
        return self.piece_bytes * (1 - self.empty_fraction)


@dataclass(frozen=True)
class ReceiverGroup(NodeGroup):
    slot_count: int = 6
    processing_time_s: float = 3.5
    processing_time_sigma: float = 0.0
    tail_fraction: float = 0.0
    tail_factor: float = 1.0
    link_queue_kib: int | None = None
    worker_count: int = 1
    nodes_per_uplink: int | None = None
    buffer_mean_frames: float | None = None

    @property
    def capacity_hz(self) -> float:
        return self.worker_count / self.processing_time_s


_Group = TypeVar("_Group", bound=NodeGroup)


def number_groups(groups: Sequence[_Group]) -> Iterator[tuple[range, _Group]]:
    """Yields each group with the indexes of its nodes."""
    first_index = 0
    for group in groups:
        yield range(first_index, first_index + group.count), group
        first_index += group.count


@dataclass(frozen=True)
class Link:
    nodes: list[ProcessId]
    mbit_s: float
    queue_kib: int | None


@dataclass(frozen=True)
class ConcurrentRun:
    """One `[[run]]`: the indexes of its nodes at time 0."""

    run_id: int
    senders: range
    receivers: range


@dataclass(frozen=True)
class Scenario:
    seed: int
    duration_s: float
    sender_groups: tuple[SenderGroup, ...]
    receiver_groups: tuple[ReceiverGroup, ...]
    frame_period_ms: float = 2.8
    scheduler_count: int = 3
    first_frame_id: int = 0
    frame_size_sigma: float = 0.0
    storage: str = "memory"
    events: tuple[Event, ...] = ()  # In the order of the file.
    runs: tuple[ConcurrentRun, ...] = ()  # Empty: one run at a time, with all nodes.

    @cached_property
    def senders(self) -> list[SenderGroup]:
        """The group of each sender, by index."""
        return [group for group in self.sender_groups for _ in range(group.count)]

    @cached_property
    def receivers(self) -> list[ReceiverGroup]:
        """The group of each receiver, by index."""
        return [group for group in self.receiver_groups for _ in range(group.count)]

    @cached_property
    def luminosity_events(self) -> list[Event]:
        return [event for event in self.events if event.action == Action.SET_LUMINOSITY]

    def find_run(self, sender_index: int) -> ConcurrentRun | None:
        return next((run for run in self.runs if sender_index in run.senders), None)

    def count_processes(self, role: Role) -> int:
        if role == Role.SCHEDULER:
            return self.scheduler_count
        if role in (Role.SENDER, Role.READOUT):
            return len(self.senders)
        return len(self.receivers)

    def list_processes(self, *roles: Role) -> list[ProcessId]:
        return [
            ProcessId(role, index) for role in roles for index in range(self.count_processes(role))
        ]

    def list_links(self, role: Role) -> list[Link]:
        """Returns the limited links of the senders, or of the receivers."""
        groups: Sequence[NodeGroup] = (
            self.sender_groups if role == Role.SENDER else self.receiver_groups
        )
        links = []
        for indexes, group in number_groups(groups):
            if group.link_mbit_s is not None:
                nodes = [ProcessId(role, index) for index in indexes]
                queue_kib = group.link_queue_kib if isinstance(group, ReceiverGroup) else None
                step = group.nodes_per_link or 1
                links += [
                    Link(nodes[offset : offset + step], group.link_mbit_s, queue_kib)
                    for offset in range(0, group.count, step)
                ]
        return links

    def list_emulator_targets(self, event: Event) -> list[ProcessId]:
        """Returns the emulators to which an event of EMULATOR_ROLE_BY_ACTION applies."""
        role = EMULATOR_ROLE_BY_ACTION[event.action]
        indexes = {
            index
            for target in event.target
            if isinstance(target, RangeTarget)
            for index in target.indexes
        }
        return [ProcessId(role, i) for i in sorted(indexes) or range(self.count_processes(role))]

    @property
    def mean_frame_bytes(self) -> float:
        """At luminosity 1, with the padding of pieces of the mean size."""
        return (
            sum(
                group.count * math.ceil(group.mean_piece_bytes / PIECE_ALIGNMENT_BYTES)
                for group in self.sender_groups
            )
            * PIECE_ALIGNMENT_BYTES
        )

    def compute_buffer_bytes(self, group: ReceiverGroup) -> int | None:
        """Returns None for a group with slots of a fixed size."""
        if group.buffer_mean_frames is None:
            return None
        return max(math.ceil(group.buffer_mean_frames * self.mean_frame_bytes), MIN_BUFFER_BYTES)

    def count_frames(self, interval_s: float) -> int:
        """Returns the number of frames due in the first `interval_s` of a run."""
        return -(-round(interval_s * 1e9) // self.frame_period_ns)

    @property
    def frame_period_ns(self) -> int:
        return round(self.frame_period_ms * 1e6)
