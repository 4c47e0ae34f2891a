"""Runs a test with its own network, mounts and processes, so that it may reconfigure the host."""

import functools
import multiprocessing
import signal
import subprocess
import sys
import traceback
from pathlib import Path

from tfb_cluster.launch.isolation import run_isolated

MAX_FAILURE_LENGTH = 3000  # The queue's pipe holds it without a reader.


class SigbusError(Exception):
    """The process of the test has ended with SIGBUS."""


def run_on_isolated_host(test):
    @functools.wraps(test)
    def run_test(**fixtures):
        failures = multiprocessing.SimpleQueue()

        def run_body():
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            try:
                test(**fixtures)
            except BaseException:
                failures.put(traceback.format_exc()[-MAX_FAILURE_LENGTH:])
                raise
            return 0

        # The caller of run_isolated can start no process afterwards.
        process = multiprocessing.Process(
            target=lambda: sys.exit(run_isolated(run_body, [], has_own_network=True))
        )
        process.start()
        process.join()
        if process.exitcode == 128 + signal.SIGBUS:
            raise SigbusError
        assert process.exitcode == 0, (
            "see the captured stderr" if failures.empty() else failures.get()
        )

    return run_test


def replace_system_file(directory, path, text):
    replacement = directory / Path(path).name
    replacement.write_text(text)
    subprocess.run(["mount", "--bind", replacement, path], check=True)
