"""The Python examples of a cluster's checkout as its clients."""

import os
import subprocess
import sys

from local_cluster import RECEIVERS, LocalCluster


def create_example_cluster(directory):
    """Its slots hold the frames of examples/readout.py."""
    cluster = LocalCluster(directory)
    cluster.replace_in_cluster_file("slot_bytes = 4096", "slot_bytes = 8192")
    return cluster


def get_worker_output_file(cluster):
    return cluster.directory / "frames.txt"


def start_example(cluster, name, *arguments, **options):
    command = [sys.executable, "-B", cluster.checkout / f"examples/{name}.py", *arguments]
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
