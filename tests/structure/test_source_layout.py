"""Enforces the layers of docs/architecture.md on the includes of src/."""

import re
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
# A directory may include itself, these, and whatever these may include. "tfb" is include/tfb.
DIRECT_DEPENDENCIES = {
    "tfb": "",
    "base": "",
    "checksum": "base",
    "log": "base",
    "protocol": "base tfb",
    "file": "checksum tfb",
    "sender": "protocol",
    "receiver": "protocol",
    "consensus": "file protocol",
    "scheduler": "consensus",
    "ledger": "file log protocol",
    "recording": "file protocol",
    "shm": "recording",
    "client": "shm",
    "c_api": "client",
    "replay": "client",
    "emulator": "client",
    "net": "file log",
    "metrics": "net",
    "config": "net protocol",
    "transfer": "net protocol",
    "node": "config metrics",
    "preflight": "node",
    "operator": "config ledger scheduler",
    "sender_node": "node sender shm transfer",
    "receiver_node": "node receiver shm transfer",
    "scheduler_node": "node operator",
    "cli": "preflight receiver_node replay scheduler_node sender_node",
    "path_emulator": "base",
    "launcher": "",
}
ROLES = {"scheduler", "sender", "receiver"}
DIRECTORIES = sorted({path.parent.name for path in SOURCE_DIRECTORY.glob("*/*")})


def find_allowed_directories(directory):
    return {directory}.union(*map(find_allowed_directories, DIRECT_DEPENDENCIES[directory].split()))


@pytest.mark.parametrize("directory", DIRECTORIES)
def test_directory_includes_only_its_dependencies(directory):
    allowed_directories = find_allowed_directories(directory)
    forbidden_includes = [
        f"{path.name} includes {header}"
        for path in (SOURCE_DIRECTORY / directory).iterdir()
        for header in re.findall(r'^#include "(.+/.+)"', path.read_text(), re.MULTILINE)
        if header.partition("/")[0] not in allowed_directories
    ]
    assert forbidden_includes == []


@pytest.mark.parametrize("directory", sorted(set(DIRECTORIES) - {"cli"}))
def test_directory_depends_on_at_most_one_role(directory):
    assert len(find_allowed_directories(directory) & ROLES) <= 1
