"""Acts as the operator of a scenario: starts and stops its runs, and saves what `tfb` reports."""

import asyncio
from datetime import UTC, datetime
from itertools import pairwise
from typing import Any

from tfb_cluster.errors import SetupError
from tfb_cluster.launch.cluster import Cluster
from tfb_cluster.launch.drop_sampler import DropSampler
from tfb_cluster.manifest import RunPlan, plan_runs
from tfb_cluster.scenario import ProcessId, RangeTarget, Role

_COMMAND_TIMEOUT_S = 60
# A later run is started this long before its first frame, if the previous one has stopped.
_START_LEAD_S = 0.5
_PROGRESS_PERIOD_S = 1
_MAX_EVENT_COUNT = 10_000
_DIAGNOSIS_DELAY_S = 1.0
_RELEASE_POLL_PERIOD_S = 0.2


class RunControl:
    """Every host with a scheduler replica has one. The commands are idempotent."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._operator = cluster.operator
        self._timeline = cluster.timeline
        self._runs = plan_runs(cluster.scenario)
        self._inclusion_lock = asyncio.Lock()

    async def start_first_run(self, timeout_s: float, requires_all_nodes: bool = True) -> None:
        """Starts every [[run]], if the scenario has any."""
        if not self._cluster.scenario.runs:
            await self._operator.start_run(self._runs[0], timeout_s, requires_all_nodes)
        for plan, run in zip(self._runs, self._cluster.scenario.runs, strict=False):
            await self._operator.start_run(
                plan,
                timeout_s,
                requires_all_nodes,
                *("--senders", f"{Role.SENDER}-[{run.senders[0]}-{run.senders[-1]}]"),
                *("--receivers", f"{Role.RECEIVER}-[{run.receivers[0]}-{run.receivers[-1]}]"),
            )

    async def restart_runs(self) -> None:
        """Applies the `restart_run` events that are still ahead."""
        for run, next_run in pairwise([] if self._cluster.scenario.runs else self._runs):
            if self._timeline.get_time() < next_run.start_s:
                await self._stop_runs([run])
                await self._timeline.sleep_until(next_run.start_s - _START_LEAD_S)
                await self._operator.start_run(next_run, _COMMAND_TIMEOUT_S, False)

    async def stop_last_run(self) -> None:
        await self._stop_runs(self._runs if self._cluster.scenario.runs else self._runs[-1:])

    async def retire_down_receivers(self, time_s: float) -> None:
        """Retires the receivers whose host has not returned by `time_s`."""
        await self._timeline.sleep_until(time_s)
        await self._operator.retire_receivers(await self._operator.list_down_receivers())

    async def wait_for_releases(self) -> None:
        """Returns when no receiver holds a frame, and no sender a piece."""
        while (status := await self._operator.get_status("--nodes")) is None or _has_data(status):
            await asyncio.sleep(_RELEASE_POLL_PERIOD_S)

    async def include_repaired_senders(self) -> None:
        """Includes each excluded sender once its faults have ended, unless it returns by itself."""
        manual_names = {
            ProcessId(Role.SENDER, index).name
            for index, group in enumerate(self._cluster.scenario.senders)
            if group.auto_exclude_after_s and not group.auto_include_after_s
        }
        while manual_names:
            await asyncio.sleep(_PROGRESS_PERIOD_S)
            faulty_names = {
                ProcessId(Role.SENDER, index).name
                for event in self._cluster.scenario.events
                if event.at_s <= self._timeline.get_time() < event.end_s + _PROGRESS_PERIOD_S
                for target in event.target
                if isinstance(target, RangeTarget) and target.role in (Role.SENDER, Role.READOUT)
                for index in target.indexes
            }
            async with self._inclusion_lock:
                status = await self._operator.get_status()
                if status is None:
                    continue
                excluded_names = manual_names.intersection(status["senders"]["excluded_nodes"])
                for run in status["runs"]:
                    names = (excluded_names - faulty_names) & self._list_sender_names(run["run_id"])
                    if names and run["state"] == "running":
                        await self._operator.try_include_senders(names, run["run_id"])

    def _list_sender_names(self, run_id: int) -> set[str]:
        scenario = self._cluster.scenario
        return {
            sender.name
            for sender in scenario.list_processes(Role.SENDER)
            if (run := scenario.find_run(sender.index)) is None or run.run_id == run_id
        }

    async def show_progress(self) -> None:
        sampler = DropSampler(self._operator, self._cluster.layout.output.drop_sample_file)
        while True:
            status = await sampler.sample_status()
            self._timeline.progress.show_status(
                f"{max(self._timeline.get_time(), 0):7.2f} s  "
                f"of {self._cluster.scenario.duration_s:g}  "
                + ("no leader" if status is None else _describe_status(status))
            )
            await asyncio.sleep(_PROGRESS_PERIOD_S)

    async def save_reports(self) -> None:
        output, save_output = self._cluster.layout.output, self._operator.save_output
        exit_code, *_ = await asyncio.gather(
            save_output(output.ledger_file, "ledger", "export"),
            save_output(output.status_file, "status", "--json"),
            save_output(output.events_file, "events", "--json", "--limit", _MAX_EVENT_COUNT),
            save_output(output.diagnose_file, "diagnose", "--json"),
            *(
                save_output(
                    output.get_run_report_file(run.run_id),
                    *("run", "report", "--json", "--run-id", run.run_id),
                )
                for run in self._runs
            ),
        )
        if exit_code != 0:
            replica = self._cluster.list_processes(Role.SCHEDULER)[0].process_id
            directory = self._cluster.layout.get_data_directory(replica)
            await save_output(output.ledger_file, "ledger", "export", "--data-directory", directory)
            raise SetupError(
                f"`tfb ledger export` exited with status {exit_code}; "
                f"{output.ledger_file} is from the files of {replica.name}"
            )
        await self._save_fault_diagnoses()

    async def _save_fault_diagnoses(self) -> None:
        """Saves what an operator would have seen just after each fault, and before the next."""
        manifest = self._timeline.manifest
        for index, fault in enumerate(manifest.faults):
            end_s = self._cluster.scenario.duration_s if fault.end_s is None else fault.end_s
            later_starts_s = [
                other.start_s
                for other in manifest.faults
                if other.start_s > fault.start_s + _DIAGNOSIS_DELAY_S
            ]
            until_s = min([end_s + _DIAGNOSIS_DELAY_S, *later_starts_s])
            until = datetime.fromtimestamp(manifest.start_unix_ns / 1e9 + until_s, UTC)
            await self._operator.save_output(
                self._cluster.layout.output.get_fault_diagnosis_file(index),
                *("diagnose", "--json", "--limit", 1, "--until", f"{until:%Y-%m-%dT%H:%M:%S.%f}Z"),
            )

    async def _stop_runs(self, runs: list[RunPlan]) -> None:
        """All of `runs` have their last frame at the same time."""
        period_s = self._cluster.scenario.frame_period_ns / 1e9
        await self._timeline.sleep_until(runs[0].start_s + (runs[0].frame_count - 1) * period_s)
        async with self._inclusion_lock:
            await asyncio.gather(
                *(
                    self._operator.stop_run(run, _COMMAND_TIMEOUT_S, self._has_readout_faults())
                    for run in runs
                )
            )

    def _has_readout_faults(self) -> bool:
        """True if an event can keep the last frame ids of a run from the schedulers."""
        return self._runs[-1].start_s > 0 or any(
            isinstance(target, RangeTarget) and target.role in (Role.READOUT, Role.SENDER)
            for event in self._cluster.scenario.events
            for target in (*event.target, *event.peer)
        )


def _has_data(status: dict[str, Any]) -> bool:
    counts = [node["saved_count"] for node in status["receiver_nodes"]]
    return any([*counts, status["frames"]["pending"], status["senders"]["held_piece_count"]])


def _describe_status(status: dict[str, Any]) -> str:
    frames, receivers = status["frames"], status["receivers"]
    totals = [run["frames"] for run in status["runs"]] or [frames]
    saved_count, dropped_count = (sum(run[key] for run in totals) for key in ("saved", "dropped"))
    return (
        f"saved {saved_count}  dropped {dropped_count}  retries {frames['retries']}  "
        f"receivers {receivers['ready']}/{receivers['total']}  leader {status['leader']}"
    )
