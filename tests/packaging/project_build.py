"""The checkout and its build, which the packaging tests install."""

import subprocess
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = PROJECT_DIRECTORY / "build"


def run_program(*arguments, **options):
    return subprocess.run(
        arguments, check=True, stdout=subprocess.PIPE, text=True, **options
    ).stdout
