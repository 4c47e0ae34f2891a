"""The actions that discard, delay, reorder or rate-limit packets.

Rules are on the input hook, so a sender sees no local error. Each event has one chain, which is
empty until the event starts. Delay and rate limits divert packets to a TUN device, whose
tfb-path-emulator returns them later; they then pass only the chains of later events. A scenario
without these actions has no hook at all. See journal/network-emulation.md.
"""

from tfb_cluster.faults.active_fault import ActiveFault
from tfb_cluster.launch.cluster import Cluster
from tfb_cluster.network import devices
from tfb_cluster.network.addresses import list_prefixes
from tfb_cluster.network.nftables import Nftables
from tfb_cluster.scenario import NETWORK_ACTIONS, Action, Event, ProcessId

_TABLE = "ip tfb"
_DIVERTED_ACTIONS = (Action.DELAY, Action.REORDER, Action.LIMIT_LINK, Action.LIMIT_PACKET_RATE)
# The address of a packet that belongs to the target, for packets from it and packets to it.
_TARGET_SIDES = ("source", "destination")
_SAMPLE_RESOLUTION = 1_000_000
_DEVICE_QUEUE_LENGTH = 16384
_NEXT_HOP = "127.255.0.1"  # Selects the route to a TUN device. No packet carries this address.


class PacketFaults:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._events = {
            index: event
            for index, event in enumerate(cluster.scenario.events)
            if event.action in NETWORK_ACTIONS - {Action.RESET_CONNECTIONS}
        }
        self._active_indexes: set[int] = set()
        self._nftables = Nftables() if self._events else None

    async def prepare_faults(self) -> None:
        if self._nftables is None:
            return
        self._nftables.run_commands(
            [
                f"add table {_TABLE}",
                f"add chain {_TABLE} input {{ type filter hook input priority 0; }}",
                *(f"add chain {_TABLE} event{index}" for index in self._events),
            ]
        )
        for index, event in self._events.items():
            if event.action in _DIVERTED_ACTIONS:
                side_by_device = {_get_device_name(index, event, s): s for s in _TARGET_SIDES}
                for side in side_by_device.values():
                    await self._start_path_emulator(index, event, side)

    async def apply_fault(self, fault: ActiveFault) -> None:
        self._active_indexes.add(fault.event_index)
        self._update_rules(
            [f"add rule {_TABLE} event{fault.event_index} {rule}" for rule in _list_rules(fault)]
        )
        fault.record.start_s = self._cluster.timeline.get_time()
        await fault.wait_for_undo()
        self._active_indexes.remove(fault.event_index)
        self._update_rules([])

    def _update_rules(self, commands: list[str]) -> None:
        """Runs `commands`, and makes the input chain call the chains of the active events."""
        assert self._nftables is not None
        # The group of a TUN device is its event's index plus 1; that of any other device is 0.
        jumps = [
            f"add rule {_TABLE} input meta iifgroup <= {index} jump event{index}"
            for index in sorted(self._active_indexes)
        ]
        self._nftables.run_commands([*commands, f"flush chain {_TABLE} input", *jumps])

    async def _start_path_emulator(self, index: int, event: Event, side: str) -> None:
        device = _get_device_name(index, event, side)
        devices.allow_routed_loopback()
        devices.run_batch(
            "ip",
            [
                f"tuntap add {device} mode tun multi_queue",
                f"link set {device} group {index + 1} mtu 65535 addrgenmode none",
                f"link set {device} txqueuelen {_DEVICE_QUEUE_LENGTH} up",
                f"route append {_NEXT_HOP} dev {device} table local",
            ],
        )
        await self._cluster.start_helper(
            "tfb-path-emulator",
            *("--device", device, "--delay-ms", event.delay_ms),
            *("--link-mbit-s", event.link_mbit_s, "--packets-per-s", event.packets_per_s),
            *("--link-per", "device" if event.shared or event.packets_per_s else side),
        )


def _get_device_name(event_index: int, event: Event, side: str) -> str:
    """Both directions share a packet rate, and so a device."""
    return f"path{event_index}{'' if event.packets_per_s else side[0]}"


def _list_rules(fault: ActiveFault) -> list[str]:
    """Returns rules that hit a packet once, also if it is both from and to a target."""
    targets, peers = fault.record.targets, fault.record.peers
    outbound = f"{_format_match('saddr', targets)} {_format_match('daddr', peers)}"
    inbound = f"{_format_match('daddr', targets)} {_format_match('saddr', peers)}"
    outbound_statement, inbound_statement = (_format_statement(fault, s) for s in _TARGET_SIDES)
    rules = [f"{outbound} {outbound_statement}"]
    if not fault.record.event.one_way:
        rules += [f"{outbound} return", f"{inbound} {inbound_statement}"]
    return rules


def _format_match(field: str, nodes: list[ProcessId]) -> str:
    """Matches any address if `nodes` is empty."""
    return f"ip {field} {{ {', '.join(list_prefixes(nodes))} }}" if nodes else ""


def _format_statement(fault: ActiveFault, side: str) -> str:
    event = fault.record.event
    percents = {Action.LOSS: event.loss_percent, Action.REORDER: event.reorder_percent}
    threshold = round(percents.get(event.action, 100) / 100 * _SAMPLE_RESOLUTION)
    is_sampled = threshold < _SAMPLE_RESOLUTION
    match = f"numgen random mod {_SAMPLE_RESOLUTION} < {threshold} " if is_sampled else ""
    if event.action in _DIVERTED_ACTIONS:
        device = _get_device_name(fault.event_index, event, side)
        return f'{match}dup to {_NEXT_HOP} device "{device}" drop'
    return f"{match}drop"
