"""Runs the manual's examples for batch jobs and concurrent runs, on a smaller cluster."""

import os
import re
import signal
import subprocess

import pytest
from cluster_harness import PROGRAM_DIRECTORY, PROJECT_DIRECTORY, TIMEOUT_S, wait_until
from local_cluster import LocalCluster


def read_example(page, language, replacements=None):
    text = (PROJECT_DIRECTORY / "docs" / page).read_text()
    example = re.search(f"```{language}\n(.*?)```", text, re.DOTALL)[1]
    for old_text, new_text in (replacements or {}).items():
        assert old_text in example
        example = example.replace(old_text, new_text)
    return example


def start_script(cluster, script, *options):
    environment = os.environ | {
        "PATH": f"{PROGRAM_DIRECTORY}:{os.environ['PATH']}",
        "TFB_CONFIG": str(cluster.cluster_file),
        "SLURM_JOB_ID": "7",
    }
    command = ["bash", *options, "-c", script]
    return subprocess.Popen(command, cwd=cluster.directory, env=environment, process_group=0)


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    cluster = LocalCluster(tmp_path)
    try:
        yield cluster
    finally:
        cluster.stop_cluster()


def replace_receivers(cluster, text, job_group):
    cluster.cluster_file.write_text(text[: text.index("[[receiver_group]]")] + job_group)
    cluster.receivers = []


def test_job_group_passes_the_check_in_the_example_cluster(cluster):
    job_group = read_example("operations/batch-jobs.md", "toml")
    replace_receivers(cluster, read_example("reference/configuration.md", "toml"), job_group)
    findings = cluster.run_json("config", "check")["findings"]
    assert any(finding["message"].startswith("1400 receivers have no") for finding in findings)


def test_job_script_reconstructs_frames_and_leaves_on_sigterm(cluster):
    directory = {"/dev/shm/tfb": str(cluster.directory / "data")}
    job_group = read_example(
        "operations/batch-jobs.md", "toml", directory | {"3_000_000_000": "4096"}
    )
    replace_receivers(cluster, cluster.cluster_file.read_text(), job_group)
    cluster.start_cluster()
    programs = {"reconstruct ": "example-reconstruction "}
    job = start_script(
        cluster, read_example("operations/batch-jobs.md", "sh", directory | programs)
    )
    try:
        cluster.wait_for_status(lambda status: status["receivers"]["ready"] == 1)
        cluster.run_json("run", "start", "--first-frame-id", 0, "--wait")
        for name in cluster.senders:
            program = cluster.get_program("example-ring-readout")
            cluster.start_program(program, cluster.get_data_directory(name), 3, 1000)
        assert cluster.finish_run(3)["reconstructed"] == 3
        job.terminate()
        assert job.wait(TIMEOUT_S) == 0
    finally:
        if job.poll() is None:
            os.killpg(job.pid, signal.SIGKILL)
    wait_until(lambda: cluster.select_records("receiver_changed", receiver="job-7", has_left=True))
    assert not cluster.get_data_directory("job-7").exists()


def test_calibration_borrows_and_returns_receivers(cluster):
    cluster.start_cluster()
    names = {"readout-[231-240]": "sender-1", "proc-[1301-1400]": "receiver-[2-3]"}
    script = read_example("operations/concurrent-runs.md", "sh", names)
    assert start_script(cluster, script, "-e").wait(TIMEOUT_S) == 0
    cluster.wait_for_status(
        lambda status: (
            [(run["run_id"], run["receiver_count"]) for run in status["runs"]] == [(4711, 4)]
        )
    )
    assert cluster.run_json("run", "report", "--run-id", 9001)["is_final"]
