"""The profiler, with synthetic ledgers and samples, and with one real process."""

import json
import sys

import pytest

from tfb_profile import phases, usage
from tfb_profile.counters import get_role
from tfb_profile.recorder import TRACE_DURATION_S, record_command
from tfb_profile.waits import format_waits


def format_record(record_type, frame_id, **fields):
    return json.dumps({"type": record_type, "run_id": 1, "frame_id": frame_id, **fields})


def make_sample(unix_s, pid, **running_s_by_thread):
    threads = {name: {"running_s": value} for name, value in running_s_by_thread.items()}
    return {"unix_s": unix_s, "pid": pid, "role": "sender", "threads": threads}


def test_phases_separate_revoked_attempts_and_ignore_later_moves():
    frames = phases.parse_saved_frames(
        [
            format_record("frame_assigned", 7, age_us=10_000),
            format_record("frame_assigned", 8, age_us=10_000),
            format_record("attempt_revoked", 7, cause="receiver_silent"),
            format_record("frame_assigned", 7, age_us=110_000),
            format_record("frame_saved", 7, age_us=140_000),
            format_record("frame_assigned", 7, age_us=5_000_000),
            format_record("frame_saved", 7, age_us=6_000_000),
        ]
    )
    assert list(frames) == [(1, 7)]
    frames[1, 7].latency_ms = 145
    assert frames[1, 7].list_durations_ms() == (10, 100, 30, 5, 145)
    assert frames[1, 7].revocation_causes == ["receiver_silent"]


def test_role_usage_adds_hosts_and_counts_a_new_thread_from_zero():
    first_host = [make_sample(0, 5, main=100), make_sample(10, 5, main=102, worker=3)]
    second_host = [make_sample(3, 5, main=1), make_sample(23, 5, main=6)]
    senders = usage.sum_role_usage([first_host, second_host])["sender"]
    assert senders.process_count == 2
    assert senders.rates["running_s"] == pytest.approx(0.5 + 0.25)


def test_trace_counts_only_the_listed_processes():
    counts = {"5,46": 300 * TRACE_DURATION_S, "6,46": 100 * TRACE_DURATION_S, "9,46": 10**6}
    line = json.dumps({"type": "map", "data": {"@system_calls": counts}})
    table = format_waits([line], {5: "sender", 6: "sender"}, pieces_per_s=200)
    assert table.endswith("| sender | System calls per piece | 2.00: sendmsg 2.000 |")


def test_role_is_the_subcommand_only_for_tfb():
    assert get_role(["/usr/bin/tfb", "receiver", "--name", "sender"]) == "receiver"
    assert get_role(["/usr/bin/tfb-readout-emulator", "sender"]) == "tfb-readout-emulator"


def test_recorder_samples_a_grandchild_and_returns_the_exit_status(tmp_path):
    sample_file = tmp_path / "samples.jsonl"
    script = f"""
import pathlib, subprocess, sys, time
with subprocess.Popen(["cat"], stdin=subprocess.PIPE):
    while '"role": "cat"' not in pathlib.Path({str(sample_file)!r}).read_text():
        time.sleep(0.01)
sys.exit(3)
"""
    assert record_command([sys.executable, "-c", script], sample_file, 0.01, None) == 3
    samples = usage.load_samples(sample_file, 0, float("inf"))
    assert any(sample.get("role") == "cat" and sample["threads"] for sample in samples)
    assert samples[0]["host"]["idle_s"] > 0
