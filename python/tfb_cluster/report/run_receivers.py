"""Follows which run each receiver belongs to, through the records of a ledger export."""

from fnmatch import fnmatchcase
from typing import Any

Record = dict[str, Any]


def _matches_selection(selection: Record, name: str, labels: dict[str, str]) -> bool:
    def matches_any(patterns: list[str]) -> bool:
        return any(
            name == pattern or fnmatchcase(name, pattern.replace("[^", "[!"))
            for pattern in patterns
        )

    return (
        (not selection["names"] or matches_any(selection["names"]))
        and not matches_any(selection["excluded_names"])
        and selection["labels"].items() <= labels.items()
    )


class RunReceivers:
    """The runs of a series count as one, with the id of the first."""

    def __init__(self) -> None:
        self._labels: dict[str, dict[str, str]] = {}  # By receiver.
        self._owner_ids: dict[str, int] = {}  # The series of each receiver, or 0.
        self._series_ids: dict[int, int] = {}  # By run.
        self._selections: dict[
            int, Record
        ] = {}  # Of the active runs, in the order of their starts.

    def has_receiver(self, run_id: int, name: str) -> bool:
        return self._owner_ids.get(name) == self._get_series_id(run_id)

    def read_record(self, record: Record) -> list[str]:
        """Returns the receivers whose run it has changed."""
        run_id = record.get("run_id", 0)
        match record["type"]:
            case "run_continued":
                self._series_ids[run_id] = self._get_series_id(record["previous_run_id"])
            case "run_changed" if record["state"] == "stopped":
                self._selections.pop(run_id, None)
            case "run_changed" if "receiver_selection" in record and run_id not in self._selections:
                self._selections[run_id] = record["receiver_selection"]
                if run_id not in self._series_ids:
                    return self._select_receivers(run_id)
            case "receiver_registered":
                name = record["receiver"]
                is_new = name not in self._labels
                self._labels[name] = record.get("labels", {})
                for active_id, selection in reversed(self._selections.items()):
                    if is_new and _matches_selection(selection, name, self._labels[name]):
                        return self._set_owner(name, active_id)
            case "receiver_changed" if "assigned_run_id" in record:
                return self._set_owner(record["receiver"], record["assigned_run_id"])
            # A restart with a pending run keeps the assignments, and no record says so.
            case "frame_assigned" if not record.get("is_saved"):
                return self._set_owner(record["receiver"], run_id)
        return []

    def _get_series_id(self, run_id: int) -> int:
        return self._series_ids.get(run_id, run_id)

    def _set_owner(self, name: str, run_id: int) -> list[str]:
        if self.has_receiver(run_id, name):
            return []
        self._owner_ids[name] = self._get_series_id(run_id)
        return [name]

    def _select_receivers(self, run_id: int) -> list[str]:
        active_ids = set(map(self._get_series_id, self._selections))
        names = [
            name
            for name, labels in self._labels.items()
            if self._owner_ids.get(name) not in active_ids
            and _matches_selection(self._selections[run_id], name, labels)
        ]
        self._owner_ids.update(dict.fromkeys(names, run_id))
        return names
