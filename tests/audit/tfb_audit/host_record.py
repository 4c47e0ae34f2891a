"""Reduces one host's raw records to one small file. Times count from the host's own tick 0."""

import json
import lzma
import operator
from array import array
from functools import partial, reduce
from pathlib import Path

from .plan import Plan, format_name

# The fields of TickRow in readout_main.cpp, each with its reduction over senders.
merge_masks = partial(reduce, operator.or_)
COLUMNS = {
    "digest": lambda values: sum(values) % 2**32,
    "piece_count": sum,
    "first_publish_ms": lambda values: min(filter(None, values), default=0),
    "outcome_ms": max,
    "release_ms": lambda values: min(filter(None, values), default=0),
    "outcome_mask": merge_masks,
    "outcome_count": max,
    "open_count": max,
    "invalid_outcome_mask": merge_masks,
    "stall_ms": max,
    "limited_bytes": sum,  # The row has the payload; read_sender_columns converts it.
}
REDUCTIONS = {**COLUMNS, "last_publish_ms": max, "unreported_count": sum, "absent_sender": max}
OUTCOME_DEADLINE_S = 2.0
CATCH_UP_S = 0.5  # Allowed between the end of a node's fault and its overdue outcomes.
READOUT_RESTARTS = ("kill_clients", "wipe", "rollback")


def count_wire_bytes(payload_bytes: int) -> int:
    """Adds the Ethernet, IP and TCP headers of each packet."""
    return payload_bytes + 66 * (payload_bytes // 1448 + 1)


def read_sender_columns(
    plan: Plan, sender_index: int, path: Path, faults: list[dict]
) -> dict[str, array]:
    """Reads one readout's rows, and blanks what the faults of its own sender excuse."""
    rows = array("i", path.read_bytes())
    columns = {name: rows[index :: len(COLUMNS)] for index, name in enumerate(COLUMNS)}
    columns["last_publish_ms"] = columns["first_publish_ms"]
    is_limited = plan.overload_mbit_s > 0 and sender_index < plan.overload_sender_count
    pieces = zip(columns["limited_bytes"], columns["piece_count"], strict=True)
    columns["limited_bytes"] = array(
        "i", (is_limited * n * count_wire_bytes(size) for size, n in pieces)
    )
    columns["absent_sender"] = array(
        "i", (0 if n else sender_index for n in columns["piece_count"])
    )
    events = zip(columns["release_ms"], columns["outcome_count"], strict=True)
    columns["unreported_count"] = array("i", (time > 0 and n == 0 for time, n in events))
    for fault in (
        fault for fault in faults if fault["node"] == format_name("sender", sender_index)
    ):
        end_tick = min(plan.tick_count, int(fault["end_s"] * 1e6 / plan.period_us) + 1)
        for tick in range(end_tick):
            outcome_s = plan.get_time_s(tick) + columns["outcome_ms"][tick] / 1000
            if fault["start_s"] <= outcome_s <= fault["end_s"] + CATCH_UP_S:
                columns["outcome_ms"][tick] = 0
            if fault["kind"] in READOUT_RESTARTS:  # Events are repeated, or destroyed.
                columns["outcome_count"][tick] = min(1, columns["outcome_count"][tick])
                if fault["kind"] != "kill_clients":
                    columns["open_count"][tick] = 0
    return columns


def merge_columns(sources: list[dict]) -> dict[str, list[int]]:
    return {
        name: list(map(reduction, zip(*(source[name] for source in sources), strict=True)))
        for name, reduction in REDUCTIONS.items()
    }


def reduce_readouts(plan: Plan, paths: dict[int, Path], faults: list[dict]) -> dict | None:
    if not paths:
        return None
    columns = merge_columns([read_sender_columns(plan, *entry, faults) for entry in paths.items()])
    # Coarser values compress better. Each is rounded towards a violation.
    for name, step_ms in (("outcome_ms", 10), ("stall_ms", 10)):
        columns[name] = [-(-value // step_ms) * step_ms for value in columns[name]]
    return columns


def compact_ledger(export_text: str) -> dict:
    """Stores the records of each type by column, and integers as differences."""
    tables: dict[str, list[dict]] = {}
    for line in export_text.splitlines():
        record = json.loads(line)
        for name in ("age_us", "frame_bytes", "payload_bytes", "attempt", "labels"):
            record.pop(name, None)
        record["unix_time_ms"] = record.pop("unix_time_us", 0) // 1000
        tables.setdefault(record.pop("type"), []).append(record)
    ledger: dict[str, dict] = {}
    for kind, records in tables.items():
        names = dict.fromkeys(name for record in records for name in record)
        ledger[kind] = {name: [record.get(name) for record in records] for name in names}
        for name in {"index", "unix_time_ms", "frame_id"} & ledger[kind].keys():
            values = ledger[kind][name]
            ledger[kind][name] = list(map(operator.sub, values, [0, *values]))
    return ledger


def write_record(path: Path, record: dict) -> None:
    path.write_bytes(lzma.compress(json.dumps(record, separators=(",", ":")).encode(), preset=2))


def read_record(path: Path) -> dict:
    return json.loads(lzma.decompress(path.read_bytes()))
