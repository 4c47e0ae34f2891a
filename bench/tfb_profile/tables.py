"""Formats the tables of a report."""

from collections.abc import Iterable, Sequence

PERCENTILE_NAMES = ("p50", "p90", "p99", "Last")


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines = [header, ["---"] * len(header), *rows]
    return "\n".join(f"| {' | '.join(map(str, line))} |" for line in lines)


def format_percentiles(values: Iterable[float]) -> list[str]:
    """Returns one cell for each of PERCENTILE_NAMES."""
    ordered = sorted(values)
    return [
        f"{ordered[(len(ordered) - 1) * percent // 100]:,.0f}" if ordered else ""
        for percent in (50, 90, 99, 100)
    ]
