"""Limits the packet rates of modelled hosts on the loopback interface of the audit's namespace."""

import subprocess
import time

from .cluster import get_loopback_address

SENDERS_PER_HOST = 6
# tbf counts bytes. With this overhead per packet, the packet's own size is negligible.
PACKET_OVERHEAD_BYTES = 60000
BURST_PACKET_COUNT = 100
LEAD_TIME_S = 2  # The limits begin this long before the load, so the launch is not limited.


def limit_packet_rates(limits: list[tuple[str, int, int]], start_time: float) -> None:
    """Each limit is (role, node_count, packets per second and host); a rate of 0 is unlimited.

    A host has one queue for both directions, which delays packets and drops none. A packet
    between two limited hosts passes only the queue of the host that is earlier in `limits`.
    """
    hosts = []
    for role, node_count, packet_rate in limits:
        addresses = [get_loopback_address(role, index) for index in range(node_count)]
        step = SENDERS_PER_HOST if role == "sender" else 1
        if packet_rate > 0:
            hosts += [(addresses[i : i + step], packet_rate) for i in range(0, node_count, step)]
    commands = ["tc qdisc add dev lo ingress"] if hosts else []
    for number, (addresses, packet_rate) in enumerate(hosts, 1):
        device = f"host{number}"
        commands += [
            f"ip link add {device} up txqueuelen 10000 type ifb",
            f"tc qdisc add dev {device} root tbf rate {packet_rate * PACKET_OVERHEAD_BYTES}bps"
            f" burst {BURST_PACKET_COUNT * PACKET_OVERHEAD_BYTES} limit 2000000000"
            f" overhead {PACKET_OVERHEAD_BYTES}",
        ]
        commands += [
            f"tc filter add dev lo parent ffff: protocol ip prio {number} u32"
            f" match ip {field} {address} action mirred egress redirect dev {device}"
            for address in addresses
            for field in ("src", "dst")
        ]
    time.sleep(max(0.0, start_time - LEAD_TIME_S - time.time()))
    for command in commands:
        subprocess.run(command.split(), check=True)
