"""The phases of a scenario on one host: start-up, load, clean-up and shutdown."""

import asyncio
import os
import time
from collections.abc import Awaitable, Coroutine
from dataclasses import dataclass
from typing import Any

from tfb_cluster.errors import SetupError
from tfb_cluster.faults.injector import Injector
from tfb_cluster.launch.cluster import Cluster
from tfb_cluster.launch.isolation import STOP_SIGNALS, exit_on_stop_signals, raise_priority
from tfb_cluster.launch.layout import Layout
from tfb_cluster.launch.placement import Placement
from tfb_cluster.launch.resource_sampler import sample_resources
from tfb_cluster.launch.run_control import RunControl
from tfb_cluster.launch.timeline import Timeline
from tfb_cluster.launch.workload import Workload
from tfb_cluster.network.links import Links
from tfb_cluster.scenario import Role

_STARTUP_TIMEOUT_S = 120
_START_FILE_LEAD_S = 0.15  # The emulators need 100 ms.
_SCHEDULE_LEAD_S = 1  # With a shared schedule, start-up ends this long before time 0.
# Faults stay in force until the last frame has its outcome, or is past its deadline.
_OUTCOME_TIMEOUT_S = 2.5
_RELEASE_TIMEOUT_S = 60
_MANIFEST_PERIOD_S = 1


@dataclass(frozen=True)
class SharedSchedule:
    """The times on which the hosts of a run agree in advance, since they do not communicate."""

    start_unix_s: float  # Time 0.
    settle_s: float  # From the end of the load to the shutdown.


class HostRun:
    def __init__(self, cluster: Cluster, schedule: SharedSchedule | None) -> None:
        self._cluster = cluster
        self._timeline = cluster.timeline
        self._manifest = cluster.timeline.manifest
        self._schedule = schedule
        self._launch_time = time.monotonic()
        self._links: Links | None = None  # Between hosts, links are real and not emulated.
        self._injector = Injector(cluster)
        self._control = RunControl(cluster) if cluster.list_processes(Role.SCHEDULER) else None
        self._background_tasks: list[asyncio.Task[None]] = []

    async def execute_phases(self) -> None:
        """Raises SetupError if start-up fails. Later failures are errors in the manifest."""
        try:
            await self._injector.prepare_faults()
            if self._schedule is None:
                await self._start_alone()
            else:
                await self._start_on_schedule(self._schedule)
            await self._offer_load()
        finally:
            for task in self._background_tasks:
                task.cancel()
            self._timeline.progress.show_status("")
            await self._cluster.stop_processes()
            self._cluster.layout.output.save_manifest(self._manifest)

    async def _start_alone(self) -> None:
        """Time 0 is as soon as all processes are ready."""
        self._links = Links(self._cluster.scenario)
        await self._complete_startup(self._start_until_ready(), _STARTUP_TIMEOUT_S)
        self._links.reset_counters()
        self._timeline.set_time_zero(_START_FILE_LEAD_S)
        self._cluster.publish_time_zero()
        self._report_startup(_START_FILE_LEAD_S)

    async def _complete_startup(
        self, step: Coroutine[Any, Any, None], timeout_s: float | None
    ) -> None:
        """Raises SetupError if a process exits before `step` is complete."""
        completion = asyncio.create_task(step)
        failure = asyncio.create_task(self._cluster.has_unexpected_exit.wait())
        await asyncio.wait(
            [completion, failure], timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
        )
        failure.cancel()
        if completion.cancel():
            causes = [*self._manifest.errors, f"not ready after {timeout_s} s"]
            raise SetupError(f"the cluster did not start: {causes[0]}")
        completion.result()

    async def _start_until_ready(self) -> None:
        assert self._control is not None
        await self._cluster.bootstrap_schedulers()
        await self._cluster.start_processes()
        await self._cluster.wait_for_clients()
        await self._control.start_first_run(_STARTUP_TIMEOUT_S / 2)

    async def _start_on_schedule(self, schedule: SharedSchedule) -> None:
        """After time 0 this is a restart: its replica must catch up instead of bootstrapping."""
        self._timeline.set_time_zero(schedule.start_unix_s - time.time())
        self._cluster.publish_time_zero()
        if self._timeline.get_time() < 0:
            await self._complete_startup(self._start_before_time_zero(), None)
        else:
            await self._cluster.start_processes()
            self._record_restart()
        self._start_task(self._save_manifest_periodically())

    async def _start_before_time_zero(self) -> None:
        await self._cluster.bootstrap_schedulers()
        await self._cluster.start_processes()
        if (late_s := self._timeline.get_time()) >= 0:
            self._timeline.report_error(f"the processes started {late_s:.1f} s after --start-time")
        if self._control is not None:
            timeout_s = max(1.0, -self._timeline.get_time() - _SCHEDULE_LEAD_S)
            if await self._try_step(self._control.start_first_run(timeout_s)):
                self._report_startup(0)
            else:  # The run has failed, but it still shows how the other nodes behave.
                self._start_task(self._control.start_first_run(_STARTUP_TIMEOUT_S, False))
        await self._timeline.sleep_until(-_SCHEDULE_LEAD_S)

    def _record_restart(self) -> None:
        """A restart undoes the faults that were in force."""
        time_s = self._timeline.get_time()
        self._manifest.restart_times_s.append(time_s)
        self._manifest.samples.clear()  # The cumulative counters start again.
        for fault in self._manifest.faults:
            fault.end_s = time_s if fault.end_s is None else fault.end_s

    def _report_startup(self, remaining_s: float) -> None:
        self._manifest.startup_s = time.monotonic() - self._launch_time + remaining_s
        self._timeline.progress.print_message(
            f"{len(self._cluster.processes)} processes started; the run is ready after "
            f"{self._manifest.startup_s:.1f} s"
        )

    async def _offer_load(self) -> None:
        raise_priority()
        duration_s = self._cluster.scenario.duration_s
        events = self._start_task(self._injector.run_events())
        sampling = self._start_task(sample_resources(self._cluster))
        run_stop = self._start_task(self._control_runs())
        await self._timeline.sleep_until(duration_s)
        await asyncio.wait([sampling])
        if self._links is not None:
            self._manifest.links = self._links.read_counters()
        if self._schedule is None:
            await asyncio.wait([run_stop], timeout=_OUTCOME_TIMEOUT_S)
            deadline_s = duration_s + _RELEASE_TIMEOUT_S
        else:
            await self._timeline.sleep_until(duration_s + _OUTCOME_TIMEOUT_S)
            deadline_s = duration_s + self._schedule.settle_s * 0.75
            if self._control is not None:
                halfway_s = (self._timeline.get_time() + deadline_s) / 2
                self._start_task(self._control.retire_down_receivers(halfway_s))
        self._injector.begin_cleanup()
        completion = self._start_task(self._wait_for_completion(events, run_stop))
        await asyncio.wait([completion], timeout=deadline_s - self._timeline.get_time())
        if not completion.done():
            self._timeline.report_error(
                f"frames were still without an outcome or a release at {deadline_s:g} s"
            )
        if self._control is not None:
            self._timeline.record_clock_step()
            await self._try_step(self._control.save_reports())
        if self._schedule is not None:
            await self._timeline.sleep_until(duration_s + self._schedule.settle_s)

    async def _control_runs(self) -> None:
        if self._control is not None:
            self._start_task(self._control.show_progress())
            self._start_task(self._control.include_repaired_senders())
            await self._try_step(self._control.restart_runs())
            await self._control.stop_last_run()

    async def _wait_for_completion(self, *tasks: "asyncio.Task[None]") -> None:
        await asyncio.wait(tasks)
        if self._control is not None:
            await self._control.wait_for_releases()
        await asyncio.sleep(self._cluster.workload.get_shutdown_delay_s())

    async def _save_manifest_periodically(self) -> None:
        """The manifest must survive a failure of this host."""
        while True:
            self._timeline.record_clock_step()
            self._cluster.layout.output.save_manifest(self._manifest)
            await asyncio.sleep(_MANIFEST_PERIOD_S)

    def _start_task(self, step: Coroutine[Any, Any, None]) -> "asyncio.Task[None]":
        """Runs `step` in the background. Any exception from it fails the run."""

        def report_failure(task: "asyncio.Task[None]") -> None:
            if not task.cancelled() and (error := task.exception()) is not None:
                self._timeline.report_error(f"{type(error).__name__}: {error}")

        task = asyncio.create_task(step)
        task.add_done_callback(report_failure)
        self._background_tasks.append(task)
        return task

    async def _try_step(self, step: Awaitable[None]) -> bool:
        try:
            await step
        except SetupError as error:
            self._timeline.report_error(str(error))
            return False
        return True


def run_host(
    placement: Placement,
    layout: Layout,
    timeline: Timeline,
    workload: Workload,
    secret: bytes,
    schedule: SharedSchedule | None = None,
) -> None:
    """Runs this host's share of a scenario. A stop signal ends it with SystemExit."""
    received_signals: list[int] = []

    async def execute_run() -> None:
        task = asyncio.current_task()

        def request_stop(number: int) -> None:
            if task is not None and not received_signals:
                received_signals.append(number)
                if schedule is None:  # A host can be started again and complete the run.
                    timeline.report_error(f"the run was interrupted by signal {number}")
                task.cancel()

        for number in STOP_SIGNALS:
            asyncio.get_running_loop().add_signal_handler(number, request_stop, number)
        timeline.manifest.core_count = len(os.sched_getaffinity(0))
        cluster = Cluster(placement, layout, timeline, workload)
        cluster.write_files(secret)
        await HostRun(cluster, schedule).execute_phases()

    try:
        asyncio.run(execute_run())
    except asyncio.CancelledError:
        raise SystemExit(128 + received_signals[0]) from None
    finally:
        exit_on_stop_signals()
