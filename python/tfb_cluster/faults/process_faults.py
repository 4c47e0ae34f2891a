"""The actions that signal processes and replace their data directories."""

import asyncio
import shutil
import signal
from pathlib import Path

from tfb_cluster.errors import SetupError
from tfb_cluster.faults.active_fault import ActiveFault
from tfb_cluster.launch.cluster import Cluster
from tfb_cluster.launch.managed_process import ManagedProcess
from tfb_cluster.manifest import Fault
from tfb_cluster.scenario import Action, Event, ProcessId, RangeTarget, Role

SIGNAL_BY_ACTION = {
    Action.KILL: signal.SIGKILL,
    Action.TERMINATE: signal.SIGTERM,
    Action.PAUSE: signal.SIGSTOP,
    Action.WIPE: signal.SIGKILL,
    Action.ROLLBACK: signal.SIGKILL,
}
_COPY_ATTEMPT_COUNT = 5


async def end_processes(fault: ActiveFault) -> None:
    """Applies `kill` or `terminate`."""
    event = fault.record.event
    for process in fault.list_processes():
        process.hold_down(SIGNAL_BY_ACTION[event.action], is_sent=event.trigger is not None)
    await fault.wait_for_undo()
    await asyncio.gather(*(process.release_down() for process in fault.list_processes()))


async def pause_processes(fault: ActiveFault) -> None:
    for process in fault.list_processes():
        process.hold_paused()
    await fault.wait_for_undo()
    hung_workers = _list_permanent_targets(fault, Role.RECONSTRUCTION)
    for process in fault.list_processes():
        if process.process_id not in hung_workers:
            process.release_paused()
    if hung_workers:
        await _restart_hung_workers(fault.cluster, hung_workers)


def _list_permanent_targets(fault: ActiveFault, role: Role) -> list[ProcessId]:
    """After the load, the launcher deals with these as an operator would."""
    is_permanent = fault.record.event.duration_s is None
    return [target for target in fault.record.targets if is_permanent and target.role == role]


async def _restart_hung_workers(cluster: Cluster, workers: list[ProcessId]) -> None:
    """Kills paused workers instead of resuming them, so their frames must be delivered again."""
    record = Fault(
        Event(cluster.scenario.duration_s, Action.KILL), workers, [], cluster.timeline.get_time()
    )
    cluster.timeline.manifest.faults.append(record)
    processes = [cluster.processes[worker] for worker in workers]
    for process in processes:
        process.hold_down(signal.SIGKILL)
        process.release_paused()
    await asyncio.gather(*(process.release_down() for process in processes))
    record.end_s = cluster.timeline.get_time()


async def kill_processes(processes: list[ManagedProcess]) -> None:
    """Returns when all have exited. Each stays down until its release_down()."""
    for process in processes:
        process.hold_down(signal.SIGKILL)
    for process in processes:
        await process.wait_for_exit()


async def replace_data_directories(fault: ActiveFault) -> None:
    """Applies `wipe` or `rollback`."""
    cluster, nodes = fault.cluster, fault.record.targets
    processes = cluster.list_node_processes(nodes)
    await kill_processes(processes)
    for node in nodes:
        directory = cluster.processes[node].data_directory
        copy = get_copy_directory(cluster, node, fault.event_index)
        for path in (directory, cluster.layout.get_backup_directory(node)):
            await asyncio.to_thread(shutil.rmtree, path, ignore_errors=True)
        if copy.exists():
            copy.rename(directory)
    await fault.wait_for_undo()
    dead_receivers = _list_permanent_targets(fault, Role.RECEIVER)
    await asyncio.gather(
        *(p.release_down() for p in processes if p.process_id.get_node() not in dead_receivers)
    )
    await cluster.operator.retire_receivers({receiver.name for receiver in dead_receivers})


async def copy_data_directories(cluster: Cluster, event_index: int) -> None:
    """Prepares a `rollback`. Any replica can be the leader by the time of the event."""
    nodes = set()
    for target in cluster.scenario.events[event_index].target:
        if isinstance(target, RangeTarget):
            nodes.update(target.list_processes())
        else:
            nodes.update(cluster.scenario.list_processes(Role.SCHEDULER))
    for node in sorted(nodes & cluster.processes.keys()):
        await _copy_data_directory(cluster, node, get_copy_directory(cluster, node, event_index))


def get_copy_directory(cluster: Cluster, node: ProcessId, event_index: int) -> Path:
    return cluster.layout.get_data_directory(node).with_suffix(f".copy-{event_index}")


async def _copy_data_directory(cluster: Cluster, node: ProcessId, copy: Path) -> None:
    """Copies while the node runs, as a backup does. It fails if the node renames a file."""
    source = cluster.processes[node].data_directory
    for _ in range(_COPY_ATTEMPT_COUNT):
        await asyncio.to_thread(shutil.rmtree, copy, ignore_errors=True)
        result = await cluster.children.run_command("cp", "--archive", source, copy)
        if result.exit_code == 0 or not source.exists():
            return
    raise SetupError(f"cannot copy {source} for a rollback: {result.stderr.strip()}")
