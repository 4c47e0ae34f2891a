"""CMake names a dependency that is missing or unusable."""

import subprocess
from pathlib import Path

import pytest

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]


@pytest.mark.parametrize(
    ("name", "header", "content", "expected_message"),
    [
        ("sodium", "other.h", "", "cannot find sodium.h. Install libsodium-dev"),
        ("Boost", "boost/version.hpp", "#define BOOST_VERSION 107500", "of at least 108100"),
        ("raft", "raft.h", "#define RAFT_VERSION_MINOR 22", "expected that of cowsql raft 0.22.1"),
    ],
)
def test_configuration_fails_with_the_cause(tmp_path, name, header, content, expected_message):
    (tmp_path / header).parent.mkdir(exist_ok=True)
    (tmp_path / header).write_text(content + "\n")
    options = ["-GNinja", "-B", tmp_path / "build", f"-D{name}_INCLUDE_DIRECTORY={tmp_path}"]
    result = subprocess.run(
        ["cmake", *options, PROJECT_DIRECTORY], capture_output=True, text=True, check=False
    )
    assert result.returncode == 1
    assert expected_message in " ".join(result.stderr.split())
