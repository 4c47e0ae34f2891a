"""Claims the output directory of a run, without overwriting files that no run wrote."""

import fcntl
import os
import shutil
from pathlib import Path

from tfb_cluster.commands.scenario_source import ScenarioSource
from tfb_cluster.errors import InputError
from tfb_cluster.manifest import Manifest, OutputDirectory

_OUTPUT_PATTERNS = (
    *("scenario.toml", "cluster.toml", "manifest.json", "records", "logs", "ledger.jsonl*"),
    *("status.json", "events.json", "diagnose*.json", "run_report_*.json", "summary.*"),
    "drop_samples.jsonl",
    *("summary_*.zip*", "report.json", "report.html", "report_[0-9]*.html"),
)


def lock_output_directory(path: Path) -> OutputDirectory:
    """Creates the directory, and locks it until this process and its forks exit."""
    path.mkdir(parents=True, exist_ok=True)
    try:
        fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError as error:
        raise InputError(f"--output-directory {path} is in use by another run") from error
    return OutputDirectory(path.resolve())


def initialize_output(output: OutputDirectory, source: ScenarioSource, manifest: Manifest) -> None:
    """Replaces the files of an earlier run, if any, with the scenario and its manifest."""
    old_paths = [path for pattern in _OUTPUT_PATTERNS for path in output.path.glob(pattern)]
    if output.manifest_file.exists():
        output.load_manifest()
    elif conflicts := [path.name for path in old_paths if not source.is_stored_in(path)]:
        raise InputError(
            f"--output-directory {output.path} holds {conflicts[0]}, which is not from an earlier "
            "run and would be overwritten"
        )
    for path in old_paths:
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()
    output.save_manifest(manifest)
    output.scenario_file.write_bytes(source.content)
