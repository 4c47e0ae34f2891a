"""The test suite keeps the temporary files of failed runs only."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest

SAMPLE_TEST = """
def test_sample(tmp_path):
    (tmp_path / "node.log").touch()
    assert {is_passing}
"""


@pytest.mark.parametrize("is_passing", [True, False])
def test_only_a_failed_run_keeps_its_temporary_files(tmp_path, monkeypatch, is_passing):
    test_directory = tmp_path / "tests"
    test_directory.mkdir()
    shutil.copy(Path(__file__).resolve().parents[1] / "conftest.py", test_directory)
    (test_directory / "test_sample.py").write_text(SAMPLE_TEST.format(is_passing=is_passing))
    monkeypatch.setenv("PYTEST_DEBUG_TEMPROOT", str(tmp_path))

    result = subprocess.run(
        [sys.executable, "-m", "pytest", "--numprocesses", "1"], cwd=tmp_path, check=False
    )

    assert result.returncode == (0 if is_passing else 1)
    assert any(tmp_path.rglob("node.log")) != is_passing
