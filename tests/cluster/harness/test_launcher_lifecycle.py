"""`tfb-cluster run` reports failures, and leaves nothing behind however it ends."""

import json
import os
import signal
import subprocess
from pathlib import Path

import pytest
from cluster_harness import (
    LAUNCHER,
    RECEIVERS,
    RUN_TIMEOUT_S,
    find_processes,
    make_event,
    run_launcher,
    wait_until,
    write_scenario,
)


@pytest.fixture
def start_run(tmp_path):
    """Starts a run with a network fault in force, and returns once that is injected."""
    launchers = []

    def start_launcher(duration_s):
        scenario_file = write_scenario(
            tmp_path,
            make_event(0.2, "delay", "receivers:0", delay_ms=1),
            receivers=[{**RECEIVERS, "link_mbit_s": 1000}],
            duration_s=duration_s,
        )
        (tmp_path / "data").mkdir()
        options = ["--output-directory", tmp_path / "out", "--data-directory", tmp_path / "data"]
        launcher = subprocess.Popen(
            [LAUNCHER, "run", scenario_file, *options],
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )
        launchers.append(launcher)
        assert any("delay receivers:0" in line for line in launcher.stdout)
        return launcher

    yield start_launcher
    for launcher in launchers:
        launcher.kill()
        launcher.communicate()


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_signal_leaves_no_process_file_or_device(start_run, tmp_path, number):
    devices = os.listdir("/sys/class/net")
    launcher = start_run(duration_s=600)
    assert len(find_processes(tmp_path)) >= 2 + 3 + 2 * (4 + 12)
    assert os.listdir("/sys/class/net") == devices
    os.killpg(launcher.pid, number)
    assert launcher.wait(RUN_TIMEOUT_S) == (-number if number == signal.SIGKILL else 128 + number)
    wait_until(lambda: not find_processes(tmp_path))
    assert not any((tmp_path / "data").iterdir())
    assert str(tmp_path) not in Path("/proc/self/mounts").read_text()


def test_unexpected_exit_fails_the_run(start_run, tmp_path):
    launcher = start_run(duration_s=3)
    (pid,) = (pid for pid, words in find_processes(tmp_path).items() if "scheduler-2" in words)
    os.kill(pid, signal.SIGKILL)
    assert "scheduler-2 unexpectedly was ended by signal 9" in launcher.stdout.read()
    assert launcher.wait() == 1
    assert json.loads((tmp_path / "out" / "report.json").read_text())["passed"] is False
    assert not any((tmp_path / "data").iterdir())


def test_runs_share_a_machine_but_not_an_output_directory(start_run, tmp_path):
    start_run(duration_s=600)
    arguments = ["run", tmp_path / "input.toml", "--duration-s", 1, "--output-directory"]
    refused = run_launcher(*arguments, tmp_path / "out")
    assert (refused.returncode, "in use by another run" in refused.stderr) == (2, True)
    assert run_launcher(*arguments, tmp_path / "other").returncode == 0


def test_unreached_trigger_fails_the_run(tmp_path):
    scenario_file = write_scenario(
        tmp_path,
        make_event(0.1, "kill", "receivers:0"),
        make_event(0.5, "pause", "receivers:0", trigger="building"),
        duration_s=1,
    )
    result = run_launcher("run", scenario_file, "--output-directory", tmp_path / "out")
    assert result.returncode == 1
    assert 'no targeted receiver reached trigger = "building"' in result.stdout
    assert (tmp_path / "out" / "records" / "readout-0.record").exists()


def test_slow_scenario_with_separate_luminosity_increases_starts(tmp_path):
    scenario_file = write_scenario(
        tmp_path,
        *(make_event(at_s, "set_luminosity", duration_s=0.5, factor=8) for at_s in (0, 2)),
        senders=[{"count": 1, "piece_bytes": 32768}],
        receivers=[{"count": 1, "slot_count": 2, "processing_time_s": 0.1}],
        frame_period_ms=1000,
    )
    result = run_launcher("run", scenario_file, "--output-directory", tmp_path / "out")
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize(
    ("line", "quote"), [("seed\xa0= 1", r"seed\N{NO-BREAK SPACE}= 1"), ("```toml", "```toml")]
)
def test_invalid_toml_is_quoted_with_its_invisible_characters(tmp_path, line, quote):
    (tmp_path / "input.toml").write_text(f"# comment\n{line}\nduration_s = 1\n")
    result = run_launcher("run", tmp_path / "input.toml", "--output-directory", tmp_path / "out")
    assert result.returncode == 2
    assert "line 2" in result.stderr
    assert f"the line is: {quote}" in result.stderr


def test_failed_startup_names_the_cause(tmp_path):
    senders = [{"count": 1, "piece_bytes": 2**40}]
    result = run_launcher(
        "run", write_scenario(tmp_path, senders=senders), "--output-directory", tmp_path / "out"
    )
    assert result.returncode == 2
    assert "the cluster did not start" in result.stderr
    assert not find_processes(tmp_path)


def test_output_directory_is_reused_but_foreign_files_are_kept(tmp_path):
    arguments = ["run", write_scenario(tmp_path, duration_s=0.1), "--output-directory", tmp_path]
    (tmp_path / "cluster.toml").write_text("foreign")
    assert run_launcher(*arguments).returncode == 2
    (tmp_path / "cluster.toml").rename(tmp_path / "foreign.toml")
    assert run_launcher(*arguments).returncode == 0
    (tmp_path / "drop_samples.jsonl").write_text("of the earlier run\n")
    assert run_launcher(*arguments, "--keep-records").returncode == 0
    assert (tmp_path / "foreign.toml").read_text() == "foreign"
    assert (tmp_path / "records" / "readout-0.record").exists()
    assert run_launcher("check", tmp_path).returncode == 0
