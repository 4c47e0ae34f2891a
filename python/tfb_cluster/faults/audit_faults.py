"""The actions that only the audit can judge, and that a scenario file therefore cannot have."""

import asyncio
import shutil
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from tfb_cluster.faults.active_fault import ActiveFault
from tfb_cluster.faults.drain import COMMAND_OPTIONS
from tfb_cluster.faults.process_faults import get_copy_directory, kill_processes
from tfb_cluster.launch.managed_process import ManagedProcess
from tfb_cluster.scenario import ProcessId

_DISK_SWAP_S = 0.3  # On several hosts, every replica has stopped by then.


async def drain_briefly(fault: ActiveFault) -> None:
    names = [target.name for target in fault.record.targets]
    await fault.cluster.operator.run_command("drain", "--force", *COMMAND_OPTIONS, *names)
    await fault.wait_for_undo()
    await fault.cluster.operator.run_command("undrain", *COMMAND_OPTIONS, *names)


async def retire_receivers(fault: ActiveFault) -> None:
    """Kills the receivers and their workers for good, and retires them after the duration."""
    await kill_processes(fault.cluster.list_node_processes(fault.record.targets))
    await fault.wait_for_undo()
    await fault.cluster.operator.retire_receivers({node.name for node in fault.record.targets})


async def swap_disks(fault: ActiveFault) -> None:
    """Runs the nodes on old copies of their disks, and then on their current disks again."""
    processes = fault.list_processes()
    async with _restart_processes(processes):
        for process in processes:
            directory = process.data_directory
            directory.rename(f"{directory}.current")
            get_copy_directory(fault.cluster, process.process_id, fault.event_index).rename(
                directory
            )
        await asyncio.sleep(_DISK_SWAP_S)
    await fault.wait_for_undo()
    async with _restart_processes(processes):
        for process in processes:
            shutil.rmtree(process.data_directory)
            shutil.move(f"{process.data_directory}.current", process.data_directory)


@asynccontextmanager
async def _restart_processes(processes: list[ManagedProcess]) -> AsyncIterator[None]:
    await kill_processes(processes)
    yield
    await asyncio.gather(*(process.release_down() for process in processes))


async def duplicate_receivers(fault: ActiveFault) -> None:
    """Starts a second process with each name, unless the name has two already."""
    processes = fault.cluster.processes
    fault.record.targets = [
        node for node in fault.record.targets if not processes[node].on_superseded
    ]
    await asyncio.gather(*(_duplicate_receiver(fault, node) for node in fault.record.targets))
    await fault.wait_for_undo()


async def _duplicate_receiver(fault: ActiveFault, node: ProcessId) -> None:
    cluster = fault.cluster
    originals = cluster.list_node_processes([node])
    duplicates = cluster.create_duplicates(originals, f"-duplicate-{fault.event_index}")

    def select_for_faults(processes: list[ManagedProcess]) -> None:
        cluster.processes.update({process.process_id: process for process in processes})

    def keep_processes(processes: list[ManagedProcess]) -> None:
        originals[0].on_superseded = duplicates[0].on_superseded = None
        select_for_faults(processes)

    originals[0].on_superseded = lambda: keep_processes(duplicates)
    duplicates[0].on_superseded = lambda: keep_processes(originals)
    if not originals[0].is_available():  # Then the duplicate is expected to take over.
        select_for_faults(duplicates)
    await asyncio.gather(*(process.release_down() for process in duplicates))
