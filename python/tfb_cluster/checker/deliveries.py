"""Checks what reconstruction received: P2 and P7."""

import math
from itertools import pairwise

from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.history import History
from tfb_cluster.checker.ledger import FrameReturn
from tfb_cluster.checker.limits import (
    BACKUP_DEADLINE_S,
    CLOCK_TOLERANCE_S,
    DEADLINE_S,
    INJECTION_DELAY_S,
    MAX_DELIVERY_COUNT,
    MIN_WORKER_TIMEOUT_S,
    RECOVERY_S,
)
from tfb_cluster.checker.records import Delivery, Outcome
from tfb_cluster.checker.timeline import DISK_LOSS_ACTIONS, EXIT_ACTIONS, STOP_ACTIONS, TimedFault
from tfb_cluster.scenario import Action, ProcessId, Role

_COMMIT_BLOCKING_ACTIONS = STOP_ACTIONS | {Action.ISOLATE, Action.PARTITION, Action.LOSS}


def convert_ledger_time(history: History, unix_time_us: int) -> float:
    """Returns the seconds since time 0, within CLOCK_TOLERANCE_S."""
    return unix_time_us / 1e6 - history.manifests[0].start_unix_ns / 1e9


def _may_be_returned(history: History, frame_return: FrameReturn, slow_receivers: set[int]) -> bool:
    """Returns whether the owner had a slow worker, or a fault before the return."""
    index = frame_return.receiver_index
    processes = {ProcessId(role, index) for role in (Role.RECEIVER, Role.RECONSTRUCTION)}
    return_s = convert_ledger_time(history, frame_return.unix_time_us) + CLOCK_TOLERANCE_S
    return index in slow_receivers or any(
        fault.start_s <= return_s and processes & (fault.targets | fault.peers)
        for fault in history.timeline.faults
    )


def _check_returns(history: History, findings: Findings) -> None:
    slow_receivers = {
        delivery.receiver_index
        for deliveries in history.deliveries
        for delivery in deliveries
        if delivery.done_s is not None
        and delivery.done_s - delivery.acquire_s >= MIN_WORKER_TIMEOUT_S - CLOCK_TOLERANCE_S
    }
    for frame_return in history.ledger.frame_returns:
        if not _may_be_returned(history, frame_return, slow_receivers):
            node = ProcessId(Role.RECEIVER, frame_return.receiver_index).name
            message = "returned by a receiver without a fault or a slow worker"
            findings.add_violation(Promise.EXACTLY_ONCE, message, row=frame_return.row, node=node)


def _may_be_redelivered(history: History, delivery: Delivery, until_s: float) -> bool:
    """Returns whether a fault ended the holder before `until_s` without a committed release."""
    timeline = history.timeline
    client = ProcessId(Role.RECONSTRUCTION, delivery.receiver_index)
    commit_s = math.inf
    if delivery.done_s is not None:
        commit_s = delivery.done_s + RECOVERY_S
        receiver_faults = timeline.get_intervals(client.get_node(), _COMMIT_BLOCKING_ACTIONS)
        for start_s, end_s in receiver_faults | timeline.majority_outages:
            if start_s <= commit_s:
                commit_s = max(commit_s, end_s + RECOVERY_S)
    return any(
        delivery.acquire_s - INJECTION_DELAY_S <= fault.end_s
        and fault.start_s <= min(commit_s, until_s)
        for fault in timeline.get_faults(client, EXIT_ACTIONS)
    )


def _find_delivery_defect(history: History, row: int, delivery: Delivery) -> str | None:
    frame = history.ledger.frames[row]
    sender_count = len(history.scenario.senders) - len(
        history.ledger.runs.get_excluded_senders(row)
    )
    if frame.outcome != Outcome.SAVED:
        return f"delivered, but its outcome is {frame.outcome.name.lower()}"
    if delivery.receiver_index not in frame.owners:
        return f"delivered here, but saved on receiver-{frame.owners[0]}"
    if delivery.piece_count != sender_count:
        return f"delivered with piece_count={delivery.piece_count}: expected {sender_count}"
    if delivery.invalid_piece_count > 0:
        return f"delivered with invalid_piece_count={delivery.invalid_piece_count}"
    return None


def _check_exactly_once(history: History, row: int, findings: Findings) -> None:
    deliveries = history.deliveries[row]
    defects = [(delivery, _find_delivery_defect(history, row, delivery)) for delivery in deliveries]
    for previous, delivery in pairwise(deliveries):
        if not _may_be_redelivered(history, previous, delivery.acquire_s):
            defects.append((delivery, "delivered again, but its holder had not been lost"))
        elif not delivery.is_possible_redelivery:
            defects.append((delivery, "delivered again without the redelivery mark"))
    for delivery, message in defects:
        if message is not None:
            node = ProcessId(Role.RECONSTRUCTION, delivery.receiver_index).name
            findings.add_violation(
                Promise.EXACTLY_ONCE, message, row=row, node=node, time_s=delivery.acquire_s
            )


def _list_losses(history: History, row: int, node: ProcessId) -> list[TimedFault]:
    """Returns the faults that destroyed the node's buffer after the frame was due."""
    return [
        fault
        for fault in history.timeline.list_buffer_losses(node)
        # The time at which a machine lost its buffers is known only within its fault.
        if history.due_times_s[row]
        <= (fault.end_s if fault.is_external else fault.start_s + INJECTION_DELAY_S)
    ]


def is_sender_copy_lost(history: History, row: int, time_s: float) -> bool:
    return any(
        fault.start_s <= time_s
        for sender in history.scenario.list_processes(Role.SENDER)
        for fault in _list_losses(history, row, sender)
    )


def _find_loss_defect(history: History, row: int) -> str | None:
    """A loss needs the end of the owner's copy, of every backup, and of the senders' copy."""
    frame = history.ledger.frames[row]
    owner_losses = _list_losses(history, row, ProcessId(Role.RECEIVER, frame.owners[-1]))
    if not owner_losses:
        return "lost, though its owner's copy survived"
    for index in sorted(frame.backup_unix_us):
        losses = _list_losses(history, row, ProcessId(Role.RECEIVER, index))
        if not any(fault.event.action in DISK_LOSS_ACTIONS for fault in losses):
            return f"lost, though its backup on receiver-{index} survived"
    if frame.had_backup_at_piece_release:
        return None
    # By then the owner has fetched the frame again, or another receiver has a backup.
    copy_deadline_s = max(
        min(fault.end_s + DEADLINE_S, fault.start_s + BACKUP_DEADLINE_S) for fault in owner_losses
    )
    if is_sender_copy_lost(history, row, copy_deadline_s):
        return None
    return f"lost, though the senders' copy survived until {copy_deadline_s:.3f} s"


def _is_unbacked_copy_released(history: History, row: int) -> bool:
    """Without a backup, the senders may release their copy only after one has lost its piece."""
    frame = history.ledger.frames[row]
    if frame.piece_release_unix_us is None or frame.had_backup_at_piece_release:
        return False
    release_s = convert_ledger_time(history, frame.piece_release_unix_us) + CLOCK_TOLERANCE_S
    return not is_sender_copy_lost(history, row, release_s)


def _find_earliest_piece_release_s(history: History, row: int, unix_time_us: int) -> float:
    """A record follows the publication of every frame that the log saves before it.

    That needs no wall clock. The wall clock also bounds it while no frames flow, less its steps.
    """
    tolerance_s = CLOCK_TOLERANCE_S + history.manifests[0].max_clock_step_s
    earliest_s = convert_ledger_time(history, unix_time_us) - tolerance_s
    saved_row = history.ledger.frames[row].saved_row_before_piece_release
    if saved_row is None:
        return earliest_s
    return max(earliest_s, history.due_times_s[saved_row] - 0.001)


def _find_durability_defect(history: History, row: int) -> str | None:
    frame = history.ledger.frames[row]
    deliveries = history.deliveries[row]
    client = ProcessId(Role.RECONSTRUCTION, frame.owners[-1])
    done_times_s = [delivery.done_s for delivery in deliveries if delivery.done_s is not None]
    if _is_unbacked_copy_released(history, row):
        return "pieces released without a backup on another receiver"
    if frame.release_result == "lost":
        return _find_loss_defect(history, row)
    if frame.release_result == "failed":
        if done_times_s:
            return "failed, though reconstruction completed it"
        if len(deliveries) < MAX_DELIVERY_COUNT:
            return f"failed after {len(deliveries)} deliveries: expected {MAX_DELIVERY_COUNT}"
        return None
    if not done_times_s:
        is_record_lost = history.due_times_s[row] <= history.timeline.get_record_loss_s(client)
        if is_record_lost and frame.release_result is not None and not frame.has_owner_restarted:
            return None
        return f"saved, but never {'completed' if deliveries else 'acquired'} by reconstruction"
    if frame.release_result is None:
        return "reconstructed, but the ledger has no release"
    min_release_s = done_times_s[0] - 0.001
    expected = f"reconstruction was done at {done_times_s[0]:.3f} s"
    if frame.piece_release_unix_us is not None:
        decision_s = _find_earliest_piece_release_s(history, row, frame.piece_release_unix_us)
        min_release_s = min(min_release_s, decision_s)
        expected += f", and before pieces_released, which was not before {decision_s:.3f} s"
    if history.release_times_s and history.release_times_s[row] < min_release_s:
        return (
            f"a sender released its copy at {history.release_times_s[row]:.3f} s, before {expected}"
        )
    return None


def check_deliveries(history: History, findings: Findings) -> None:
    _check_returns(history, findings)
    for row, frame in enumerate(history.ledger.frames):
        _check_exactly_once(history, row, findings)
        if frame.outcome == Outcome.SAVED and (message := _find_durability_defect(history, row)):
            node = ProcessId(Role.RECEIVER, frame.owners[-1]).name
            findings.add_violation(Promise.DURABILITY, message, row=row, node=node)
