"""Decides whether the fault timeline forced each drop: avoidable drops, P3, P6, P8 and P9."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from tfb_cluster.checker.attribution import Verdict, check_attribution
from tfb_cluster.checker.columns import find_rows, intersect_masks, select_values
from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.goodput import OverloadResult, check_goodput
from tfb_cluster.checker.history import History
from tfb_cluster.checker.limits import CREDIT_DELAY_S, SEND_LIMIT_S
from tfb_cluster.checker.occupancy import Occupancy
from tfb_cluster.checker.outages import DropTimes, Outages
from tfb_cluster.checker.records import DROP_REASONS, Outcome, PieceKind
from tfb_cluster.checker.timeline import STOP_ACTIONS
from tfb_cluster.scenario import Action, ProcessId, Role

_WITHHELD_KINDS = (PieceKind.NOT_PUBLISHED, PieceKind.OMITTED, PieceKind.SKIPPED)


@dataclass
class DropAnalysis:
    avoidable_rows: list[int] = field(default_factory=list)
    forced_count_by_cause: Counter[str] = field(default_factory=Counter)
    overloads: list[OverloadResult] = field(default_factory=list)
    count_by_verdict: Counter[Verdict] = field(default_factory=Counter)


def _find_withheld_pieces(history: History, dropped_mask: bytes) -> dict[int, set[int]]:
    """Returns, by row, the senders whose readout a fault kept from publishing in time."""
    senders_by_row: dict[int, set[int]] = defaultdict(set)
    for readout in history.readouts if 1 in dropped_mask else []:
        index = readout.sender_index
        client = ProcessId(Role.READOUT, index)
        withheld = select_values(readout.kinds.unpack_bytes(), _WITHHELD_KINDS)
        for row in find_rows(intersect_masks(withheld, dropped_mask)):
            if history.due_times_s[row] > history.timeline.get_record_loss_s(client):
                senders_by_row[row].add(index)
        delays = history.timeline.get_intervals(client, STOP_ACTIONS | {Action.DELAY_PIECES})
        group = history.scenario.senders[index]
        is_always_late = group.delay_ms + group.jitter_ms > SEND_LIMIT_S * 1000
        if not is_always_late and not list(delays):
            continue
        late_mask = readout.late_publication_mask.unpack_bytes()
        for row in find_rows(intersect_masks(late_mask, dropped_mask)):
            nominal_s = history.index.nominal_times_s[row]
            if is_always_late or delays.overlaps(nominal_s, nominal_s + SEND_LIMIT_S):
                senders_by_row[row].add(index)
    return senders_by_row


class _DropChecker:
    def __init__(self, history: History, occupancy: Occupancy, findings: Findings) -> None:
        self._history = history
        self._occupancy = occupancy
        self._findings = findings
        self._stray_rows = history.list_stray_rows()
        outcomes = bytes(frame.outcome for frame in history.ledger.frames)
        self.dropped_mask = select_values(outcomes, DROP_REASONS)
        self._withheld_pieces = _find_withheld_pieces(history, self.dropped_mask)
        # By row: the senders of which the drop must name one.
        self.blocked_senders: dict[int, set[str]] = {}
        self._outages = Outages(history.scenario, history.timeline)
        groups = history.scenario.sender_groups
        self._piece_spread_ms = max(group.delay_ms + group.jitter_ms for group in groups) - min(
            group.delay_ms for group in groups
        )

    def _get_drop_times(self, row: int) -> DropTimes:
        """The last piece is as late as the scenario and the faults of the readouts can make it."""
        due_s = self._history.due_times_s[row]
        last_piece_s = due_s + self._piece_spread_ms / 1000
        for fault in self._history.timeline.faults:
            if fault.start_s <= last_piece_s and due_s <= fault.end_s:
                if fault.event.action == Action.DELAY_PIECES:
                    last_piece_s += (fault.event.delay_ms + fault.event.jitter_ms) / 1000
                elif fault.event.action == Action.PAUSE and any(
                    target.role == Role.READOUT for target in fault.targets
                ):
                    last_piece_s = max(last_piece_s, fault.end_s)
        return DropTimes(due_s, last_piece_s, self._history.get_decision_time_s(row))

    def _find_late_senders(self, row: int) -> set[int]:
        """Returns the senders that any fault may have delayed, however briefly."""
        history = self._history
        interval = (history.due_times_s[row], history.get_decision_time_s(row))
        return self._withheld_pieces.get(row, set()) | {
            process.index
            for fault in history.timeline.faults
            if fault.start_s <= interval[1] and fault.end_s >= interval[0]
            for process in fault.targets | fault.peers
            if process.role in (Role.SENDER, Role.READOUT)
        }

    def _find_free_receiver(self, row: int) -> int | None:
        decision_s = self._history.get_decision_time_s(row)
        start_s = min(self._history.due_times_s[row], decision_s - CREDIT_DELAY_S)
        return self._occupancy.find_free_receiver(row, start_s, decision_s)

    def find_forcing_cause(self, row: int) -> str | None:
        """Also fills blocked_senders, and checks that a refusal was due."""
        history = self._history
        frame = history.ledger.frames[row]
        free_receiver = self._find_free_receiver(row)
        interval = (history.due_times_s[row], history.get_decision_time_s(row))
        times = self._get_drop_times(row)
        is_recovering = history.timeline.majority_outages.overlaps(*interval)
        if is_recovering and frame.outcome == Outcome.MISSING_PIECE:
            self._record_blocked_senders(row, self._find_late_senders(row))
        if self._outages.is_majority_lost(times):
            return "no_majority"
        if frame.outcome == Outcome.NO_CREDIT and free_receiver is not None:
            message = "refused, though this healthy receiver had a free slot for it"
            node = ProcessId(Role.RECEIVER, free_receiver).name
            self._findings.add_violation(Promise.REFUSAL, message, row=row, node=node)
        if row in self._stray_rows:
            return "stray_piece"
        if frame.outcome == Outcome.FRAME_TOO_LARGE and self._occupancy.exceeds_every_buffer(row):
            return "frame_too_large"
        if free_receiver is None and frame.outcome in (Outcome.NO_CREDIT, Outcome.TRANSFER_TIMEOUT):
            return "receivers_full"
        blocked_senders = self._outages.find_blocked_senders(times)
        if blocked_senders := blocked_senders.union(self._withheld_pieces.get(row, ())):
            if not is_recovering:
                self._record_blocked_senders(row, blocked_senders)
            return "piece_unavailable"
        return None

    def _record_blocked_senders(self, row: int, indexes: set[int]) -> None:
        self.blocked_senders[row] = {ProcessId(Role.SENDER, index).name for index in indexes}

    def attribute_avoidable_drop(self, row: int) -> None:
        """A drop during a fault that the system must survive breaks that fault's promise."""
        history = self._history
        frame = history.ledger.frames[row]
        interval = (history.due_times_s[row], history.get_decision_time_s(row))
        message = f"dropped as {frame.outcome.name.lower()}"
        for attempt in frame.attempts:
            if history.timeline.get_unhealthy_times(attempt.receiver_index).overlaps(*interval):
                node = ProcessId(Role.RECEIVER, attempt.receiver_index).name
                self._findings.add_violation(
                    Promise.RETENTION, f"{message} after its receiver failed", row=row, node=node
                )
        if (
            frame.outcome == Outcome.SCHEDULER_UNAVAILABLE
            or history.timeline.scheduler_faults.overlaps(*interval)
        ):
            self._findings.add_violation(
                Promise.FAILOVER, f"{message}, though a scheduler majority was up", row=row
            )


def _check_drops_before_run(history: History, findings: Findings) -> None:
    """`outside_run` is the reason only of frames that are older than every saved one of the run."""
    stray_rows = history.list_stray_rows()
    started_run_ids = set()
    for row, frame in enumerate(history.ledger.frames):
        if frame.outcome not in (Outcome.SAVED, Outcome.OUTSIDE_RUN) or row in stray_rows:
            continue
        run_id, _ = history.index.get_key(row)
        if frame.outcome == Outcome.SAVED:
            started_run_ids.add(run_id)
        elif run_id in started_run_ids:
            message = "dropped as outside_run, though an earlier frame of the run is saved"
            findings.add_violation(Promise.OUTCOME, message, row=row)


def check_drops(history: History, occupancy: Occupancy, findings: Findings) -> DropAnalysis:
    checker = _DropChecker(history, occupancy, findings)
    analysis = DropAnalysis()
    _check_drops_before_run(history, findings)
    causes = {row: checker.find_forcing_cause(row) for row in find_rows(checker.dropped_mask)}
    analysis.overloads = check_goodput(history, causes, findings)
    overloads = [result.overload for result in analysis.overloads]
    analysis.count_by_verdict = check_attribution(
        history, causes, checker.blocked_senders, overloads, findings
    )
    causes |= {row: "overload" for result in analysis.overloads for row in result.forced_rows}
    for row, cause in causes.items():
        if cause is None:
            analysis.avoidable_rows.append(row)
            checker.attribute_avoidable_drop(row)
        else:
            analysis.forced_count_by_cause[cause] += 1
    return analysis
