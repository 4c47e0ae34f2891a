"""Runs a test with its own network, mounts and processes, so that it may reconfigure the host."""

import functools
import multiprocessing
import subprocess
import sys
from pathlib import Path

from tfb_cluster.launch.isolation import run_isolated


def run_on_isolated_host(test):
    @functools.wraps(test)
    def run_test(**fixtures):
        def run_body():
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            test(**fixtures)
            return 0

        # The caller of run_isolated can start no process afterwards.
        process = multiprocessing.Process(
            target=lambda: sys.exit(run_isolated(run_body, [], has_own_network=True))
        )
        process.start()
        process.join()
        assert process.exitcode == 0, "see the captured stderr"

    return run_test


def replace_system_file(directory, path, text):
    replacement = directory / Path(path).name
    replacement.write_text(text)
    subprocess.run(["mount", "--bind", replacement, path], check=True)
