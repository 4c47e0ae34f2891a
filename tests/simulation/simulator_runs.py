"""Runs the simulator, and tells an expected violation from any other failure."""

import subprocess
from pathlib import Path

BUILD_DIRECTORY = Path(__file__).resolve().parents[2] / "build"
TIMEOUT_S = 900


class BrokenPromiseError(Exception):
    """The only failure that these tests expect."""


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
