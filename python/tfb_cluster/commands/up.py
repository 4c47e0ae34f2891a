"""`tfb-cluster up`: runs the nodes of a cluster file until a signal stops them."""

import argparse
import asyncio
import json
import signal
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tfb_cluster.errors import InputError
from tfb_cluster.launch.children import Child, Children, describe_exit
from tfb_cluster.launch.isolation import STOP_SIGNALS
from tfb_cluster.launch.operator_client import OperatorClient
from tfb_cluster.scenario import NODE_ROLES, Role


@dataclass(frozen=True)
class _Process:
    role: Role
    name: str


@dataclass(frozen=True)
class _Node(_Process):
    host: str
    data_directory: Path

    def has_data(self) -> bool:
        return self.data_directory.is_dir() and any(self.data_directory.iterdir())


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("config", type=Path, metavar="CONFIG", help="the cluster file")
    parser.add_argument("--host", metavar="NAME", help="start only the nodes of this host")
    parser.add_argument(
        "--job",
        nargs="+",
        default=[],
        metavar="NAME",
        help="also start receivers with these job names",
    )
    parser.add_argument(
        "--bootstrap",
        action="store_true",
        help="bootstrap this host's schedulers, at the first start of a new cluster; "
        "implied if all schedulers start here and no node here has data",
    )


def execute_command(arguments: argparse.Namespace) -> int:
    return asyncio.run(_run_nodes(arguments))


async def _run_nodes(arguments: argparse.Namespace) -> int:
    operator = OperatorClient(Children(), arguments.program_directory, arguments.config)
    all_nodes = [
        _Node(Role(node["role"]), node["name"], node["host"], Path(node["data_directory"]))
        for node in json.loads(await operator.run_command("config", "nodes", "--json"))
    ]
    nodes = [node for node in all_nodes if arguments.host in (None, node.host)]
    jobs = [_Process(Role.RECEIVER, name) for name in arguments.job]
    if not nodes and not jobs:
        raise InputError(
            f"--host {arguments.host} has no node in {arguments.config}: "
            f"expected a host such as {all_nodes[0].host}"
        )
    await _bootstrap_new_cluster(operator, all_nodes, nodes, arguments.bootstrap)
    supervisor = _Supervisor(operator)
    try:
        for role in NODE_ROLES:
            await asyncio.gather(
                *(supervisor.start_node(n) for n in (*nodes, *jobs) if n.role == role)
            )
        print(f"{len(nodes) + len(jobs)} nodes started; Ctrl-C stops them", flush=True)
        return await supervisor.wait_for_stop()
    finally:
        await operator.children.kill_children()


async def _bootstrap_new_cluster(
    operator: OperatorClient, all_nodes: list[_Node], nodes: list[_Node], is_requested: bool
) -> None:
    """An empty directory alone does not prove a new cluster: the replica may have lost its disk."""
    schedulers = [node for node in nodes if node.role == Role.SCHEDULER]
    has_all_schedulers = len(schedulers) == sum(node.role == Role.SCHEDULER for node in all_nodes)
    if is_requested or (has_all_schedulers and not any(node.has_data() for node in nodes)):
        await operator.bootstrap_schedulers(node.name for node in schedulers)
    for node in schedulers:
        if not node.has_data():
            print(
                f"{node.name} has no data and will join the others; a new cluster needs --bootstrap"
            )


class _Supervisor:
    """Reports exits and restarts nothing. The first signal stops the nodes, a second kills them."""

    def __init__(self, operator: OperatorClient) -> None:
        self._operator = operator
        self._children: dict[_Process, Child] = {}
        self._stop_request: asyncio.Future[None] = asyncio.Future()
        self._has_failure = False
        for number in STOP_SIGNALS:
            asyncio.get_running_loop().add_signal_handler(number, self._handle_signal)

    async def start_node(self, node: _Process) -> None:
        arguments = self._operator.build_arguments(node.role, "--name", node.name)
        child = await self._operator.children.spawn_child(arguments, 1, 2)
        child.exit_future.add_done_callback(lambda f: self._report_exit(node, f.result().exit_code))
        self._children[node] = child

    async def wait_for_stop(self) -> int:
        all_exits = asyncio.gather(*(child.exit_future for child in self._children.values()))
        futures: list[asyncio.Future[Any]] = [all_exits, self._stop_request]
        await asyncio.wait(futures, return_when=asyncio.FIRST_COMPLETED)
        for role in reversed(NODE_ROLES):  # Receivers need the others while they drain.
            children = [child for node, child in self._children.items() if node.role == role]
            for child in children:
                child.send_signal(signal.SIGTERM)
            await asyncio.gather(*(child.wait_for_exit() for child in children))
        return int(self._has_failure)

    def _handle_signal(self) -> None:
        if self._stop_request.done():
            for child in self._children.values():
                child.send_signal(signal.SIGKILL)
        else:
            self._stop_request.set_result(None)

    def _report_exit(self, node: _Process, exit_code: int) -> None:
        if not self._stop_request.done():
            self._has_failure |= exit_code != 0
            print(f"tfb-cluster: {node.name} {describe_exit(exit_code)}", file=sys.stderr)
