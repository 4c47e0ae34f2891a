"""Samples the CPU time and memory of a cluster's processes while load is offered."""

import asyncio
import math
import os
import resource
import time
from contextlib import suppress
from pathlib import Path

from tfb_cluster.launch.cluster import Cluster
from tfb_cluster.launch.managed_process import ManagedProcess
from tfb_cluster.manifest import ResourceSample
from tfb_cluster.scenario import NODE_ROLES, Role

_MIN_PERIOD_S = 10
_MAX_SAMPLE_COUNT = 120
# Descriptors are counted in this many processes per role: listing them costs 1 ms per thousand.
_DESCRIPTOR_SAMPLE_COUNT = 3
# Sampling yields to the event loop after this many processes, so that it delays no fault.
_SLICE_PROCESS_COUNT = 64
_CPUCLOCK_SCHED = 2


async def sample_resources(cluster: Cluster) -> None:
    """Appends samples to the manifest at equal intervals, from time 0 to the end of the load."""
    duration_s = cluster.scenario.duration_s
    interval_count = min(math.ceil(duration_s / _MIN_PERIOD_S), _MAX_SAMPLE_COUNT)
    resume_s = cluster.timeline.get_time()
    for index in range(interval_count + 1):
        time_s = duration_s * index / interval_count
        if time_s >= resume_s:
            await cluster.timeline.sleep_until(time_s)
            cluster.timeline.manifest.samples.append(await _take_sample(cluster))


async def _take_sample(cluster: Cluster) -> ResourceSample:
    sample = ResourceSample(
        cluster.timeline.get_time(), _read_machine_cpu_s(), {}, {}, time.process_time(), {}
    )
    sample.tcp_segment_count = _read_tcp_segment_count()
    for count, (process_id, process) in enumerate(cluster.processes.items(), start=1):
        cpu_s = _read_cpu_s(process)
        sample.cpu_s[process_id.role] = sample.cpu_s.get(process_id.role, 0.0) + cpu_s
        if process_id.role == Role.SCHEDULER:
            sample.scheduler_cpu_s[process_id.name] = cpu_s
        if count % _SLICE_PROCESS_COUNT == 0:
            await asyncio.sleep(0)
    for role in NODE_ROLES:
        pids = [p.child.pid for p in cluster.list_processes(role) if p.child is not None]
        if pids:
            private_bytes, descriptor_count = await asyncio.to_thread(_read_maxima, pids)
            sample.max_private_bytes[role] = private_bytes
            sample.max_descriptor_count[role] = descriptor_count
    return sample


def _read_machine_cpu_s() -> float:
    with Path("/proc/stat").open() as statistics:
        user, nice, system, _, _, irq, softirq = map(int, statistics.readline().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def _read_tcp_segment_count() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return sum(int(values[names.index(name)]) for name in ("OutSegs", "RetransSegs"))


def _read_cpu_s(process: ManagedProcess) -> float:
    if process.child is None or not process.child.is_running():
        return process.exited_cpu_s
    clock_id = (~process.child.pid << 3) | _CPUCLOCK_SCHED  # As clock_getcpuclockid(3) returns.
    return process.exited_cpu_s + time.clock_gettime(clock_id)


def _read_maxima(pids: list[int]) -> tuple[int, int]:
    """Returns the largest anonymous resident size and descriptor count of the live processes."""
    page_count = descriptor_count = 0
    for index, pid in enumerate(pids):
        with suppress(OSError), open(f"/proc/{pid}/statm", "rb", buffering=0) as statistics:
            _, resident_count, shared_count = map(int, statistics.read(128).split()[:3])
            page_count = max(page_count, resident_count - shared_count)
            if index < _DESCRIPTOR_SAMPLE_COUNT:
                descriptor_count = max(descriptor_count, len(os.listdir(f"/proc/{pid}/fd")))
    return page_count * resource.getpagesize(), descriptor_count
