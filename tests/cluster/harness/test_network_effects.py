"""Each network action has its effect on real packets, measured without any tfb node."""

import asyncio
import os
import socket
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import replace
from functools import wraps

from cluster_harness import PROGRAM_DIRECTORY

from tfb_cluster.faults.active_fault import ActiveFault
from tfb_cluster.launch.cluster import Cluster
from tfb_cluster.launch.isolation import run_isolated
from tfb_cluster.launch.layout import Layout
from tfb_cluster.launch.placement import Placement, get_loopback_address
from tfb_cluster.launch.timeline import Timeline
from tfb_cluster.launch.workload import EmulatorWorkload
from tfb_cluster.manifest import Fault, Manifest, OutputDirectory
from tfb_cluster.network.devices import run_batch
from tfb_cluster.network.links import Links
from tfb_cluster.network.packet_faults import PacketFaults
from tfb_cluster.network.resets import reset_connections
from tfb_cluster.progress import Progress
from tfb_cluster.scenario import (
    Action,
    Event,
    ProcessId,
    ReceiverGroup,
    Role,
    Scenario,
    SenderGroup,
)

TARGET, SECOND_TARGET = ProcessId(Role.RECEIVER, 255), ProcessId(Role.RECEIVER, 256)
BYSTANDER = ProcessId(Role.RECEIVER, 257)
PEER = ProcessId(Role.SENDER, 0)
SILENCE_S = 0.3


def run_in_namespaces(test):
    """Runs an asynchronous test in the namespaces that `tfb-cluster run` would create."""

    def run_test():
        run_batch("ip", ["link set lo up"])
        asyncio.run(asyncio.wait_for(test(), 60))
        return 0

    @wraps(test)
    def fork_test():
        pid = os.fork()  # A process can create only one PID namespace.
        if pid == 0:
            try:
                os._exit(run_isolated(run_test, [], has_own_network=True))
            finally:
                os._exit(2)
        assert os.waitpid(pid, 0)[1] == 0, "see the captured standard error"

    return fork_test


def make_scenario(events=(), **link):
    groups = (ReceiverGroup(255), ReceiverGroup(2, **link), ReceiverGroup(1))
    return Scenario(0, 1, (SenderGroup(1, 0),), groups, events=tuple(events))


def make_fault(scenario, cluster, index, peers):
    record = Fault(scenario.events[index], [TARGET, SECOND_TARGET], list(peers), 0)
    return ActiveFault(cluster, index, record, asyncio.Event())


def make_cluster(scenario):
    layout = Layout(PROGRAM_DIRECTORY, OutputDirectory(PROGRAM_DIRECTORY), None, "memory")
    return Cluster(
        Placement(scenario), layout, Timeline(Manifest(), Progress()), EmulatorWorkload(scenario)
    )


@asynccontextmanager
async def apply_events(*events, peers=()) -> AsyncIterator[None]:
    scenario = make_scenario(events)
    cluster = make_cluster(scenario)
    packet_faults = PacketFaults(cluster)
    await packet_faults.prepare_faults()
    await asyncio.sleep(SILENCE_S)  # As during a cluster's start-up, the path emulators attach.
    faults = [make_fault(scenario, cluster, index, peers) for index in range(len(events))]
    tasks = [asyncio.create_task(packet_faults.apply_fault(fault)) for fault in faults]
    await asyncio.sleep(0)
    yield
    for fault in faults:
        fault.is_cleaning_up.set()
    await asyncio.gather(*tasks)


def bind_socket(node, kind):
    endpoint = socket.socket(socket.AF_INET, kind)
    endpoint.bind((str(get_loopback_address(node)), 0))
    return endpoint


def send_datagrams(source, destination, count=20, size_bytes=8, timeout_s=SILENCE_S):
    """Returns the delays of the datagrams that arrive. A local send error fails the test."""
    with (
        bind_socket(source, socket.SOCK_DGRAM) as sender,
        bind_socket(destination, socket.SOCK_DGRAM) as receiver,
    ):
        receiver.settimeout(timeout_s)
        start_time = time.monotonic()
        for _ in range(count):
            sender.sendto(bytes(size_bytes), receiver.getsockname())
        delays = []
        with suppress(TimeoutError):
            while len(delays) < count:
                assert receiver.recv(65536) == bytes(size_bytes)
                delays.append(time.monotonic() - start_time)
        return delays


def count_arrivals(source, destination):
    return len(send_datagrams(source, destination))


def connect_nodes(source, destination):
    with bind_socket(destination, socket.SOCK_STREAM) as listener:
        listener.listen()
        client = bind_socket(source, socket.SOCK_STREAM)
        client.connect(listener.getsockname())
        return client, listener.accept()[0]


async def measure_transfer_s(source, destination, size_bytes):
    client, server = connect_nodes(source, destination)
    payload = os.urandom(size_bytes)
    start_time = time.monotonic()
    with client, server, server.makefile("rb") as stream:
        _, received = await asyncio.gather(
            asyncio.to_thread(client.sendall, payload), asyncio.to_thread(stream.read, size_bytes)
        )
    assert received == payload
    return time.monotonic() - start_time


def is_reset(connection):
    try:
        connection.send(b"x")
    except ConnectionError:
        return True
    return False


@run_in_namespaces
async def test_isolate_discards_both_directions_until_healed():
    connection, _server = connect_nodes(PEER, TARGET)
    async with apply_events(Event(0, Action.ISOLATE)):
        assert count_arrivals(TARGET, PEER) == 0
        assert count_arrivals(PEER, SECOND_TARGET) == 0
        assert count_arrivals(PEER, BYSTANDER) == 20
        assert not is_reset(connection)
    assert count_arrivals(TARGET, PEER) == count_arrivals(PEER, TARGET) == 20
    assert not is_reset(connection)


@run_in_namespaces
async def test_partition_spares_other_paths():
    async with apply_events(Event(0, Action.PARTITION), peers=[PEER]):
        assert count_arrivals(TARGET, PEER) == count_arrivals(PEER, TARGET) == 0
        assert count_arrivals(TARGET, BYSTANDER) == count_arrivals(BYSTANDER, PEER) == 20


@run_in_namespaces
async def test_one_way_partition_spares_the_reverse_direction():
    async with apply_events(Event(0, Action.PARTITION, one_way=True), peers=[PEER]):
        assert count_arrivals(TARGET, PEER) == 0
        assert count_arrivals(PEER, TARGET) == 20


@run_in_namespaces
async def test_loss_discards_the_given_percentage_once_per_packet():
    async with apply_events(Event(0, Action.LOSS, loss_percent=30)):
        for path in ((TARGET, PEER), (PEER, TARGET), (TARGET, SECOND_TARGET)):
            count = sum(len(send_datagrams(*path, 200, timeout_s=0.02)) for _ in range(10))
            assert 1270 < count < 1530  # Six standard deviations around 1,400.
        assert count_arrivals(PEER, BYSTANDER) == 20


@run_in_namespaces
async def test_reorder_delays_the_given_percentage_and_loses_nothing():
    async with apply_events(Event(0, Action.REORDER, reorder_percent=30, delay_ms=500)):
        for path in ((TARGET, PEER), (PEER, TARGET)):
            delays = send_datagrams(*path, 200, timeout_s=5)
            assert len(delays) == 200
            assert 21 < sum(delay >= 0.5 for delay in delays) < 99  # Six standard deviations.


@run_in_namespaces
async def test_delays_add_up_and_keep_the_data_intact():
    delay = Event(0, Action.DELAY, delay_ms=200)
    async with apply_events(delay, delay, peers=[PEER]):
        for path in ((TARGET, PEER), (PEER, TARGET)):
            delays = send_datagrams(*path, timeout_s=5)
            assert len(delays) == 20
            assert 0.4 <= delays[0] < 0.8
        assert send_datagrams(TARGET, BYSTANDER)[0] < 0.2
        assert await measure_transfer_s(PEER, TARGET, 200_000) >= 0.4
    assert send_datagrams(TARGET, PEER)[0] < 0.2


@run_in_namespaces
async def test_limit_link_bounds_the_rate_in_each_direction():
    async with apply_events(Event(0, Action.LIMIT_LINK, link_mbit_s=16)):
        assert await measure_transfer_s(PEER, TARGET, 2_000_000) >= 1
        assert await measure_transfer_s(TARGET, PEER, 2_000_000) >= 1
        assert await measure_transfer_s(PEER, BYSTANDER, 2_000_000) < 1


@run_in_namespaces
async def test_reset_connections_hits_only_the_given_peer():
    scenario = make_scenario([Event(0, Action.RESET_CONNECTIONS)])
    hit = [*connect_nodes(PEER, TARGET), *connect_nodes(SECOND_TARGET, PEER)]
    spared = [*connect_nodes(TARGET, BYSTANDER), *connect_nodes(PEER, BYSTANDER)]
    await reset_connections(make_fault(scenario, make_cluster(scenario), 0, [PEER]))
    assert all(map(is_reset, hit))
    assert not any(map(is_reset, spared))


@run_in_namespaces
async def test_ingress_link_limits_the_rate_with_mtu_1500():
    links = Links(make_scenario(link_mbit_s=16))
    links.reset_counters()
    assert await measure_transfer_s(PEER, TARGET, 2_000_000) >= 1
    assert await measure_transfer_s(PEER, BYSTANDER, 2_000_000) < 1
    loaded, idle = links.read_counters()
    assert (loaded.receiver_index, loaded.dropped_packet_count) == (TARGET.index, 0)
    assert loaded.sent_packet_count >= 2_000_000 / 1500
    assert idle.sent_packet_count == 0


@run_in_namespaces
async def test_ingress_link_drops_and_counts_a_burst_beyond_its_queue():
    links = Links(make_scenario(link_mbit_s=0.5, link_queue_kib=16))
    links.reset_counters()
    arrival_count = len(send_datagrams(PEER, TARGET, 100, 1400, timeout_s=1))
    counters = links.read_counters()[0]
    assert counters.sent_packet_count == arrival_count < 50
    assert counters.dropped_packet_count == 100 - arrival_count


@run_in_namespaces
async def test_delay_applies_behind_an_ingress_link():
    Links(make_scenario(link_mbit_s=100))
    async with apply_events(Event(0, Action.DELAY, delay_ms=100)):
        assert send_datagrams(PEER, TARGET, timeout_s=5)[0] >= 0.1


@run_in_namespaces
async def test_sender_link_is_shared_by_its_nodes_and_limits_only_pieces():
    senders = (SenderGroup(2, 0, link_mbit_s=16, nodes_per_link=2), SenderGroup(1, 0))
    Links(replace(make_scenario(link_mbit_s=1000), sender_groups=senders))
    start_time = time.monotonic()
    await asyncio.gather(
        measure_transfer_s(PEER, TARGET, 1_000_000),
        measure_transfer_s(ProcessId(Role.SENDER, 1), BYSTANDER, 1_000_000),
    )
    assert time.monotonic() - start_time >= 1
    assert await measure_transfer_s(ProcessId(Role.SENDER, 2), TARGET, 2_000_000) < 1
    assert await measure_transfer_s(PEER, ProcessId(Role.SCHEDULER, 0), 2_000_000) < 1
    assert await measure_transfer_s(BYSTANDER, PEER, 2_000_000) < 1


@run_in_namespaces
async def test_receivers_share_one_ingress_link():
    links = Links(make_scenario(link_mbit_s=16, nodes_per_link=2))
    links.reset_counters()
    assert count_arrivals(PEER, TARGET) == count_arrivals(PEER, SECOND_TARGET) == 20
    assert [counters.sent_packet_count for counters in links.read_counters()] == [40]


@run_in_namespaces
async def test_shared_limit_bounds_the_sum_of_the_targets():
    async with apply_events(Event(0, Action.LIMIT_LINK, link_mbit_s=16, shared=True)):
        start_time = time.monotonic()
        await asyncio.gather(*(measure_transfer_s(n, PEER, 10**6) for n in (TARGET, SECOND_TARGET)))
        assert time.monotonic() - start_time >= 1


@run_in_namespaces
async def test_packet_rate_counts_both_directions_and_drops_nothing():
    async with apply_events(Event(0, Action.LIMIT_PACKET_RATE, packets_per_s=100)):
        start_time = time.monotonic()
        paths = ((TARGET, PEER), (PEER, SECOND_TARGET))
        delays = await asyncio.gather(
            *(asyncio.to_thread(send_datagrams, *path, 50, timeout_s=5) for path in paths)
        )
        assert time.monotonic() - start_time >= 1
        assert list(map(len, delays)) == [50, 50]
