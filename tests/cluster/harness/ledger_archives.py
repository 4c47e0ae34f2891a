"""Runs to archive, and `tfb ledger archive`."""

from local_cluster import SCHEDULERS


def start_idle_run(cluster, run_id):
    if run_id > 1:
        cluster.run_json("run", "stop", "--wait")
    cluster.run_json("run", "start", "--allow-unready-receivers", "--wait")
    for name in SCHEDULERS:
        cluster.wait_for_output(
            ["run", "report", "--data-directory", cluster.get_data_directory(name)],
            lambda report: report["run_id"] == run_id,
        )


def archive_replica(cluster, name, run_id, output_directory):
    arguments = ["--name", name, "--before-run", run_id, "--output-directory", output_directory]
    cluster.run_json("ledger", "archive", *arguments)
