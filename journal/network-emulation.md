# Emulating links and network faults

## Problem

`tfb-cluster run` must drop, delay and rate-limit the packets of chosen nodes among 1,643 on one
machine, within milliseconds of a given time, and put receivers behind shallow switch queues. The
kernel has neither `netem` nor `fq`. A run without such faults must not pay per packet, because it
measures CPU per piece. The options below were weighed from the kernel's configuration and
behaviour; only the chosen ones were built.

## Discarding packets

| Option | Verdict |
|---|---|
| One network namespace per node, on a bridge | Every packet of every run crosses two veths. Rejected. |
| nftables on the output hook | The sender gets `EPERM`, which no real partition gives. Rejected. |
| nftables on the input hook, one loopback address per node | Chosen. No hook exists unless the scenario has such an action. |

Rules are applied through `libnftables` in the launcher's process. In a small run, an `isolate` due
at 1.000 s was in force at 1.0023 s, and removed 1.3 ms after its 0.5 s.

## Delay and `limit_link`

| Option | Verdict |
|---|---|
| NFQUEUE with batched verdicts | No copy, but this kernel lacks `nft_queue`, so it needs iptables as well, and overlapping events need one hook each. Rejected. |
| A firewall mark and policy routing into a TUN device | One mark per packet: two delays cannot add up, and it bypasses the ingress links. Rejected. |
| `limit rate ... drop` in nftables | A policer without a queue. TCP collapses far below the rate. Rejected. |
| `dup to` a TUN device and `drop`, on the input hook | Chosen. A returned packet enters the hook again with its device's group, and passes only later events, so faults stack. |

`tfb-path-emulator` serves the device with up to eight threads. It copies each packet twice, but
only the packets of the targets, and only during the fault.

## Ingress links

A `tbf` on the sender's own egress is not a switch: TCP sees the local drop, keeps the segment and
loses nothing, and TCP Small Queues limit what it enqueues. So packets for a limited receiver are
forwarded through a second namespace, which orphans them, and the `tbf` is on that namespace's
egress. The receiver stays in the cluster's namespace; a routing rule ahead of the local table sends
only its address on that detour.

With segmentation offload, `tbf` drops a whole batch and counts it as one packet. `gso_max_segs 1`
on the veths makes TCP emit packets of the MTU, so the counters are exact: the test sends 100
datagrams and finds that sent plus dropped is 100, and that sent equals the arrivals.

## Sender links

A sender's link is a `tbf` on its own veth towards the switch, chosen by a routing rule on the source
address. Here the local queue is right: a real host's TCP sees its own interface's queue too. The veth
replaces the shared one, so a packet takes no further hop, and sockets cache the result of the rules.

## What the emulation costs

48 senders and 280 receivers at 357 Hz, all links at 45 Mbit/s, on a busy machine, alternately. A third
round coincided with a load average of 69 and is given last.

| Variant | Sender and receiver cores | Segments per piece | p50, ms |
|---|---|---|---|
| Packets of the MTU | 6.31, 5.71; 5.80 | 10.9, 10.3; 10.9 | 56, 61; 53 |
| Batches of up to 10 segments (GSO) | 5.38, 5.07; 2.84 | 10.7, 10.1; 9.1 | 49, 53; 94 |
| Loopback, with the links only declared | 3.93, 3.66; 2.25 | 7.9, 8.4; 6.9 | 23, 20; 77 |

The guess was that the forwarding hop and the queues were expensive. In a profile of the nodes, `tbf`,
veth, forwarding and route look-ups together had 6.3% of the samples. So replacing the hop by a
redirect could gain little, and was not built. The rest of the difference to loopback is TCP's work
for packets of 1,500 bytes, and wake-ups as they trickle in.

Batches save 11 to 15%, and real interfaces use them. They were rejected because a queue would drop a
batch whole and count it once, and because a batch gets one acknowledgement: the emulation would
improve two of the figures that it is meant to measure.
