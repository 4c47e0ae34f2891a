"""Derives from the scenario and its faults when a link or a CPU cannot carry the load: P9."""

import math
from bisect import bisect_left
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import groupby, pairwise

from tfb_cluster.checker import limits
from tfb_cluster.checker.timeline import TimedFault
from tfb_cluster.scenario import Action, Link, ProcessId, Role, Scenario

_LIMIT_ACTIONS = (Action.LIMIT_LINK, Action.LIMIT_PACKET_RATE, Action.LIMIT_CPU)
# The payload bytes and the header bytes of a full TCP segment.
_ETHERNET_SEGMENT = (1448, 66)
_LOOPBACK_SEGMENT = (65483, 52)


@dataclass(frozen=True)
class _Bottleneck:
    nodes: frozenset[ProcessId]
    capacity_hz: float  # In frames of the mean size, before any luminosity factor.
    efficiency: float = limits.LINK_EFFICIENCY
    depends_on_size: bool = True
    is_scheduler_cpu: bool = False


@dataclass
class Overload:
    """An interval in which some link or CPU cannot carry the load."""

    start_s: float
    end_s: float
    bottleneck_names: set[str] = field(default_factory=set)
    # For each frame in the interval, by row: the share of such frames that P9 allows to be dropped.
    drop_allowances: dict[int, float] = field(default_factory=dict)
    limits_scheduler_cpu: bool = False

    def covers_drop(self, drop_s: float) -> bool:
        return self.start_s <= drop_s <= self.end_s + limits.DEADLINE_S


class _CapacityModel:
    def __init__(self, scenario: Scenario, host_count: int) -> None:
        self._scenario = scenario
        self._links = {role: scenario.list_links(role) for role in (Role.SENDER, Role.RECEIVER)}
        is_ethernet = host_count > 1 or any(self._links.values())
        payload_bytes, header_bytes = _ETHERNET_SEGMENT if is_ethernet else _LOOPBACK_SEGMENT
        self._piece_mbits = [
            8e-6
            * (
                group.mean_piece_bytes
                + header_bytes * math.ceil(group.piece_bytes / payload_bytes or 1)
            )
            for group in scenario.senders
        ]

    def list_bottlenecks(self, faults: list[TimedFault]) -> Iterator[_Bottleneck]:
        """Yields every limit that is in force while `faults` are."""
        for link in self._list_links(faults, Role.SENDER, Role.RECEIVER):
            mbits = sum(self._piece_mbits[sender.index] for sender in link.nodes)
            yield _Bottleneck(frozenset(link.nodes), link.mbit_s / mbits)
        yield from self._list_farm_bottleneck(self._list_links(faults, Role.RECEIVER, Role.SENDER))
        for fault in faults:
            if fault.event.capacity_hz is not None:
                is_cpu = fault.event.action == Action.LIMIT_CPU
                efficiency = limits.CPU_EFFICIENCY if is_cpu else limits.LINK_EFFICIENCY
                has_scheduler = any(node.role == Role.SCHEDULER for node in fault.targets)
                yield _Bottleneck(
                    fault.targets,
                    fault.event.capacity_hz,
                    efficiency,
                    depends_on_size=False,
                    is_scheduler_cpu=is_cpu and has_scheduler,
                )

    def _list_links(self, faults: list[TimedFault], role: Role, peer_role: Role) -> list[Link]:
        """Returns the links of `role`, and the limits on its whole traffic with `peer_role`."""
        links = list(self._links[role])
        peers = set(self._scenario.list_processes(peer_role))
        for fault in faults:
            event = fault.event
            nodes = [node for node in fault.targets if node.role == role]
            limits_pieces = (not fault.peers or fault.peers >= peers) and not (
                event.one_way and role == Role.RECEIVER
            )
            if event.action == Action.LIMIT_LINK and nodes and limits_pieces:
                groups = [nodes] if event.shared else [[node] for node in nodes]
                links += [Link(group, event.link_mbit_s, None) for group in groups]
        return links

    def _list_farm_bottleneck(self, links: list[Link]) -> list[_Bottleneck]:
        """Any receiver can take a frame, so their links are a bottleneck only together."""
        rates_hz = [group.capacity_hz for group in self._scenario.receivers]
        limited: set[ProcessId] = set()
        frame_mbits = sum(self._piece_mbits)
        for link in sorted(links, key=lambda link: len(link.nodes)):
            wire_time_s = frame_mbits / link.mbit_s
            link_hz = 1 / wire_time_s if wire_time_s < limits.DEADLINE_S else 0
            if link_hz < (total_hz := sum(rates_hz[node.index] for node in link.nodes)):
                limited.update(link.nodes)
                for node in link.nodes:
                    rates_hz[node.index] *= link_hz / total_hz
        return [_Bottleneck(frozenset(limited), sum(rates_hz))] if limited else []


def _get_luminosity(scenario: Scenario, time_s: float) -> float:
    return math.prod(
        1
        + (event.factor - 1) * (min(1, (time_s - event.at_s) / event.ramp_s) if event.ramp_s else 1)
        for event in scenario.luminosity_events
        if event.at_s <= time_s < event.end_s
    )


def _list_overloaded_rows(
    scenario: Scenario, bottlenecks: list[_Bottleneck], rows: range, times_s: list[float]
) -> Iterator[tuple[list[int], float, list[_Bottleneck]]]:
    """Yields consecutive rows, their drop allowance, and the exceeded limits."""
    for luminosity, equal_rows in groupby(
        rows, lambda row: _get_luminosity(scenario, times_s[row])
    ):
        allowance, exceeded = 0.0, []
        for bottleneck in bottlenecks:
            load_hz = (
                (luminosity if bottleneck.depends_on_size else 1) * 1000 / scenario.frame_period_ms
            )
            if bottleneck.capacity_hz < load_hz:
                allowance = max(
                    allowance, 1 - bottleneck.efficiency * bottleneck.capacity_hz / load_hz
                )
                exceeded.append(bottleneck)
        if exceeded:
            yield list(equal_rows), allowance, exceeded


def find_overloads(
    scenario: Scenario, faults: list[TimedFault], times_s: list[float], host_count: int
) -> list[Overload]:
    """`times_s` has each frame's nominal time, by row. Overloads under 2 s apart are one."""
    model = _CapacityModel(scenario, host_count)
    rows_by_fault = {
        fault: range(bisect_left(times_s, fault.start_s), bisect_left(times_s, fault.end_s))
        for fault in faults
        if fault.event.action in _LIMIT_ACTIONS
    }
    boundaries = {row for rows in rows_by_fault.values() for row in (rows.start, rows.stop)}
    overloads: list[Overload] = []
    for first_row, end_row in pairwise(sorted({0, len(times_s), *boundaries})):
        active_faults = [fault for fault, rows in rows_by_fault.items() if first_row in rows]
        bottlenecks = list(model.list_bottlenecks(active_faults))
        for equal_rows, allowance, exceeded in _list_overloaded_rows(
            scenario, bottlenecks, range(first_row, end_row), times_s
        ):
            start_s = times_s[equal_rows[0]]
            if not (overloads and overloads[-1].covers_drop(start_s)):
                overloads.append(Overload(start_s, start_s))
            overloads[-1].end_s = times_s[equal_rows[-1]] + scenario.frame_period_ms / 1000
            for bottleneck in exceeded:
                overloads[-1].bottleneck_names |= {node.name for node in bottleneck.nodes}
                overloads[-1].limits_scheduler_cpu |= bottleneck.is_scheduler_cpu
            overloads[-1].drop_allowances |= dict.fromkeys(equal_rows, allowance)
    return overloads
