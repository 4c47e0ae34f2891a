"""The ledger's range of each run, and the senders that each frame's set excludes."""

from dataclasses import dataclass
from typing import Any

from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.frame_index import FrameIndex

_END_FRAME_ID = 2**64


@dataclass(frozen=True)
class SenderChange:
    sender_index: int
    run_id: int
    row: int  # The first one of the new set.
    is_inclusion: bool
    is_automatic: bool


def _parse_indexes(names: list[str]) -> frozenset[int]:
    return frozenset(int(name.rpartition("-")[2]) for name in names)


class RunRecords:
    def __init__(self, index: FrameIndex, sender_count: int, other_senders: frozenset[int]) -> None:
        """`other_senders` are those of the concurrent runs."""
        self.sender_changes: list[SenderChange] = []
        self._index = index
        self._all_senders = frozenset(range(sender_count))
        self._bounds: dict[int, tuple[int, int | None]] = {}  # The first and the end frame id.
        self._excluded_senders: list[frozenset[int]] = [other_senders] * len(index)

    def apply_change(self, record: dict[str, Any]) -> None:
        self._bounds[record["run_id"]] = record["first_frame_id"], record["end_frame_id"]

    def apply_sender_change(self, record: dict[str, Any], saved_rows: set[int]) -> None:
        """A saved frame keeps its senders."""
        if not record["excluded_senders"] and not record["included_senders"]:
            return
        run_id = record["run_id"]
        rows = self._index.find_rows(run_id, record["first_frame_id"], _END_FRAME_ID)
        # An exclusion just after an inclusion also changes the frames below first_frame_id.
        earlier_sets = [
            other
            for other in record.get("other_sets", [])
            if other["last_frame_id"] < record["first_frame_id"]
        ]
        for sender_set in (*earlier_sets, record):
            excluded = self._all_senders - _parse_indexes(sender_set["senders"])
            last_frame_id = sender_set.get("last_frame_id", _END_FRAME_ID)
            for row in self._index.find_rows(run_id, sender_set["first_frame_id"], last_frame_id):
                if row not in saved_rows:
                    self._excluded_senders[row] = excluded
        self.sender_changes += [
            SenderChange(index, run_id, rows.start, is_inclusion, record["is_automatic"])
            for key, is_inclusion in (("excluded_senders", False), ("included_senders", True))
            for index in sorted(_parse_indexes(record[key]))
            if rows
        ]

    def count_recorded_runs(self) -> int:
        return len(self._bounds)

    def list_run_ids(self) -> list[int]:
        return sorted({*self._bounds, *(run.run_id for run in self._index.runs)})

    def get_rows(self, run_id: int) -> range:
        """Returns the rows that the run has by the records so far."""
        first_frame_id, end_frame_id = self._bounds.get(run_id, (0, None))
        end_frame_id = _END_FRAME_ID if end_frame_id is None else end_frame_id
        return self._index.find_rows(run_id, first_frame_id, end_frame_id - 1)

    def get_excluded_senders(self, row: int) -> frozenset[int]:
        return self._excluded_senders[row]

    def get_member_mask(self, sender_index: int) -> bytes:
        """Returns 1 for each row whose set has the sender."""
        if all(change.sender_index != sender_index for change in self.sender_changes):
            return bytes([1]) * len(self._index)
        return bytes(sender_index not in excluded for excluded in self._excluded_senders)

    def check_ranges(self, findings: Findings) -> None:
        """Each run has exactly its planned frame ids."""
        for planned in self._index.runs:
            bounds = self._bounds.get(planned.run_id, ())
            expected = (planned.first_frame_id, planned.first_frame_id + planned.frame_count)
            if bounds != expected:
                findings.add_violation(
                    Promise.OUTCOME,
                    f"the ledger has the frame id range {bounds} for "
                    f"run_id={planned.run_id}: expected {expected}",
                )
