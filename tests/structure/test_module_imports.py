"""Tests share code through support modules, such as those of tests/cluster/harness."""

import ast
from pathlib import Path

TEST_DIRECTORY = Path(__file__).resolve().parents[1]


def list_imported_test_modules(source):
    names = []
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom) and node.module:
            names.append(node.module)
    return [name for name in names if name.rpartition(".")[2].startswith("test_")]


def test_each_form_of_import_is_found():
    source = "import os, test_a\nfrom b.test_b import c\ndef f():\n    from test_d import e"
    assert list_imported_test_modules(source) == ["test_a", "b.test_b", "test_d"]


def test_no_module_imports_a_test_module():
    imports = [
        f"{path.relative_to(TEST_DIRECTORY)} imports {name}"
        for path in TEST_DIRECTORY.rglob("*.py")
        for name in list_imported_test_modules(path.read_text())
    ]
    assert imports == []
