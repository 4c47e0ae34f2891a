"""Emulates the links of the groups that have `link_mbit_s`, with MTU 1,500.

Each link is a veth with a token bucket filter, between the cluster's namespace and a second one
that stands for the switch. A sender's filter is on the cluster's side, so its TCP sees a local
queue, as on a real host. A receiver's is behind the forwarding hop, so a sender learns of a full
queue only by loss. Nodes without a link share the veth `uplink`, and packets that pass no link stay
on the loopback device. See journal/network-emulation.md.
"""

import json
import os

from tfb_cluster.launch.placement import get_loopback_address
from tfb_cluster.manifest import LinkCounters
from tfb_cluster.network import devices
from tfb_cluster.network.addresses import list_prefixes
from tfb_cluster.scenario import Link, ProcessId, Role, Scenario

# Without ARP a device addresses its frames to its own MAC address, so all devices share one.
# With one segment per packet, the queue drops and counts packets of the MTU, not GSO batches.
_DEVICE_OPTIONS = "address 02:00:00:00:00:01 mtu 1500 gso_max_segs 1"
_UNLIMITED_QUEUE_KIB = 2**21
_MIN_BURST_BYTES = 16384
_BURST_S = 0.001
_INGRESS_TABLE = 100
_FIRST_EGRESS_TABLE = 1000
# With a gateway, a device needs one neighbour entry instead of one per destination.
_GATEWAY = "via 192.0.2.1 onlink"


class Links:
    """Creates the links, if the scenario has any. Methods block for a few milliseconds."""

    def __init__(self, scenario: Scenario) -> None:
        self._egress_links = scenario.list_links(Role.SENDER)
        self._ingress_links = scenario.list_links(Role.RECEIVER)
        self._initial_counters: list[LinkCounters] = []
        if self._egress_links or self._ingress_links:
            self._switch_namespace = devices.create_namespace()
            self._configure_cluster_side()
            with devices.enter_namespace(self._switch_namespace):
                self._configure_switch_side()

    def reset_counters(self) -> None:
        self._initial_counters = self._read_total_counters()

    def read_counters(self) -> list[LinkCounters]:
        """Returns the counts of the ingress links since reset_counters()."""
        return [
            LinkCounters(
                total.receiver_index,
                total.sent_packet_count - initial.sent_packet_count,
                total.dropped_packet_count - initial.dropped_packet_count,
            )
            for total, initial in zip(
                self._read_total_counters(), self._initial_counters, strict=True
            )
        ]

    def _read_total_counters(self) -> list[LinkCounters]:
        if not self._ingress_links:
            return []
        with devices.enter_namespace(self._switch_namespace):
            output = devices.run_batch("tc", ["qdisc show"], "-statistics", "-json")
        counts = {queue["dev"]: (queue["packets"], queue["drops"]) for queue in json.loads(output)}
        return [
            LinkCounters(link.nodes[0].index, *counts[_get_device(link)])
            for link in self._ingress_links
        ]

    def _list_devices(self) -> list[str]:
        return ["uplink", *map(_get_device, self._egress_links + self._ingress_links)]

    def _configure_cluster_side(self) -> None:
        devices.allow_routed_loopback()
        namespace_path = f"/proc/{os.getpid()}/fd/{self._switch_namespace}"
        commands = []
        for name in self._list_devices():
            commands += [
                f"link add {name} {_DEVICE_OPTIONS} type veth "
                f"peer name {name} {_DEVICE_OPTIONS} netns {namespace_path}",
                *_list_activation_commands(name),
            ]
        devices.run_batch("ip", commands + self._list_routing_commands())
        devices.run_batch("tc", [_format_queue(link) for link in self._egress_links])

    def _list_routing_commands(self) -> list[str]:
        """Locally generated packets must find these routes before the table of local addresses.

        A socket caches its route, so the rules cost nothing per packet.
        """
        senders, receivers = (
            f"{get_loopback_address(ProcessId(role, 0))}/16"
            for role in (Role.SENDER, Role.RECEIVER)
        )
        commands = [
            f"route add {prefix} dev uplink table {_INGRESS_TABLE}"
            for link in self._ingress_links
            for prefix in list_prefixes(link.nodes)
        ]
        for table, link in enumerate(self._egress_links, _FIRST_EGRESS_TABLE):
            commands.append(
                f"route add {receivers} {_GATEWAY} dev {_get_device(link)} table {table}"
            )
            commands += [
                f"rule add preference 2 from {prefix} table {table}"
                for prefix in list_prefixes(link.nodes)
            ]
        return [
            *commands,
            f"rule add preference 3 iif lo table {_INGRESS_TABLE}",
            f"rule add preference 1 not iif lo from {senders} to {receivers} goto 3",
            "rule add preference 4 table local",
            "rule delete preference 0",
        ]

    def _configure_switch_side(self) -> None:
        devices.allow_routed_loopback()
        devices.set_ipv4_parameter("ip_forward", 1)
        commands = [
            line for name in self._list_devices() for line in _list_activation_commands(name)
        ]
        commands += [
            f"route add {prefix} dev {_get_device(link)}"
            for link in self._ingress_links
            for prefix in list_prefixes(link.nodes)
        ]
        devices.run_batch("ip", [*commands, "route add default dev uplink"])
        devices.run_batch("tc", [_format_queue(link) for link in self._ingress_links])


def _get_device(link: Link) -> str:
    return link.nodes[0].name


def _list_activation_commands(device: str) -> list[str]:
    return [f"link set {device} arp off addrgenmode none", f"link set {device} up"]


def _format_queue(link: Link) -> str:
    rate_bit_s = round(link.mbit_s * 1e6)
    burst_bytes = max(_MIN_BURST_BYTES, round(rate_bit_s / 8 * _BURST_S))
    queue_bytes = (link.queue_kib or _UNLIMITED_QUEUE_KIB) * 1024
    return (
        f"qdisc add dev {_get_device(link)} root tbf rate {rate_bit_s}bit "
        f"burst {burst_bytes} limit {queue_bytes}"
    )
