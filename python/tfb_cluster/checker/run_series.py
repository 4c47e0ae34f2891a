"""The runs of the ledger that make up each planned run, and the senders that each excludes."""

from dataclasses import dataclass
from typing import Any

from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.frame_index import FrameIndex


@dataclass
class _Run:
    first_frame_id: int
    end_frame_id: int | None = None
    next_run_id: int | None = None
    excluded_senders: frozenset[int] = frozenset()
    newly_excluded_senders: frozenset[int] = frozenset()


def _parse_indexes(names: list[str]) -> frozenset[int]:
    return frozenset(int(name.rpartition("-")[2]) for name in names)


class RunSeries:
    def __init__(self, index: FrameIndex) -> None:
        self._index = index
        self._runs: dict[int, _Run] = {}

    def apply_change(self, record: dict[str, Any]) -> None:
        run = self._runs.setdefault(record["run_id"], _Run(0))
        run.first_frame_id, run.end_frame_id = record["first_frame_id"], record["end_frame_id"]

    def apply_continuation(self, record: dict[str, Any]) -> None:
        previous = self._runs[record["previous_run_id"]]
        previous.next_run_id = record["run_id"]
        excluded = _parse_indexes(record["excluded_senders"])
        still_excluded = previous.excluded_senders - _parse_indexes(record["included_senders"])
        self._runs[record["run_id"]] = _Run(
            record["first_frame_id"], None, None, still_excluded | excluded, excluded
        )

    def list_run_ids(self) -> list[int]:
        return sorted({*self._runs, *(run.run_id for run in self._index.runs)})

    def get_rows(self, run_id: int) -> range:
        """Returns the rows that the run has by the records so far."""
        run = self._runs.get(run_id, _Run(0))
        end_frame_id = 2**64 if run.end_frame_id is None else run.end_frame_id
        return self._index.find_rows(run_id, run.first_frame_id, end_frame_id - 1)

    def get_excluded_senders(self, row: int) -> frozenset[int]:
        for run_id, run in self._runs.items():
            if run.excluded_senders and row in self.get_rows(run_id):
                return run.excluded_senders
        return frozenset()

    def get_member_mask(self, sender_index: int) -> bytes:
        """Returns 1 for each row whose run has the sender."""
        mask = bytearray([1]) * len(self._index)
        for run_id, run in self._runs.items():
            if sender_index in run.excluded_senders:
                rows = self.get_rows(run_id)
                mask[rows.start : rows.stop] = bytes(len(rows))
        return bytes(mask)

    def list_exclusions(self) -> list[tuple[int, range]]:
        """Returns each excluded sender with the rows of the first run without it."""
        return [
            (index, rows)
            for run_id, run in self._runs.items()
            for index in run.newly_excluded_senders
            if (rows := self.get_rows(run_id))
        ]

    def check_ranges(self, findings: Findings) -> None:
        """The runs of a series cover the planned frame ids, without a gap or an overlap."""
        for planned in self._index.runs:
            bounds: list[int | None] = []
            run = self._runs.get(planned.run_id)
            while run is not None:
                if bounds[-1:] == [run.first_frame_id]:
                    bounds[-1] = run.end_frame_id
                elif run.end_frame_id != run.first_frame_id:
                    bounds += [run.first_frame_id, run.end_frame_id]
                run = self._runs.get(run.next_run_id or 0)
            expected = (planned.first_frame_id, planned.first_frame_id + planned.frame_count)
            if tuple(bounds) != expected:
                findings.add_violation(
                    Promise.OUTCOME,
                    f"the ledger has the frame id range {tuple(bounds)} for "
                    f"run_id={planned.run_id}: expected {expected}",
                )
