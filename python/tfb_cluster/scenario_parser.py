"""Parses and validates a scenario file."""

from collections.abc import Iterator, Mapping
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from typing import Any

from tfb_cluster.errors import InputError
from tfb_cluster.event_parser import (
    DELAY_MS,
    FRACTION,
    LINK_MBIT_S,
    MAX_DURATION_S,
    MAX_FRAME_ID,
    parse_event,
)
from tfb_cluster.run_parser import parse_runs
from tfb_cluster.scenario import Action, ReceiverGroup, Scenario, SenderGroup
from tfb_cluster.toml_table import (
    Choice,
    Converter,
    Integer,
    Number,
    convert_table,
    convert_tables,
    load_document,
)

MAX_SENDER_COUNT = 4096
MAX_RECEIVER_COUNT = 65536

DURATION_S = Number(0.001, MAX_DURATION_S)

_SIGMA = Number(0, 3)
_TOP_LEVEL_CONVERTERS: dict[str, Converter] = {
    "seed": Integer(0, 2**63 - 1),
    "duration_s": DURATION_S,
    "frame_period_ms": Number(0.01, 60_000),
    "scheduler_count": Choice([1, 3, 5]),
    "first_frame_id": Integer(0, MAX_FRAME_ID),
    "frame_size_sigma": _SIGMA,
    "storage": Choice(["memory", "disk"]),
    "sender_group": convert_tables,
    "receiver_group": convert_tables,
    "event": convert_tables,
    "run": convert_tables,
}
_LINK_CONVERTERS: dict[str, Converter] = {
    "link_mbit_s": LINK_MBIT_S,
    "nodes_per_link": Integer(1, MAX_RECEIVER_COUNT),
    "declared_link_mbit_s": Number(0, LINK_MBIT_S.maximum),
}
_SENDER_CONVERTERS: dict[str, Converter] = {
    "count": Integer(1, MAX_SENDER_COUNT),
    "piece_bytes": Integer(0, 2**40),
    "piece_size_sigma": _SIGMA,
    "empty_fraction": FRACTION,
    "delay_ms": DELAY_MS,
    "jitter_ms": DELAY_MS,
    "ring_duration_s": DURATION_S,
    "supplies_checksum": Choice([False, True]),
    "auto_exclude_after_s": Number(1, 86_400),
    "auto_exclude_loss_fraction": Number(0.001, 1),
    "auto_include_after_s": Number(1, 86_400),
    **_LINK_CONVERTERS,
}
_RECEIVER_CONVERTERS: dict[str, Converter] = {
    "count": Integer(1, MAX_RECEIVER_COUNT),
    "slot_count": Integer(1, 4096),
    "buffer_mean_frames": Number(1, 1e6),
    "worker_count": Integer(1, 4096),
    "processing_time_s": Number(1e-5, 3600),
    "processing_time_sigma": _SIGMA,
    "tail_fraction": FRACTION,
    "tail_factor": Number(0.001, 1000),
    **_LINK_CONVERTERS,
    "nodes_per_uplink": Integer(1, MAX_RECEIVER_COUNT),
    "link_queue_kib": Integer(2, 2**21),
}


def load_scenario(path: Path) -> Scenario:
    """Raises InputError, which names the file, the table, the key and the value."""
    location = str(path)
    required_keys = ("seed", "duration_s", "sender_group", "receiver_group")
    values = convert_table(location, load_document(path), _TOP_LEVEL_CONVERTERS, required_keys)
    sender_groups = tuple(
        SenderGroup(**_convert_group(*table, _SENDER_CONVERTERS, "piece_bytes"))
        for table in _pop_tables(location, values, "sender_group")
    )
    receiver_groups = tuple(
        _parse_receiver_group(*table) for table in _pop_tables(location, values, "receiver_group")
    )
    event_tables = list(_pop_tables(location, values, "event"))
    run_tables = list(_pop_tables(location, values, "run"))
    scenario = Scenario(sender_groups=sender_groups, receiver_groups=receiver_groups, **values)
    _check_totals(location, scenario)
    scenario = replace(scenario, runs=parse_runs(location, run_tables, scenario))
    scenario = replace(
        scenario, events=tuple(parse_event(*table, scenario) for table in event_tables)
    )
    _check_run_restarts(location, scenario)
    return scenario


def _pop_tables(
    location: str, values: dict[str, Any], key: str
) -> Iterator[tuple[str, Mapping[str, object]]]:
    """Removes the array of tables `key` from `values`, and yields each table with its location."""
    for number, table in enumerate(values.pop(key, []), start=1):
        yield f"{location}: [[{key}]] number {number}", table


def _convert_group(
    location: str,
    table: Mapping[str, object],
    converters: dict[str, Converter],
    *required_keys: str,
) -> dict[str, Any]:
    is_queue_without_link = "link_queue_kib" in table and not table.get("declared_link_mbit_s")
    if is_queue_without_link or "nodes_per_link" in table:
        required_keys += ("link_mbit_s",)
    if table.keys() & {"auto_exclude_loss_fraction", "auto_include_after_s"}:
        required_keys += ("auto_exclude_after_s",)
    return convert_table(location, table, converters, ("count", *required_keys))


def _parse_receiver_group(location: str, table: Mapping[str, object]) -> ReceiverGroup:
    group = ReceiverGroup(**_convert_group(location, table, _RECEIVER_CONVERTERS))
    if group.worker_count > group.slot_count:
        raise InputError(
            f"{location}: worker_count = {group.worker_count} is out of range: "
            f"expected at most slot_count = {group.slot_count}"
        )
    return group


def _check_totals(location: str, scenario: Scenario) -> None:
    for key, total, maximum in (
        ("sender_group", sum(group.count for group in scenario.sender_groups), MAX_SENDER_COUNT),
        (
            "receiver_group",
            sum(group.count for group in scenario.receiver_groups),
            MAX_RECEIVER_COUNT,
        ),
    ):
        if not 1 <= total <= maximum:
            raise InputError(
                f"{location}: [[{key}]] has a total count of {total}: expected 1 to {maximum}"
            )
    max_first_frame_id = MAX_FRAME_ID + 1 - scenario.count_frames(scenario.duration_s)
    if scenario.first_frame_id > max_first_frame_id:
        raise InputError(
            f"{location}: first_frame_id = {scenario.first_frame_id} leaves too few frame ids "
            f"for duration_s = {scenario.duration_s:g}: expected at most {max_first_frame_id}"
        )


def _check_run_restarts(location: str, scenario: Scenario) -> None:
    restarts = sorted(
        (event.at_s, event.end_s) for event in scenario.events if event.action == Action.RESTART_RUN
    )
    for (_, run_start_s), (at_s, _) in pairwise([(0.0, 0.0), *restarts]):
        if at_s <= run_start_s:
            raise InputError(
                f"{location}: restart_run with at_s = {at_s:g} has no run to stop: "
                f"expected a time after the start of the run at {run_start_s:g} s"
            )
