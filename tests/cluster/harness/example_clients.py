"""The Python examples of a cluster's checkout as its clients."""

import os
import subprocess
import sys

from cluster_harness import TIMEOUT_S
from local_cluster import RECEIVERS, SENDERS, LocalCluster

# Imports the library, writes a line, and runs the script in sys.argv[1] at the end of its input.
GATE_SCRIPT = """
import runpy, sys, tfb
print(flush=True)
sys.stdin.read()
del sys.argv[0]
runpy.run_path(sys.argv[0], run_name="__main__")
"""


def create_example_cluster(directory):
    """Its slots hold the frames of examples/readout.py."""
    cluster = LocalCluster(directory)
    cluster.replace_in_cluster_file("slot_bytes = 4096", "slot_bytes = 8192")
    return cluster


def get_worker_output_file(cluster):
    return cluster.directory / "frames.txt"


def start_example(cluster, name, *arguments, python_options=(), **options):
    command = [
        sys.executable,
        "-B",
        *python_options,
        cluster.checkout / f"examples/{name}.py",
        *arguments,
    ]
    # Unbuffered workers would interleave their lines.
    environment = os.environ | {"PYTHONPATH": f"{cluster.checkout}/python", "PYTHONUNBUFFERED": ""}
    cluster.children.append(subprocess.Popen(command, env=environment, **options))
    return cluster.children[-1]


def start_workers(cluster):
    get_worker_output_file(cluster).write_text("")
    with get_worker_output_file(cluster).open("a") as output:
        for name in RECEIVERS:
            start_example(
                cluster, "reconstruction", cluster.get_data_directory(name), stdout=output
            )


def run_readouts(cluster, frame_count):
    """Returns their exit codes.

    They begin together: interpreters can start further apart than a frame waits for its pieces.
    """
    options = {
        "python_options": ("-c", GATE_SCRIPT),
        "stdin": subprocess.PIPE,
        "stdout": subprocess.PIPE,
    }
    readouts = [
        start_example(
            cluster, "readout", cluster.get_data_directory(name), str(frame_count), **options
        )
        for name in SENDERS
    ]
    for readout in readouts:
        readout.stdout.readline()
    for readout in readouts:
        readout.stdin.close()
    exit_codes = [readout.wait(TIMEOUT_S) for readout in readouts]
    for readout in readouts:
        with readout.stdout as output:
            print(output.read().decode(), end="")
    return exit_codes
