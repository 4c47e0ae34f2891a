"""The open bugs of flow control and balance, as expected failures. Each stops at its first seed."""

import subprocess
from pathlib import Path

import pytest

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
TIMEOUT_S = 900


class BrokenPromiseError(Exception):
    """The only failure that these tests expect."""


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason=reason)


def run_simulator(program, arguments, expected_violations):
    result = subprocess.run(
        [BUILD_DIRECTORY / program, *arguments],
        capture_output=True,
        text=True,
        check=False,
        timeout=TIMEOUT_S,
    )
    if result.returncode == 1 and any(text in result.stdout for text in expected_violations):
        raise BrokenPromiseError(result.stdout)
    assert result.returncode == 0, result.stdout + result.stderr


def run_seeds(profile, first_seed, seed_count, expected_violations):
    """A change can move the failures to other seeds, so `seed_count` covers about ten of them."""
    arguments = f"--profile {profile} --seed {first_seed} --seed-count {seed_count} --jobs 2"
    run_simulator("bin/tfb-simulate", [*arguments.split(), "--max-failures=1"], expected_violations)


@mark_open_bug("an overloaded link can have under 95% goodput, or drops that name other nodes")
def test_overloaded_links_keep_their_goodput():
    run_seeds("overloaded", 8300068, 200, ["P9:"])


@mark_open_bug("on 25 Gb/s links, a retry that meets a second delay is too late")
def test_real_size_frames_survive_tolerated_faults():
    run_seeds("real-size", 8200569, 1000, ["P3:", "P6:", "avoidable drop:"])


@mark_open_bug("stride scheduling can miss a share below 11 frames by over 1.1 frames")
def test_small_shares_stay_within_their_bound():
    arguments = ["--gtest_also_run_disabled_tests", "--gtest_filter=OpenBugTest.*SmallShares*"]
    run_simulator("test-bin/simulator_test", arguments, ["P5:"])
