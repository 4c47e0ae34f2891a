"""Numbers the offered frames of all runs consecutively. That number is a frame's row."""

from bisect import bisect_right
from itertools import accumulate

from tfb_cluster.manifest import plan_runs
from tfb_cluster.scenario import ConcurrentRun, Scenario


class FrameIndex:
    def __init__(self, scenario: Scenario, run: ConcurrentRun | None = None) -> None:
        """With `run`, it has only the frames of that run."""
        self.runs = [
            plan for plan in plan_runs(scenario) if run is None or plan.run_id == run.run_id
        ]
        self.other_run_ids = {other.run_id for other in scenario.runs if other != run}
        self._first_rows = [0, *accumulate(run.frame_count for run in self.runs)]
        self._position_by_run_id = {run.run_id: position for position, run in enumerate(self.runs)}
        period_s = scenario.frame_period_ns / 1e9
        self.nominal_times_s = [
            run.start_s + index * period_s for run in self.runs for index in range(run.frame_count)
        ]

    def __len__(self) -> int:
        return self._first_rows[-1]

    def find_rows(self, run_id: int, first_frame_id: int, last_frame_id: int) -> range:
        """Returns the rows of the offered frames in the inclusive range."""
        position = self._position_by_run_id.get(run_id)
        if position is None:
            return range(0)
        first_row, end_row = self._first_rows[position : position + 2]
        offset = first_row - self.runs[position].first_frame_id
        start = max(first_row, first_frame_id + offset)
        return range(start, max(start, min(end_row, last_frame_id + offset + 1)))

    def find_row(self, run_id: int, frame_id: int) -> int | None:
        rows = self.find_rows(run_id, frame_id, frame_id)
        return rows.start if rows else None

    def find_row_after(self, start_s: float, duration_s: float) -> int | None:
        """Returns the frame that is due after `duration_s`, if one run lasts all that time."""
        for run in self.runs:
            row = bisect_right(self.nominal_times_s, start_s + duration_s)
            if run.start_s <= start_s and row in self.get_run_rows(run.run_id):
                return row
        return None

    def get_run_rows(self, run_id: int) -> range:
        position = self._position_by_run_id[run_id]
        return range(*self._first_rows[position : position + 2])

    def get_key(self, row: int) -> tuple[int, int]:
        """Returns the run id and the frame id."""
        position = bisect_right(self._first_rows, row) - 1
        run = self.runs[position]
        return run.run_id, run.first_frame_id + row - self._first_rows[position]
