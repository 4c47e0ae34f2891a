"""Parses and validates the `[[run]]` tables of a scenario file."""

import re
from collections.abc import Mapping
from dataclasses import dataclass

from tfb_cluster.errors import InputError
from tfb_cluster.scenario import ConcurrentRun, Scenario
from tfb_cluster.toml_table import Converter, convert_table

_MAX_RUN_COUNT = 32


@dataclass(frozen=True)
class _IndexRange:
    node_count: int

    def __call__(self, value: object) -> range:
        match = re.fullmatch(r"([0-9]+)(?:-([0-9]+))?", value) if isinstance(value, str) else None
        if match is None or not int(match[1]) <= int(match[2] or match[1]) < self.node_count:
            raise ValueError(f'an ascending range within "0-{self.node_count - 1}"')
        return range(int(match[1]), int(match[2] or match[1]) + 1)


def parse_runs(
    location: str, tables: list[tuple[str, Mapping[str, object]]], scenario: Scenario
) -> tuple[ConcurrentRun, ...]:
    """Each sender is in exactly one run, and each receiver in at most one."""
    if len(tables) > _MAX_RUN_COUNT:
        raise InputError(
            f"{location}: [[run]] has {len(tables)} tables: expected at most {_MAX_RUN_COUNT}"
        )
    converters: dict[str, Converter] = {
        "senders": _IndexRange(len(scenario.senders)),
        "receivers": _IndexRange(len(scenario.receivers)),
    }
    runs: list[ConcurrentRun] = []
    for table_location, table in tables:
        values = convert_table(table_location, table, converters, tuple(converters))
        for other in runs:
            for key, indexes in values.items():
                if shared := set(indexes) & set(getattr(other, key)):
                    raise InputError(
                        f"{table_location}: {key} has the index {min(shared)}, "
                        f"which is in [[run]] number {other.run_id}"
                    )
        runs.append(ConcurrentRun(len(runs) + 1, **values))
    unused = set(range(len(scenario.senders))).difference(*(run.senders for run in runs))
    if runs and unused:
        raise InputError(f"{location}: sender {min(unused)} is in no [[run]]")
    return tuple(runs)
