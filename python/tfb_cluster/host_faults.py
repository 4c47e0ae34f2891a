"""Parses the file of faults that hit whole hosts from outside the launcher."""

import math
import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tfb_cluster.event_parser import DELAY_MS, LINK_MBIT_S, MAX_DURATION_S
from tfb_cluster.launch.placement import Placement
from tfb_cluster.manifest import Fault, Manifest
from tfb_cluster.scenario import NODE_ROLES, Action, Event, ProcessId, Role, Scenario
from tfb_cluster.toml_table import (
    Choice,
    Converter,
    Number,
    convert_table,
    convert_tables,
    load_document,
)

# What each action means to the checker, and the key that it requires.
_MEANING_BY_ACTION = {
    "power_loss": (Action.KILL, ()),
    "replace": (Action.WIPE, ()),
    "pause": (Action.PAUSE, ()),
    "isolate": (Action.ISOLATE, ()),
    "partition": (Action.PARTITION, ("peer_hosts",)),
    "loss": (Action.LOSS, ("loss_percent",)),
    "delay": (Action.DELAY, ("delay_ms",)),
    "limit_link": (Action.LIMIT_LINK, ("link_mbit_s",)),
}


@dataclass(frozen=True)
class _HostIndexes:
    """Accepts an index, a range such as "3-5", or a list of them."""

    host_count: int

    def __call__(self, value: object) -> list[int]:
        indexes: list[int] = []
        for item in value if isinstance(value, list) and value else [value]:
            match = re.fullmatch(r"([0-9]+)(?:-([0-9]+))?", str(item))
            if match is None or not int(match[1]) <= int(match[2] or match[1]) < self.host_count:
                raise ValueError(f'an index or range within "0-{self.host_count - 1}", or a list')
            indexes += range(int(match[1]), int(match[2] or match[1]) + 1)
        return indexes


def load_host_faults(path: Path, scenario: Scenario, manifests: list[Manifest]) -> list[Fault]:
    document = convert_table(str(path), load_document(path), {"host_fault": convert_tables}, ())
    converter = _FaultConverter(scenario, manifests)
    return [
        fault
        for number, table in enumerate(document.get("host_fault", []), start=1)
        for fault in converter.convert_fault(f"{path}: [[host_fault]] number {number}", table)
    ]


class _FaultConverter:
    def __init__(self, scenario: Scenario, manifests: list[Manifest]) -> None:
        first = manifests[0]
        hosts = tuple(map(str, range(first.host_count)))
        placement = Placement(
            scenario, hosts, first.has_dedicated_schedulers, first.sender_host_count
        )
        self._processes_by_host: dict[int, list[ProcessId]] = defaultdict(list)
        for process in scenario.list_processes(*Role):
            self._processes_by_host[placement.get_host_index(process)].append(process)
        self._restart_times_by_host = {m.host_index: m.restart_times_s for m in manifests}
        self._converters: dict[str, Converter] = {
            "at_s": Number(-MAX_DURATION_S, MAX_DURATION_S),
            "action": Choice(list(_MEANING_BY_ACTION)),
            "hosts": _HostIndexes(first.host_count),
            "duration_s": Number(0, MAX_DURATION_S),
            "peer_hosts": _HostIndexes(first.host_count),
            "one_way": Choice([True, False]),
            "loss_percent": Number(0, 100),
            "delay_ms": DELAY_MS,
            "link_mbit_s": LINK_MBIT_S,
        }

    def convert_fault(self, location: str, table: dict[str, Any]) -> list[Fault]:
        action, own_keys = _MEANING_BY_ACTION.get(str(table.get("action")), (Action.KILL, ()))
        required_keys = ("at_s", "action", "hosts", *own_keys)
        values = convert_table(location, table, self._converters, required_keys)
        hosts, peer_hosts = values.pop("hosts"), values.pop("peer_hosts", [])
        values["action"] = action
        event = Event(**values, shared=action == Action.LIMIT_LINK)  # By the nodes of each host.
        if action == Action.KILL:
            return [self._convert_host_exit(event, host, tuple(Role)) for host in hosts]
        if action == Action.WIPE:
            return [self._convert_host_exit(event, host, NODE_ROLES) for host in hosts]
        roles: tuple[Role, ...] = tuple(Role) if action == Action.PAUSE else NODE_ROLES
        peers, end_s = self._list_processes(peer_hosts, roles), _omit_infinity(event.end_s)
        return [
            Fault(event, self._list_processes(group, roles), peers, event.at_s, end_s)
            for group in ([[host] for host in hosts] if event.shared else [hosts])
        ]

    def _convert_host_exit(self, event: Event, host: int, roles: tuple[Role, ...]) -> Fault:
        """The fault ends when the host's manifest says that its processes ran again."""
        restart_times_s = self._restart_times_by_host.get(host, [])
        end_s = min((t for t in restart_times_s if t > event.at_s), default=event.end_s)
        targets = self._list_processes([host], roles)
        return Fault(event, targets, [], event.at_s, _omit_infinity(end_s))

    def _list_processes(self, hosts: list[int], roles: tuple[Role, ...]) -> list[ProcessId]:
        return [p for host in hosts for p in self._processes_by_host[host] if p.role in roles]


def _omit_infinity(time_s: float) -> float | None:
    return None if time_s == math.inf else time_s
