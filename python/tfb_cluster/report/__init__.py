"""The HTML report of a scenario or a production run. See docs/development/checker.md."""

from pathlib import Path

from tfb_cluster.errors import InputError
from tfb_cluster.report.content import Content
from tfb_cluster.report.ledger_content import build_ledger_content
from tfb_cluster.report.page import render_page


def write_report(content: Content, output_file: Path) -> None:
    output_file.write_text(render_page(content), encoding="utf-8")


def write_ledger_report(ledger_file: Path, output_file: Path, run_id: int | None = None) -> None:
    """Reports a run, by default the last, from the output of `tfb ledger export`."""
    try:
        if output_file.exists() and output_file.samefile(ledger_file):
            raise InputError("the output file is the ledger export itself")
        with ledger_file.open(encoding="utf-8-sig") as lines:
            write_report(build_ledger_content(lines, run_id), output_file)
    except (InputError, UnicodeDecodeError) as error:
        raise InputError(f"{ledger_file}: {error}") from error
    except OSError as error:
        raise InputError(str(error)) from error
