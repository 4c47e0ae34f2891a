"""Parses and validates one `[[event]]` of a scenario file."""

import re
from collections.abc import Mapping
from dataclasses import dataclass

from tfb_cluster.errors import InputError
from tfb_cluster.scenario import (
    NODE_ROLES,
    Action,
    Event,
    RangeTarget,
    ReplicaTarget,
    Role,
    Scenario,
    Target,
    Trigger,
)
from tfb_cluster.toml_table import (
    Choice,
    Converter,
    Integer,
    Number,
    convert_table,
    convert_value,
    format_value,
)

MAX_DURATION_S = 1e6
MAX_FRAME_ID = 2**64 - 2
DELAY_MS = Number(0, 60_000)
FRACTION = Number(0, 1)
LINK_MBIT_S = Number(0.1, 400_000)

ROLE_BY_TARGET_NAME = {
    "schedulers": Role.SCHEDULER,
    "senders": Role.SENDER,
    "receivers": Role.RECEIVER,
    "readout": Role.READOUT,
    "reconstruction": Role.RECONSTRUCTION,
}


@dataclass(frozen=True)
class ActionSyntax:
    """The roles that an action can target (none: it takes no target), and its own keys."""

    target_roles: tuple[Role, ...]
    required_keys: tuple[str, ...] = ()
    optional_keys: tuple[str, ...] = ("duration_s",)


_SIGNAL_SYNTAX = ActionSyntax(tuple(Role), (), ("duration_s", "trigger"))
_PATH_KEYS = ("duration_s", "peer", "one_way")
# For an action of a client, its node is accepted as another name of that client.
_READOUT = (Role.READOUT, Role.SENDER)
_RECONSTRUCTION = (Role.RECONSTRUCTION, Role.RECEIVER)

SYNTAX_BY_ACTION = {
    Action.KILL: _SIGNAL_SYNTAX,
    Action.TERMINATE: _SIGNAL_SYNTAX,
    Action.PAUSE: _SIGNAL_SYNTAX,
    Action.WIPE: ActionSyntax(NODE_ROLES, (), ("duration_s", "trigger")),
    Action.ROLLBACK: ActionSyntax(NODE_ROLES, (), ("duration_s", "copy_age_s")),
    Action.ISOLATE: ActionSyntax(NODE_ROLES),
    Action.PARTITION: ActionSyntax(NODE_ROLES, ("peer",), ("duration_s", "one_way")),
    Action.DELAY: ActionSyntax(NODE_ROLES, ("delay_ms",), _PATH_KEYS),
    Action.LOSS: ActionSyntax(NODE_ROLES, ("loss_percent",), _PATH_KEYS),
    Action.REORDER: ActionSyntax(NODE_ROLES, ("reorder_percent", "delay_ms"), _PATH_KEYS),
    Action.LIMIT_LINK: ActionSyntax(NODE_ROLES, ("link_mbit_s",), (*_PATH_KEYS, "shared")),
    Action.LIMIT_PACKET_RATE: ActionSyntax(
        NODE_ROLES, ("packets_per_s",), (*_PATH_KEYS, "capacity_hz")
    ),
    Action.LIMIT_CPU: ActionSyntax(NODE_ROLES, ("core_count",), ("duration_s", "capacity_hz")),
    Action.RESET_CONNECTIONS: ActionSyntax(NODE_ROLES, (), ("peer",)),
    Action.DRAIN: ActionSyntax((Role.RECEIVER,)),
    Action.SET_SPEED: ActionSyntax(_RECONSTRUCTION, ("factor",)),
    Action.SET_LUMINOSITY: ActionSyntax((), ("factor",), ("duration_s", "ramp_s")),
    Action.OMIT_PIECES: ActionSyntax(_READOUT, (), ("duration_s", "fraction")),
    Action.DUPLICATE_PIECES: ActionSyntax(_READOUT, (), ("duration_s", "fraction")),
    Action.DELAY_PIECES: ActionSyntax(
        _READOUT, (), ("duration_s", "fraction", "delay_ms", "jitter_ms")
    ),
    Action.PUBLISH_STRAY_PIECE: ActionSyntax(_READOUT, ("frame_id",), ()),
    Action.RESTART_RUN: ActionSyntax(()),
    Action.ASSIGN_RECEIVERS: ActionSyntax((Role.RECEIVER,), ("run_index",), ()),
}

_ACTION = Choice(list(SYNTAX_BY_ACTION))
_CONVERTERS: dict[str, Converter] = {
    "duration_s": Number(0, MAX_DURATION_S),
    "trigger": Choice(list(Trigger)),
    "one_way": Choice([True, False]),
    "delay_ms": DELAY_MS,
    "jitter_ms": DELAY_MS,
    "loss_percent": Number(0, 100),
    "reorder_percent": Number(0, 100),
    "link_mbit_s": LINK_MBIT_S,
    "shared": Choice([True, False]),
    "packets_per_s": Integer(1, 10**9),
    "core_count": Integer(1, 4096),
    "capacity_hz": Number(0.001, 1e6),
    "factor": Number(0, 1000),
    "copy_age_s": Number(0, MAX_DURATION_S),
    "ramp_s": Number(0, MAX_DURATION_S),
    "fraction": FRACTION,
    "frame_id": Integer(0, MAX_FRAME_ID),
}


@dataclass(frozen=True)
class Targets:
    """Accepts one target, or a list of targets, of the given roles."""

    scenario: Scenario
    roles: tuple[Role, ...]

    def __call__(self, value: object) -> tuple[Target, ...]:
        texts = value if isinstance(value, list) and value else [value]
        return tuple(self._parse_target(str(text)) for text in texts)

    def _parse_target(self, text: str) -> Target:
        replica_names = (
            [ReplicaTarget.LEADER, ReplicaTarget.FOLLOWER] if Role.SCHEDULER in self.roles else []
        )
        if text in replica_names:
            return ReplicaTarget(text)
        names = [name for name, role in ROLE_BY_TARGET_NAME.items() if role in self.roles]
        match = re.fullmatch(r"([a-z]+)(?::([0-9]+)(?:-([0-9]+))?)?", text)
        if match is None or match[1] not in names:
            raise ValueError(
                f"one of {', '.join([*replica_names, *names])} (with an optional range, as in "
                f'"{names[-1]}:0-3"), or a list of them'
            )
        role = ROLE_BY_TARGET_NAME[match[1]]
        count = self.scenario.count_processes(role)
        first, last = int(match[2] or 0), int(match[3] or match[2] or count - 1)
        if not first <= last < count:
            raise ValueError(f"an ascending range within {match[1]}:0-{count - 1}")
        return RangeTarget(role, range(first, last + 1))


def parse_event(location: str, table: Mapping[str, object], scenario: Scenario) -> Event:
    """Parses `table` for the nodes and the duration of `scenario`."""
    if "action" not in table:
        raise InputError(f"{location}: the required key action is missing")
    syntax = SYNTAX_BY_ACTION[convert_value(location, "action", table["action"], _ACTION)]
    target_roles = syntax.target_roles
    if "trigger" in table and "trigger" in syntax.optional_keys:
        target_roles = (Role.RECEIVER,)
    converters: dict[str, Converter] = {
        **_CONVERTERS,
        "at_s": Number(0, scenario.duration_s),
        "action": _ACTION,
        "run_index": Integer(0, max(len(scenario.runs) - 1, 0)),
        "target": Targets(scenario, target_roles),
        "peer": Targets(scenario, NODE_ROLES),
    }
    required_keys = ["at_s", "action", *(["target"] if target_roles else []), *syntax.required_keys]
    allowed = {key: converters[key] for key in (*required_keys, *syntax.optional_keys)}
    event = Event(**convert_table(location, table, allowed, required_keys))
    if event.action == Action.ASSIGN_RECEIVERS and not scenario.runs:
        raise InputError(f"{location}: assign_receivers requires [[run]] tables")
    if event.action == Action.RESTART_RUN and scenario.runs:
        raise InputError(f"{location}: restart_run cannot be combined with [[run]] tables")
    if event.one_way and not event.peer:
        raise InputError(f"{location}: one_way = true requires the key peer")
    follower_count = (*event.target, *event.peer).count(ReplicaTarget.FOLLOWER)
    if follower_count >= scenario.scheduler_count:
        raise InputError(
            f"{location}: target = {format_value(table['target'])} needs {follower_count} "
            f"followers, but scheduler_count = {scenario.scheduler_count}"
        )
    return event
