"""Serves the live page of a cluster that runs in its own network namespace."""

import socket
import subprocess

from tfb_cluster.errors import InputError
from tfb_cluster.launch.layout import Layout
from tfb_cluster.launch.workload import EmulatorWorkload
from tfb_cluster.scenario import Scenario

DEFAULT_PAGE_PORT = 7480


class WorkloadWithPage(EmulatorWorkload):
    """Create it before the namespaces, so that a browser outside them reaches its socket."""

    def __init__(self, scenario: Scenario, port: int) -> None:
        super().__init__(scenario)
        try:
            self._socket = socket.create_server(("127.0.0.1", port), backlog=1024)
        except (OSError, OverflowError) as error:
            raise InputError(f"--page {port} cannot be used: {error}") from None

    def prepare_clients(self, layout: Layout) -> None:
        """The server ends with the run's PID namespace."""
        super().prepare_clients(layout)
        descriptor = self._socket.fileno()
        command = [str(layout.program_directory / "tfb"), "api"]
        command += ["--config", str(layout.cluster_file), "--listen-descriptor", str(descriptor)]
        with (layout.output.log_directory / "api.log").open("w") as log:
            subprocess.Popen(command, stderr=log, pass_fds=[descriptor])
        print(f"The live page is at http://127.0.0.1:{self._socket.getsockname()[1]}/", flush=True)
