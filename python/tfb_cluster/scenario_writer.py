"""Formats scenarios and targets in the syntax of the scenario file."""

from collections.abc import Iterable
from dataclasses import fields
from typing import Any

from tfb_cluster.event_parser import ROLE_BY_TARGET_NAME, SYNTAX_BY_ACTION
from tfb_cluster.index_ranges import merge_indexes
from tfb_cluster.scenario import (
    ConcurrentRun,
    Event,
    ProcessId,
    RangeTarget,
    Role,
    Scenario,
    Target,
)
from tfb_cluster.toml_table import format_table

_TARGET_NAME_BY_ROLE = {role: name for name, role in ROLE_BY_TARGET_NAME.items()}


def format_scenario(scenario: Scenario, comment: str) -> str:
    top_level = {
        key: value for key, value in _get_values(scenario).items() if not isinstance(value, tuple)
    }
    return "\n".join(
        [
            format_table(f"# {comment}", top_level),
            *(format_table("[[sender_group]]", _get_values(g)) for g in scenario.sender_groups),
            *(format_table("[[receiver_group]]", _get_values(g)) for g in scenario.receiver_groups),
            *map(_format_run, scenario.runs),
            *map(_format_event, scenario.events),
        ]
    )


def format_target(target: Target) -> str:
    if not isinstance(target, RangeTarget):
        return str(target)
    first, last = target.indexes[0], target.indexes[-1]
    return f"{_TARGET_NAME_BY_ROLE[target.role]}:{first}" + (f"-{last}" if last > first else "")


def describe_processes(processes: list[ProcessId]) -> Iterable[str]:
    """Yields the fewest targets that name `processes`."""
    for role in Role:
        for indexes in merge_indexes(p.index for p in processes if p.role == role):
            yield format_target(RangeTarget(role, indexes))


def _format_run(run: ConcurrentRun) -> str:
    ranges = {"senders": run.senders, "receivers": run.receivers}
    return format_table("[[run]]", {key: f"{ids[0]}-{ids[-1]}" for key, ids in ranges.items()})


def _format_event(event: Event) -> str:
    syntax = SYNTAX_BY_ACTION.get(event.action)
    required_keys = ("at_s", "action", *(syntax.required_keys if syntax else ()))
    table = {
        field.name: getattr(event, field.name)
        for field in fields(event)
        if field.name in required_keys or getattr(event, field.name) != field.default
    }
    for key in table.keys() & {"target", "peer"}:
        texts = [format_target(target) for target in table[key]]
        table[key] = texts[0] if len(texts) == 1 else texts
    return format_table("[[event]]", table)


def _get_values(instance: Any) -> dict[str, object]:
    return {field.name: getattr(instance, field.name) for field in fields(instance)}
