"""Replays the ledger export, and checks the rules that depend only on its order."""

import json
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.frame_index import FrameIndex
from tfb_cluster.checker.records import DROP_REASONS, EvidenceError, Outcome
from tfb_cluster.checker.run_records import RunRecords
from tfb_cluster.scenario import Action, Scenario

Record = dict[str, Any]

_REASON_BY_NAME = {reason.name.lower(): reason for reason in DROP_REASONS}


@dataclass(slots=True)
class Attempt:
    attempt_id: int
    receiver_index: int
    age_ms: float
    revocation_cause: str | None = None
    frame_bytes: int = 0  # For an early assignment, the estimate.


@dataclass(slots=True)
class LedgerFrame:
    outcome: Outcome = Outcome.NONE
    attempts: list[Attempt] = field(default_factory=list)  # Up to the outcome.
    # The receiver that saved the frame, then those to which it moved.
    owners: list[int] = field(default_factory=list)
    # When each owner saved it, and then when it was released.
    ownership_unix_us: list[int] = field(default_factory=list)
    responsible_nodes: list[str] = field(default_factory=list)
    attribution: str | None = None
    release_result: str | None = None
    has_owner_restarted: bool = False  # Between the save and the release.
    is_returned: bool = False  # Its owner has given it back.
    backup_unix_us: dict[int, int] = field(default_factory=dict)  # Of each holder's first backup.
    is_requeued: bool = False  # It has no owner until its next assignment.
    piece_release_unix_us: int | None = None  # Of the first pieces_released record.
    saved_row_before_piece_release: int | None = None  # The latest, in log order.
    had_backup_at_piece_release: bool = False  # On another receiver than its owner.


@dataclass
class _ReceiverState:
    incarnation: int = 0
    assignment_number: int = 0
    held_rows: set[int] = field(default_factory=set)
    is_retired: bool = False


def _get_node_index(name: str) -> int:
    return int(name.replace("#", "-").rpartition("-")[2])


@dataclass(frozen=True)
class FrameReturn:
    row: int
    receiver_index: int
    unix_time_us: int


class Ledger:
    def __init__(self, scenario: Scenario, index: FrameIndex, findings: Findings) -> None:
        self.frames = [LedgerFrame() for _ in range(len(index))]
        self.election_unix_times_us: list[int] = []
        self.runs = RunRecords(
            index,
            len(scenario.senders),
            frozenset(
                sender
                for run in scenario.runs
                if run.run_id in index.other_run_ids
                for sender in run.senders
            ),
        )
        self.drop_records: list[tuple[int, int]] = []  # The index and the unix_time_us of each.
        self.frame_returns: list[FrameReturn] = []
        self._latest_saved_row: int | None = None
        self._scenario = scenario
        self._index = index
        self._findings = findings
        self._receivers: dict[int, _ReceiverState] = defaultdict(_ReceiverState)
        self._stray_frame_ids = {
            event.frame_id
            for event in scenario.events
            if event.action == Action.PUBLISH_STRAY_PIECE
        }

    def replay_records(self, lines: Iterable[str]) -> None:
        handlers = {
            "leader_elected": self._apply_election,
            "receiver_registered": self._apply_registration,
            "receiver_changed": self._apply_receiver_change,
            "run_changed": self.runs.apply_change,
            "senders_changed": self._apply_sender_change,
            "frames_dropped": self._apply_drop,
            "pieces_released": self._apply_piece_release,
            "records_missing": self._report_gap,
        }
        frame_handlers = {
            "frame_assigned": self._apply_assignment,
            "attempt_revoked": self._apply_revocation,
            "frame_saved": self._apply_save,
            "frame_released": self._apply_release,
            "frame_returned": self._apply_return,
            "backup_saved": self._apply_backup,
        }
        for line_number, line in enumerate(lines, 1):
            try:
                record = json.loads(line)
                if record.get("run_id") in self._index.other_run_ids:
                    self._apply_other_run(record)
                elif record["type"] in handlers:
                    handlers[record["type"]](record)
                elif record["type"] in frame_handlers:
                    row = self._find_offered_row(record)
                    if row is not None:
                        receiver_index = _get_node_index(record["receiver"])
                        frame_handlers[record["type"]](record, row, receiver_index)
            except (ValueError, LookupError, TypeError, AttributeError) as error:
                raise EvidenceError(f"ledger line {line_number}: {error!r}") from error
        self.runs.check_ranges(self._findings)

    def _add_violation(self, promise: Promise, message: str, record: Record, row: int) -> None:
        message = f"ledger record {record['index']}: {message}"
        self._findings.add_violation(promise, message, row=row, node=record.get("receiver"))

    def _find_offered_row(self, record: Record) -> int | None:
        row = self._index.find_row(record["run_id"], record["frame_id"])
        if row is None and record["frame_id"] not in self._stray_frame_ids:
            self._findings.add_violation(Promise.EXACTLY_ONCE, f"frame was not offered: {record}")
        return row

    def _apply_other_run(self, record: Record) -> None:
        """The runs share each receiver's credit, and a receiver holds the frames of only one."""
        if record["type"] != "frame_assigned" or record["number"] == 0:
            return
        receiver = self._receivers[_get_node_index(record["receiver"])]
        receiver.assignment_number = record["number"]
        if receiver.held_rows:
            message = f"assigned a frame of run_id={record['run_id']} while it holds this one"
            self._add_violation(Promise.CREDIT, message, record, min(receiver.held_rows))

    def _report_gap(self, record: Record) -> None:
        self._findings.errors.append(
            f"the ledger lacks {record['count']} records from index {record['index']}"
        )

    def _apply_election(self, record: Record) -> None:
        self.election_unix_times_us.append(record["unix_time_us"])

    def _apply_sender_change(self, record: Record) -> None:
        saved_rows = {row for row, frame in enumerate(self.frames) if frame.owners}
        self.runs.apply_sender_change(record, saved_rows)

    def _apply_receiver_change(self, record: Record) -> None:
        self._receivers[_get_node_index(record["receiver"])].is_retired = record["is_retired"]

    def _apply_registration(self, record: Record) -> None:
        receiver_index = _get_node_index(record["receiver"])
        receiver = self._receivers[receiver_index]
        receiver.incarnation = record["incarnation"]
        receiver.assignment_number = 0
        for row in list(receiver.held_rows):
            frame = self.frames[row]
            if frame.owners[-1:] == [receiver_index]:
                frame.has_owner_restarted = True
            else:
                self._revoke_attempt(row, receiver_index, "receiver_restarted")

    def _apply_assignment(self, record: Record, row: int, receiver_index: int) -> None:
        frame = self.frames[row]
        if frame.outcome == Outcome.NONE:
            if frame.attempts and frame.attempts[-1].revocation_cause is None:
                message = "assigned while an earlier attempt is current"
                self._add_violation(Promise.EXACTLY_ONCE, message, record, row)
            frame.attempts.append(
                Attempt(
                    record["attempt"],
                    receiver_index,
                    record["age_us"] / 1000,
                    frame_bytes=record.get("frame_bytes", 0),
                )
            )
        elif not frame.owners or not (
            frame.is_returned
            or frame.is_requeued
            or frame.owners[-1] == receiver_index
            or self._receivers[frame.owners[-1]].is_retired
        ):
            self._add_violation(Promise.EXACTLY_ONCE, "assigned after its outcome", record, row)
        is_refetch = record["number"] == 0 and frame.owners[-1:] == [receiver_index]
        if frame.is_requeued:
            frame.is_requeued = is_refetch = False
            frame.owners.append(receiver_index)
            frame.ownership_unix_us.append(record["unix_time_us"])
        if not is_refetch and (defect := self._spend_credit(record, row, receiver_index)):
            self._add_violation(Promise.CREDIT, defect, record, row)

    def _spend_credit(self, record: Record, row: int, receiver_index: int) -> str | None:
        """Returns the broken rule, if any."""
        receiver = self._receivers[receiver_index]
        receiver.held_rows.add(row)
        number = record["number"]
        if record["incarnation"] != receiver.incarnation:
            return f"incarnation={record['incarnation']}: expected {receiver.incarnation}"
        expected_number = receiver.assignment_number + 1
        receiver.assignment_number = number
        if number != expected_number:
            return f"number={number}: expected {expected_number}"
        if number > record["credit_limit"]:
            return f"number={number} exceeds credit_limit={record['credit_limit']}"
        slot_count = self._scenario.receivers[receiver_index].slot_count
        if len(receiver.held_rows) > slot_count:
            return f"{len(receiver.held_rows)} unreleased frames exceed slot_count={slot_count}"
        return None

    def _revoke_attempt(self, row: int, receiver_index: int, cause: str) -> None:
        frame = self.frames[row]
        if frame.owners[-1:] == [receiver_index]:
            return  # The frame was being fetched again; its slot stays reserved.
        self._receivers[receiver_index].held_rows.discard(row)
        if not frame.owners and frame.attempts:
            attempt = frame.attempts[-1]
            if attempt.receiver_index == receiver_index and attempt.revocation_cause is None:
                attempt.revocation_cause = cause

    def _apply_revocation(self, record: Record, row: int, receiver_index: int) -> None:
        self._revoke_attempt(row, receiver_index, record["cause"])

    def _apply_save(self, record: Record, row: int, receiver_index: int) -> None:
        frame = self.frames[row]
        if record["is_copy"] and frame.owners:
            if frame.owners[-1] != receiver_index:
                self._receivers[frame.owners[-1]].held_rows.discard(row)
                frame.owners.append(receiver_index)
                frame.ownership_unix_us.append(record["unix_time_us"])
                frame.has_owner_restarted = True
                frame.is_returned = False
            return
        if frame.outcome != Outcome.NONE:
            promise = Promise.EXACTLY_ONCE if frame.owners else Promise.OUTCOME
            self._add_violation(promise, f"saved after {frame.outcome.name.lower()}", record, row)
            return
        if row not in self.runs.get_rows(record["run_id"]):
            self._add_violation(Promise.OUTCOME, "saved outside the range of its run", record, row)
        current = frame.attempts[-1] if frame.attempts else None
        if not current or current.attempt_id != record["attempt"] or current.revocation_cause:
            message = f"saved by attempt={record['attempt']}, which is not current"
            self._add_violation(Promise.EXACTLY_ONCE, message, record, row)
        frame.outcome = Outcome.SAVED
        if record["frame_id"] not in self._stray_frame_ids:
            self._latest_saved_row = row
        frame.owners.append(receiver_index)
        frame.ownership_unix_us.append(record["unix_time_us"])

    def _apply_drop(self, record: Record) -> None:
        self.drop_records.append((record["index"], record["unix_time_us"]))
        first_id, last_id = record["first_frame_id"], record["last_frame_id"]
        rows = self._index.find_rows(record["run_id"], first_id, last_id)
        is_stray = first_id == last_id and first_id in self._stray_frame_ids
        if len(rows) != last_id - first_id + 1 and not is_stray:
            self._findings.add_violation(Promise.OUTCOME, f"frames were not offered: {record}")
        nodes = [name.replace("#", "-") for name in record["senders"]]
        if record["receiver"] is not None:
            nodes.append(record["receiver"])
        for row in rows:
            frame = self.frames[row]
            if frame.outcome != Outcome.NONE:
                message = f"dropped after {frame.outcome.name.lower()}"
                self._add_violation(Promise.OUTCOME, message, record, row)
                continue
            frame.outcome = _REASON_BY_NAME[record["reason"]]
            frame.responsible_nodes = nodes
            frame.attribution = record.get("attribution")
            if frame.attempts:
                self._revoke_attempt(row, frame.attempts[-1].receiver_index, "frame_dropped")

    def _apply_release(self, record: Record, row: int, receiver_index: int) -> None:
        frame = self.frames[row]
        if frame.owners[-1:] != [receiver_index] or frame.release_result is not None:
            message = "released twice, or by a receiver that does not own it"
            self._add_violation(Promise.EXACTLY_ONCE, message, record, row)
        frame.release_result = record["result"]
        frame.ownership_unix_us.append(record["unix_time_us"])
        self._receivers[receiver_index].held_rows.discard(row)

    def _apply_return(self, record: Record, row: int, receiver_index: int) -> None:
        frame = self.frames[row]
        if frame.owners[-1:] != [receiver_index] or frame.is_requeued:
            message = "returned by a receiver that does not own it"
            self._add_violation(Promise.EXACTLY_ONCE, message, record, row)
        if record["cause"] == "requeued":
            if receiver_index not in frame.backup_unix_us:
                self._add_violation(Promise.DURABILITY, "requeued without a backup", record, row)
            frame.is_requeued = True
            self._receivers[receiver_index].held_rows.discard(row)
        else:
            frame.is_returned = True
        self.frame_returns.append(FrameReturn(row, receiver_index, record["unix_time_us"]))

    def _apply_backup(self, record: Record, row: int, receiver_index: int) -> None:
        self.frames[row].backup_unix_us.setdefault(receiver_index, record["unix_time_us"])

    def _apply_piece_release(self, record: Record) -> None:
        if (row := self._find_offered_row(record)) is None:
            return
        frame = self.frames[row]
        if frame.piece_release_unix_us is None:
            frame.had_backup_at_piece_release = bool(
                frame.backup_unix_us.keys() - set(frame.owners[-1:])
            )
            frame.piece_release_unix_us = record["unix_time_us"]
            frame.saved_row_before_piece_release = self._latest_saved_row
