"""The action `limit_cpu`."""

import os
from contextlib import suppress

from tfb_cluster.errors import SetupError
from tfb_cluster.faults.active_fault import ActiveFault


async def limit_cpus(fault: ActiveFault) -> None:
    """Confines all targets to the last `core_count` cores. A restarted process is unconfined."""
    cores, core_count = sorted(os.sched_getaffinity(0)), fault.record.event.core_count
    if core_count > len(cores):
        raise SetupError(f"core_count = {core_count} exceeds this machine's {len(cores)} cores")
    _set_affinity(fault, cores[-core_count:])
    await fault.wait_for_undo()
    _set_affinity(fault, cores)


def _set_affinity(fault: ActiveFault, cores: list[int]) -> None:
    for process in fault.list_processes():
        if process.child is not None and process.child.is_running():
            for thread_id in os.listdir(f"/proc/{process.child.pid}/task"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread_id), cores)
