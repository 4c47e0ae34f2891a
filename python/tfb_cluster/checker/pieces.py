"""Checks what each readout published and received: P1, and its parts of P2 and P3."""

import math

import numpy as np

from tfb_cluster.checker.columns import find_rows, intersect_masks, select_values
from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.history import History
from tfb_cluster.checker.limits import DEADLINE_S, INJECTION_DELAY_S, SEND_LIMIT_S
from tfb_cluster.checker.records import (
    DROP_REASONS,
    PIECE_DROP_REASONS,
    PUBLISHED_KINDS,
    REJECTIONS,
    Outcome,
    PieceKind,
)
from tfb_cluster.checker.summary import ReadoutSummary
from tfb_cluster.checker.timeline import EXIT_ACTIONS, STOP_ACTIONS
from tfb_cluster.scenario import ProcessId, Role


class _ReadoutChecker:
    def __init__(
        self,
        history: History,
        readout: ReadoutSummary,
        findings: Findings,
        unreported_mask: bytearray,
    ) -> None:
        """`unreported_mask` is 1 for the rows in which no readout has a violation of P1 so far."""
        self._unreported_mask = unreported_mask
        self._kinds = readout.kinds.unpack_bytes()
        self._outcomes = readout.outcomes.unpack_bytes()
        self._history = history
        self._readout = readout
        self._findings = findings
        self._client = ProcessId(Role.READOUT, readout.sender_index)
        self._stray_rows = history.list_stray_rows()
        self._member_mask = history.ledger.runs.get_member_mask(readout.sender_index)
        timeline = history.timeline
        self._client_exits = timeline.get_intervals(self._client, EXIT_ACTIONS)
        self._client_stops = timeline.get_intervals(self._client, STOP_ACTIONS)
        self._sender_exits = timeline.get_intervals(self._client.get_node(), EXIT_ACTIONS)
        self._record_loss_s = timeline.get_record_loss_s(self._client)
        stops = self._client_stops | timeline.get_intervals(self._client.get_node(), STOP_ACTIONS)
        outages = timeline.majority_outages | timeline.sender_disconnections[readout.sender_index]
        self._interruptions = sorted(
            [(*interval, True) for interval in stops] + [(*interval, False) for interval in outages]
        )

    def _add_violation(self, promise: Promise, message: str, row: int) -> None:
        self._findings.add_violation(promise, message, row=row, node=self._client.name)
        if promise == Promise.OUTCOME:
            self._unreported_mask[row] = 0

    def _find_unreported_rows(self, mask: bytes) -> list[int]:
        return find_rows(intersect_masks(mask, bytes(self._unreported_mask)))

    def _get_deadline_s(self, row: int, publish_s: float) -> float:
        """Returns when the outcome is due at this readout.

        A stopped sender or readout postpones it. The loss of the majority does so only for a piece
        that the sender may have begun to send, or has inherited from an earlier process.
        """
        deadline_s = publish_s + DEADLINE_S
        is_assigned = bool(self._history.ledger.frames[row].attempts)
        is_inherited = self._sender_exits.overlaps(publish_s, deadline_s)
        for start_s, end_s, is_stop in self._interruptions:
            if start_s > deadline_s:
                break
            may_be_sent = is_assigned and publish_s <= start_s + INJECTION_DELAY_S
            if end_s > publish_s + SEND_LIMIT_S and (is_stop or is_inherited or may_be_sent):
                deadline_s = max(deadline_s, end_s + DEADLINE_S)
        return deadline_s

    def check_deadlines(self) -> None:
        late_outcomes = self._readout.unpack_late_outcomes()
        is_unreported = np.array(self._unreported_mask, np.bool_)[late_outcomes[:, 0].astype(int)]
        for row_value, publish_s, outcome_s in late_outcomes[is_unreported].tolist():
            row = int(row_value)
            if outcome_s > self._get_deadline_s(row, publish_s):
                message = f"outcome arrived {outcome_s - publish_s:.3f} s after the publication"
                self._add_violation(Promise.OUTCOME, message, row)

    def check_completeness(self) -> None:
        """Every published piece has an outcome of its frame, unless the client exited first."""
        readout = self._readout
        published = select_values(self._kinds, PUBLISHED_KINDS)
        unanswered = select_values(self._outcomes, (*REJECTIONS, Outcome.NONE))
        late_mask = readout.late_publication_mask.unpack_bytes()
        for row in self._find_unreported_rows(intersect_masks(published, unanswered)):
            due_s = self._history.due_times_s[row]
            deadline_s = self._get_deadline_s(row, due_s)
            outcome = Outcome(self._outcomes[row])
            if outcome == Outcome.NONE:
                is_exempt = deadline_s == math.inf or self._client_exits.overlaps(due_s, deadline_s)
            elif not self._member_mask[row] or outcome == self._history.ledger.frames[row].outcome:
                is_exempt = True
            elif outcome == Outcome.DUPLICATE_PIECE:
                is_exempt = row in self._stray_rows
            else:  # The scheduler no longer remembers the frame or its run.
                is_late = bool(late_mask[row])
                is_exempt = is_late or deadline_s > due_s + DEADLINE_S
            if not is_exempt:
                message = f"the piece's outcome is {outcome.name.lower()}: expected saved or a drop"
                self._add_violation(Promise.OUTCOME, message, row)
        if readout.error_count > 0:
            message = (
                f"error_count={readout.error_count}: repeated outcomes or releases without one"
            )
            self._findings.add_violation(Promise.OUTCOME, message, node=self._client.name)

    def check_agreement(self, saved_mask: bytes, dropped_mask: bytes) -> None:
        """Reasons may differ: a sender that reaches no scheduler cannot learn the ledger's."""
        # The piece of an excluded sender is not saved, whatever becomes of its frame.
        saved_mask = intersect_masks(saved_mask, self._member_mask)
        if 0 in self._member_mask:
            dropped_mask = select_values(saved_mask, [0])
        for outcomes in (self._outcomes, self._readout.duplicate_outcomes.unpack_bytes()):
            for own, other_mask in (
                ([Outcome.SAVED], dropped_mask),
                (PIECE_DROP_REASONS, saved_mask),
            ):
                for row in self._find_unreported_rows(
                    intersect_masks(select_values(outcomes, own), other_mask)
                ):
                    message = (
                        f"the readout received {Outcome(outcomes[row]).name.lower()}, but the "
                        f"ledger has {self._history.ledger.frames[row].outcome.name.lower()}"
                    )
                    self._add_violation(Promise.OUTCOME, message, row)

    def check_publications(self, saved_mask: bytes) -> None:
        """A saved frame has a piece of this readout, and a gap in the record has a cause."""
        kinds = self._kinds
        withheld = select_values(kinds, set(PieceKind) - set(PUBLISHED_KINDS))
        withheld = intersect_masks(withheld, self._member_mask)
        for row in find_rows(intersect_masks(withheld, saved_mask)):
            if row not in self._stray_rows and self._history.due_times_s[row] > self._record_loss_s:
                message = f"saved, but the piece is {PieceKind(kinds[row]).name.lower()}"
                self._add_violation(Promise.EXACTLY_ONCE, message, row)
        unexplained_rows = [
            row
            for row in find_rows(select_values(kinds, [PieceKind.NOT_PUBLISHED]))
            if (due_s := self._history.due_times_s[row]) > self._record_loss_s
            and not self._client_stops.overlaps(due_s - DEADLINE_S, due_s + DEADLINE_S)
        ]
        if unexplained_rows:
            self._findings.errors.append(
                f"{self._client.name} was running, but did not publish {len(unexplained_rows)} "
                f"pieces, the first due at {self._history.due_times_s[unexplained_rows[0]]:.3f} s"
            )

    def check_retention(self) -> None:
        for row in find_rows(self._readout.early_release_mask.unpack_bytes()):
            self._add_violation(Promise.RETENTION, "piece released before its outcome", row)


def check_pieces(history: History, findings: Findings) -> None:
    outcomes = bytes(frame.outcome for frame in history.ledger.frames)
    for row in find_rows(select_values(outcomes, [Outcome.NONE])):
        findings.add_violation(Promise.OUTCOME, "the ledger has no outcome", row=row)
    saved_mask = select_values(outcomes, [Outcome.SAVED])
    dropped_mask = select_values(outcomes, DROP_REASONS)
    unreported_mask = bytearray([1]) * len(outcomes)
    for readout in history.readouts:
        checker = _ReadoutChecker(history, readout, findings, unreported_mask)
        checker.check_agreement(saved_mask, dropped_mask)
        checker.check_deadlines()
        checker.check_completeness()
        checker.check_publications(saved_mask)
        checker.check_retention()
