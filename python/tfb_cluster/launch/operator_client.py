"""Runs the operator commands of `tfb` for one cluster. See docs/operations/operations.md."""

import asyncio
import json
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tfb_cluster.launch.children import Children
from tfb_cluster.manifest import RunPlan

_STATUS_TIMEOUT_S = 1
_RETIRE_TIMEOUT_S = 30
_POLL_PERIOD_S = 0.2


@dataclass(frozen=True)
class OperatorClient:
    """Methods raise SetupError if their command fails, unless they say otherwise."""

    children: Children
    program_directory: Path
    cluster_file: Path

    def build_arguments(self, *arguments: object) -> list[object]:
        return [self.program_directory / "tfb", *arguments, "--config", self.cluster_file]

    async def run_command(self, *arguments: object) -> str:
        return await self.children.run_checked_command(*self.build_arguments(*arguments))

    async def bootstrap_schedulers(self, names: Iterable[str]) -> None:
        await asyncio.gather(*(self.run_command("bootstrap", "--name", name) for name in names))

    async def get_status(self, *options: str) -> dict[str, Any] | None:
        """Returns None if no leader answers."""
        arguments = self.build_arguments(
            "status", *options, "--json", "--timeout", _STATUS_TIMEOUT_S
        )
        result = await self.children.run_command(*arguments)
        return json.loads(result.stdout) if result.exit_code == 0 else None

    async def list_down_receivers(self) -> set[str]:
        """Waits until a leader answers."""
        while (status := await self.get_status("--nodes")) is None:
            await asyncio.sleep(_POLL_PERIOD_S)
        return {node["name"] for node in status["receiver_nodes"] if not node["is_up"]}

    async def retire_receivers(self, names: set[str]) -> None:
        """Waits until the leader considers them down, since it refuses the command before."""
        if names:
            while not names <= await self.list_down_receivers():
                await asyncio.sleep(_POLL_PERIOD_S)
            await self.run_command("retire", "--timeout", _RETIRE_TIMEOUT_S, *sorted(names))

    async def start_run(
        self, run: RunPlan, timeout_s: float, requires_all_nodes: bool, *selection: str
    ) -> None:
        await self.run_command(
            *("run", "start", "--run-id", run.run_id, "--first-frame-id", run.first_frame_id),
            *("--wait", "--timeout", timeout_s),
            *selection,
            *([] if requires_all_nodes else ["--allow-unready-receivers"]),
        )

    async def stop_run(self, run: RunPlan, timeout_s: float, may_lack_last_frames: bool) -> None:
        """Returns when every frame of `run` has an outcome."""
        last_frame_id = run.first_frame_id + run.frame_count - 1
        await self.run_command(
            *("run", "stop", "--run-id", run.run_id, "--last-frame-id", last_frame_id),
            *("--wait", "--timeout", timeout_s),
            *(["--readout-ended"] if may_lack_last_frames else []),
        )

    async def try_include_senders(self, names: Iterable[str], run_id: int) -> None:
        """Does nothing if a sender or its connections are not ready."""
        await self.children.run_command(
            *self.build_arguments(
                "run", "include", *names, "--run-id", run_id, "--timeout", _STATUS_TIMEOUT_S
            )
        )

    async def save_output(self, path: Path, *arguments: object) -> int:
        """Writes the standard output of a command to `path`, and returns its exit code."""
        with path.open("w") as output:
            child = await self.children.spawn_child(
                self.build_arguments(*arguments), output.fileno(), 2
            )
        return (await child.wait_for_exit()).exit_code
