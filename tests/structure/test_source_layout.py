"""Enforces the layers of docs/internals/architecture.md on the includes of src/."""

import re
from collections import Counter
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
# A directory may include itself, these, and whatever these may include. "tfb" is include/tfb.
DIRECT_DEPENDENCIES = {
    "tfb": "",
    "base": "tfb",
    "protocol": "base",
    "upgrade": "protocol",
    "sender": "upgrade",
    "receiver": "upgrade",
    "consensus": "protocol",
    "scheduler/state": "upgrade",
    "scheduler/health": "scheduler/state",
    "scheduler/assignment": "scheduler/health",
    "scheduler/copies": "scheduler/assignment",
    "scheduler/runs": "scheduler/assignment",
    "scheduler/distribution": "consensus scheduler/health",
    "scheduler/leader": "scheduler/copies scheduler/distribution scheduler/runs",
    "scheduler/recovery": "scheduler/leader",
    "scheduler": "scheduler/recovery",
    "ledger": "protocol",
    "recording": "protocol",
    "shm": "recording",
    "client": "shm",
    "client/c_api": "client",
    "recording/replay": "client receiver",
    "net": "base",
    "metrics": "net",
    "config": "net protocol",
    "transfer/pacing": "protocol",
    "transfer": "net transfer/pacing",
    "node": "config metrics",
    "preflight": "node shm",
    "operator/format": "config ledger",
    "operator/client": "operator/format",
    "operator/reports": "operator/client",
    "operator/diagnosis": "consensus operator/reports",
    "operator": "operator/diagnosis scheduler",
    "operator/api": "operator",
    "copies": "net shm",
    "node/sender": "node sender shm transfer",
    "node/receiver": "copies node receiver transfer",
    "node/scheduler": "node operator",
    "api": "node operator/api",
    "cli": "api node/receiver node/scheduler node/sender preflight recording/replay",
}
ROLES = {"scheduler/state", "sender", "receiver"}
DIRECTORIES = sorted(
    {str(path.parent.relative_to(SOURCE_DIRECTORY)) for path in SOURCE_DIRECTORY.rglob("*.h")}
)


def find_allowed_directories(directory):
    return {directory}.union(*map(find_allowed_directories, DIRECT_DEPENDENCIES[directory].split()))


@pytest.mark.parametrize("directory", DIRECTORIES)
def test_directory_includes_only_its_dependencies(directory):
    allowed_directories = find_allowed_directories(directory)
    forbidden_includes = [
        f"{path.name} includes {header}"
        for path in (SOURCE_DIRECTORY / directory).glob("*.*")
        for header in re.findall(r'^#include "(.+/.+)"', path.read_text(), re.MULTILINE)
        if header.rpartition("/")[0] not in allowed_directories
    ]
    assert forbidden_includes == []


@pytest.mark.parametrize("directory", sorted(set(DIRECTORIES) - {"cli"}))
def test_directory_depends_on_at_most_one_role(directory):
    assert len(find_allowed_directories(directory) & ROLES) <= 1


def test_no_two_headers_define_a_class_of_the_same_name():
    """The linker would keep the inline functions of only one of them."""
    pattern = re.compile(r"^(?:class|struct) (\w+)(?: final)?(?: : .+)? \{", re.MULTILINE)
    counts = Counter(
        name for path in SOURCE_DIRECTORY.rglob("*.h") for name in pattern.findall(path.read_text())
    )
    assert [name for name, count in counts.items() if count > 1] == []
