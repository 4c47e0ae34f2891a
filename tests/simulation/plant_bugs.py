#!/usr/bin/python3
"""Plants each bug of planted_bugs.toml in a copy of the tree; finds the first failing seed."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUG_FILE = Path(__file__).with_name("planted_bugs.toml")


def replace_code(text: str, original: str, replacement: str) -> str:
    """Replaces the only occurrence of `original`, however it is formatted."""
    pattern = r"\s*".join(re.escape(token) for token in re.findall(r"\w+|\S", original))
    result, match_count = re.subn(pattern, lambda _: replacement, text)
    if match_count != 1:
        raise SystemExit(f"original={original!r} matches {match_count} times: expected 1")
    return result


def build_and_run(program: Path, arguments: list[str], job_count: int) -> str:
    """Returns the standard output of `program`, which is in a subdirectory of its build tree."""
    subprocess.run(
        ["ninja", "-C", program.parents[1], f"-j{job_count}", program.name],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    return subprocess.run(
        [str(program), *arguments], capture_output=True, text=True, check=False
    ).stdout


def find_first_failure(
    tree: Path, bug: dict[str, str], seed_count: int, job_count: int
) -> tuple[int, str] | None:
    """Returns the lowest failing seed of the bug's `test` or `profile`, and its violation."""
    if test := bug.get("test"):
        program, arguments = "test-bin/simulator_test", [f"--gtest_filter={test}"]
        pattern = r'Which is: "(?P<violation>.+)"(?s:.*?)^seed=(?P<seed>\d+)'
    else:
        program = "bin/tfb-simulate"
        arguments = [f"--seed-count={seed_count}", f"--jobs={job_count}", "--max-failures=1"]
        if "profile" in bug:
            arguments.append(f"--profile={bug['profile']}")
        pattern = r"^seed (?P<seed>\d+) failed: (?P<violation>.*)$"
    output = build_and_run(tree / "build" / program, arguments, job_count)
    failures = re.finditer(pattern, output, re.MULTILINE)
    return min(((int(match["seed"]), match["violation"]) for match in failures), default=None)


def copy_tree(tree: Path) -> None:
    shutil.copytree(SOURCE_DIRECTORY, tree, ignore=shutil.ignore_patterns("build*", ".*", "output"))
    subprocess.run(
        ["cmake", "-S", tree, "-B", tree / "build", "-G", "Ninja"],
        check=True,
        stdout=subprocess.DEVNULL,
    )


def main() -> int:
    bugs = tomllib.loads(BUG_FILE.read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bug", action="append", choices=list(bugs), help="default: all")
    parser.add_argument("--seed-count", type=int, default=20000, help="limit for each bug")
    parser.add_argument("--jobs", type=int, default=8)
    options = parser.parse_args()

    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        tree = Path(directory) / "tree"
        copy_tree(tree)
        for name in options.bug or bugs:
            path = tree / bugs[name]["file"]
            text = path.read_text()
            path.write_text(replace_code(text, bugs[name]["original"], bugs[name]["replacement"]))
            failure = find_first_failure(tree, bugs[name], options.seed_count, options.jobs)
            path.write_text(text)
            missed_count += failure is None
            verdict = f"seed {failure[0]}: {failure[1]}" if failure else "NOT FOUND"
            print(f"{name}: {verdict}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
