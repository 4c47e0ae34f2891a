"""The actions `drain` and `assign_receivers`."""

import asyncio
import signal

from tfb_cluster.faults.active_fault import ActiveFault
from tfb_cluster.launch.managed_process import ManagedProcess

COMMAND_OPTIONS = ("--timeout", 600)  # A command outlasts an interval without a majority.
_POLL_PERIOD_S = 0.25


async def assign_receivers(fault: ActiveFault) -> None:
    """Ends when the receivers have released the frames of their former runs."""
    run = fault.cluster.scenario.runs[fault.record.event.run_index]
    names = [target.name for target in fault.record.targets]
    await fault.cluster.operator.run_command(
        "run", "assign", "--run-id", run.run_id, "--force", "--wait", *COMMAND_OPTIONS, *names
    )


async def drain_receivers(fault: ActiveFault) -> None:
    """With a duration, each receiver is stopped when it is empty, and restarted that much later."""
    operator = fault.cluster.operator
    draining = {process.process_id.name: process for process in fault.list_processes()}
    await operator.run_command("drain", "--force", *COMMAND_OPTIONS, *draining)
    if fault.record.event.duration_s is None:
        await fault.wait_for_undo()
        return
    restarts = []
    while draining:  # One poll for all receivers: a `drain --wait` for each would load the leader.
        status = await operator.get_status("--nodes")
        for node in status["receiver_nodes"] if status else []:
            if node["name"] in draining and node["building_count"] + node["saved_count"] == 0:
                process = draining.pop(node["name"])
                restarts.append(asyncio.create_task(_restart_receiver(fault, process)))
        await asyncio.sleep(_POLL_PERIOD_S)
    await asyncio.gather(*restarts)


async def _restart_receiver(fault: ActiveFault, process: ManagedProcess) -> None:
    process.hold_down(signal.SIGTERM)
    await process.wait_for_exit()
    await fault.wait_for_undo(fault.cluster.timeline.get_time())
    await process.release_down()
    await fault.cluster.operator.run_command("undrain", *COMMAND_OPTIONS, process.process_id.name)
