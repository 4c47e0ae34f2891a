"""The promises about single frames: P1, P2, P3, P7 and P8. Each check yields its violations."""

import itertools
from collections import Counter
from collections.abc import Iterator

from tfb_cluster.checker.limits import SEND_LIMIT_S
from tfb_cluster.checker.outages import DropTimes

from .history import Delivery, Frame, History
from .host_record import CATCH_UP_S, OUTCOME_DEADLINE_S
from .overload_checks import is_shed
from .plan import FAILURE_RECEIVER_COUNT, MAX_DELIVERY_COUNT, format_name

OUTCOMES = (
    *("saved", "no_credit", "missing_piece", "sender_overflow", "frame_too_large"),
    *("transfer_timeout", "scheduler_unavailable", "duplicate_piece", "outside_run", "unknown"),
    "no_bandwidth",
)
WORKER_CHECK_PERIOD_S = 1.0  # A receiver notices a worker's exit within this time.
BACKUP_DEADLINE_S = 10  # From the loss of a frame's owner.
RESTART_S = 0.2  # From the start of a process to its service.
DESTRUCTIVE_FAULTS = ("wipe", "rollback", "duplicate", "retire")
HANDOVER_TIMEOUT_S = 5.0  # A superseded process that is silent for this long has lost its copies.
Violations = Iterator[tuple[str, str]]


def get_outcome_names(mask: int) -> set[str]:
    return {name for index, name in enumerate(OUTCOMES) if mask >> index & 1}


def find_majority_losses(history: History) -> list[tuple[float, float]]:
    faults = [
        fault
        for fault in history.faults
        if fault["node"].startswith("scheduler") and fault["kind"] != "cut_paths"
    ]
    losses = set()
    for group in itertools.combinations(faults, history.plan.scheduler_count // 2 + 1):
        start_s = max(fault["start_s"] for fault in group)
        is_overlapping = start_s <= min(fault["end_s"] for fault in group)
        if is_overlapping and len({fault["node"] for fault in group}) == len(group):
            losses.add((start_s, max(fault["end_s"] for fault in group) + RESTART_S))
    return sorted({(start_s, extend_loss(end_s, faults)) for start_s, end_s in losses})


def extend_loss(end_s: float, replica_faults: list[dict]) -> float:
    """A recovery waits for every replica, so a fault during it continues the majority loss."""
    for fault in sorted(replica_faults, key=lambda fault: fault["start_s"]):
        if end_s - RESTART_S <= fault["start_s"] <= end_s:
            end_s = fault["end_s"] + RESTART_S
    return end_s


def list_start_delays(history: History) -> list[tuple[float, float]]:
    """A start needs every sender, and the previous run's stop, whose timeout a leader restarts."""
    outages = find_majority_losses(history)
    is_run_active = False
    for record in history.ledger:
        if record["type"] == "run_changed":
            is_run_active = record["state"] != "stopped"
        elif record["type"] == "leader_elected" and is_run_active:
            outages.append((record["time_s"], record["time_s"]))
    delays = [(start_s, end_s + OUTCOME_DEADLINE_S) for start_s, end_s in outages]
    for fault in history.faults:
        if fault["node"].startswith("sender"):
            delays.append((fault["start_s"], fault["end_s"] + RESTART_S + CATCH_UP_S))
    return sorted(delays)


def destroys_receiver_copy(fault: dict) -> bool:
    if fault["kind"] == "duplicate":
        return bool(fault["end_s"] - fault["start_s"] + RESTART_S >= HANDOVER_TIMEOUT_S)
    return fault["kind"] in DESTRUCTIVE_FAULTS


class FrameChecker:
    def __init__(self, history: History) -> None:
        self.history = history
        self.majority_losses = find_majority_losses(history)
        self.start_delays = list_start_delays(history)
        self.sender_faults = [f for f in history.faults if f["node"].startswith("sender")]
        self.piece_losses = [f for f in self.sender_faults if f["kind"] in DESTRUCTIVE_FAULTS]

    def check_frames(self) -> Violations:
        for key in self.history.foreign_frames:
            yield "P2", f"frame {key} was built, but is not part of the workload"
        for key, frame in self.history.frames.items():
            violations = [*self.check_outcome(frame), *self.check_deliveries(frame)]
            if frame.outcome == "saved":
                violations += [*self.check_durability(key, frame), *self.check_retention(frame)]
            elif frame.outcome:
                violations += self.check_drop(frame)
            for promise, text in violations:
                stall_ms = frame.pieces["stall_ms"]
                yield promise, f"frame {key} at {frame.time_s:.2f} s (stall {stall_ms} ms): {text}"

    def is_before_run(self, frame: Frame) -> bool:
        """Returns whether a fault delayed the start of the frame's run beyond its send limit."""
        plan = self.history.plan
        run_id = frame.tick // plan.run_tick_count + 1
        start_s = self.history.run_start_times_s.get(run_id, 0)
        if start_s < frame.time_s + SEND_LIMIT_S:
            return False
        deadline_s = plan.get_time_s((run_id - 1) * plan.run_tick_count)
        for first_s, last_s in self.start_delays:
            if first_s <= deadline_s:
                deadline_s = max(deadline_s, last_s)
        return start_s <= deadline_s + self.history.skew_s

    def check_outcome(self, frame: Frame) -> Violations:
        pieces = frame.pieces
        if len(frame.outcomes) != 1:
            yield "P1", f"{len(frame.outcomes)} outcomes in the ledger: {frame.outcomes}"
        reported = get_outcome_names(pieces["outcome_mask"]) - {frame.outcome}
        if frame.outcome != "saved":
            reported.discard("scheduler_unavailable")
        is_incomplete = pieces["piece_count"] < self.history.plan.sender_count
        if is_incomplete and self.is_before_run(frame):  # The drop has two causes.
            reported.discard("outside_run")
        if reported:
            yield "P1", f"readouts got {sorted(reported)}; the ledger has {frame.outcome}"
        invalid = get_outcome_names(pieces["invalid_outcome_mask"])
        if "saved" in invalid and frame.outcome != "saved":
            yield "P1", f"an invalid piece got saved; the ledger has {frame.outcome}"
        if pieces["open_count"] > 0 or pieces["outcome_count"] > 1:
            yield "P1", f"a piece was never released, or got two outcomes: {pieces}"
        if pieces["unreported_count"] > 0:
            yield "P1", f"a piece was released without an outcome: {pieces}"
        deadline_s = frame.get_time_s("first_publish_ms") + OUTCOME_DEADLINE_S
        for start_s, end_s in self.majority_losses:
            if start_s <= deadline_s and frame.time_s <= end_s:
                deadline_s = max(deadline_s, end_s + CATCH_UP_S)
        if (excess_s := frame.get_time_s("outcome_ms") - deadline_s) > 0:
            yield "P1", f"the outcome {frame.outcome} reached a readout {excess_s:.3f} s late"

    def list_valid_owners(self, frame: Frame) -> set[str]:
        """A frame moves only from a receiver that has returned it, or is retired."""
        owners = set(frame.owners[:1])
        for owner, successor in itertools.pairwise(frame.owners):
            is_retired = any(f["kind"] == "retire" for f in self.history.faults_by_node[owner])
            if is_retired or any(record["receiver"] == owner for record in frame.returns):
                owners.add(successor)
        return owners

    def check_deliveries(self, frame: Frame) -> Violations:
        deliveries = sorted(frame.deliveries, key=lambda delivery: delivery.acquire_s)
        if deliveries and frame.outcome != "saved":
            yield "P2", f"delivered to {deliveries[0].receiver}, but the outcome is {frame.outcome}"
        sender_count = self.history.plan.sender_count
        for delivery in deliveries:
            is_complete = delivery.piece_count == frame.pieces["piece_count"] == sender_count
            if not is_complete or set(delivery.digests) != {frame.pieces["digest"]}:
                yield "P2", f"wrong content: {delivery}; published: {frame.pieces}"
        receivers = {delivery.receiver for delivery in deliveries}
        if frame.outcome == "saved" and not receivers <= self.list_valid_owners(frame):
            yield "P2", f"saved on {frame.owners}, but delivered as {deliveries}"
        for record in frame.returns:
            faults = self.history.find_faults(record["receiver"], 0, record["time_s"])
            if not faults and not self.history.plan.is_poison(record["frame_id"]):
                yield "P2", f"a receiver without a fault returned a healthy frame: {record}"
        for earlier, later in itertools.pairwise(deliveries):
            faults = self.history.find_faults(earlier.receiver, frame.time_s, later.acquire_s)
            kinds = {fault["kind"] for fault in faults}
            is_poison = self.history.plan.is_poison(frame.tick % self.history.plan.run_tick_count)
            is_marked = later.is_redelivery or ("duplicate" in kinds and earlier.is_redelivery)
            if not is_marked or not (is_poison or kinds & {*DESTRUCTIVE_FAULTS, "kill_clients"}):
                yield "P2", f"delivered again: {earlier}, then {later}; faults: {sorted(kinds)}"

    def check_retention(self, frame: Frame) -> Violations:
        released = [delivery.release_s for delivery in frame.deliveries if delivery.release_s]
        released += [r["time_s"] for r in frame.backups if {r["receiver"]} != set(frame.owners)]
        released += [  # Once one piece is destroyed, the others are no copy of the frame.
            r["time_s"]
            for r in frame.piece_releases
            if any(
                f["start_s"] <= r["time_s"] and frame.time_s <= f["end_s"]
                for f in self.list_piece_losses(frame)
            )
        ]
        if released and frame.pieces["release_ms"]:
            early_s = min(released) - frame.get_time_s("release_ms")
            if early_s > self.history.skew_s:
                yield (
                    "P3",
                    f"a sender released its piece {early_s:.3f} s before the worker or a backup",
                )

    def count_worker_kills(self, frame: Frame) -> int:
        """Counts the deliveries, before the frame's release, that a kill_clients fault ended."""
        deliveries = sorted(frame.deliveries, key=lambda delivery: delivery.acquire_s)
        release_s = frame.releases[0]["time_s"] + self.history.skew_s
        end_times_s = [*(delivery.acquire_s for delivery in deliveries), release_s][1:]
        return sum(
            any(
                fault["kind"] == "kill_clients"
                and delivery.acquire_s <= fault["start_s"] < min(end_s, release_s)
                for fault in self.history.faults_by_node[delivery.receiver]
            )
            for delivery, end_s in zip(deliveries, end_times_s, strict=True)
        )

    def list_piece_losses(self, frame: Frame) -> list[dict]:
        """A restored buffer has the pieces that had been sent when its copy began."""
        save_s = frame.outcomes[0]["time_s"] + self.history.skew_s
        return [fault for fault in self.piece_losses if fault.get("copy_s", save_s) <= save_s]

    def are_all_copies_lost(self, frame: Frame) -> bool:
        """The owner's copy and every backup are gone, and without a backup, the senders' too."""
        history = self.history
        interval = (frame.time_s, frame.releases[0]["time_s"])

        def list_loss_times(receiver: str) -> list[float]:
            faults = history.find_faults(receiver, *interval)
            return [fault["start_s"] for fault in faults if destroys_receiver_copy(fault)]

        owner_losses_s = list_loss_times(frame.owners[-1])
        if not owner_losses_s:
            return False
        if frame.backups:
            return all(list_loss_times(record["receiver"]) for record in frame.backups)
        deadline_s = min(interval[1], max(owner_losses_s) + BACKUP_DEADLINE_S) + history.skew_s
        return any(
            f["start_s"] <= deadline_s and f["end_s"] >= interval[0]
            for f in self.list_piece_losses(frame)
        )

    def has_exhausted_deliveries(self, frame: Frame) -> bool:
        """A fault of a receiver can hide a worker's exit from it, or move the frame early."""
        counts = Counter(delivery.receiver for delivery in frame.deliveries)
        min_count = MAX_DELIVERY_COUNT * FAILURE_RECEIVER_COUNT
        if any(self.history.faults_by_node[receiver] for receiver in counts):
            return counts.total() >= min_count
        if len(counts) < FAILURE_RECEIVER_COUNT:
            return False
        # Only a shared loss from number MAX_DELIVERY_COUNT on permits one more delivery.
        deliveries = sorted(frame.deliveries, key=lambda delivery: delivery.acquire_s)
        decisive_deliveries = deliveries[MAX_DELIVERY_COUNT - 1 : -1]
        shared_count = sum(self.is_loss_shared(frame, delivery) for delivery in decisive_deliveries)
        if not min_count <= counts.total() <= min_count + min(shared_count, min_count):
            return False
        return any(record["cause"] == "requeued" for record in frame.returns) or (
            len(counts) == FAILURE_RECEIVER_COUNT and min(counts.values()) >= MAX_DELIVERY_COUNT
        )

    def is_loss_shared(self, frame: Frame, delivery: Delivery) -> bool:
        """One check of a receiver may have found the loss of `delivery` and of another frame."""
        return any(
            other_delivery.receiver == delivery.receiver
            and abs(other_delivery.acquire_s - delivery.acquire_s) <= WORKER_CHECK_PERIOD_S
            for other in self.history.frames.values()
            if other is not frame
            for other_delivery in other.deliveries
            if other_delivery.release_s is None
        )

    def check_durability(self, key: tuple[int, int], frame: Frame) -> Violations:
        results = [record["result"] for record in frame.releases]
        is_reconstructed = any(delivery.release_s for delivery in frame.deliveries)
        digests = self.history.quarantined.get(f"run-{key[0]}-frame-{key[1]}.tfb")
        has_file = digests == {frame.pieces["digest"]}
        if results == ["lost"]:
            is_expected = self.are_all_copies_lost(frame)
        elif self.history.plan.is_poison(key[1]):
            is_expected = results == ["failed"] and has_file
            is_expected &= self.has_exhausted_deliveries(frame)
        elif results == ["failed"]:
            # To a receiver, these kills equal those of a frame that exhausts its worker's memory.
            is_expected = (
                self.count_worker_kills(frame) >= MAX_DELIVERY_COUNT * FAILURE_RECEIVER_COUNT
            )
            is_expected &= has_file and not is_reconstructed
        else:
            is_expected = results == ["reconstructed"] and is_reconstructed
        if results == ["failed"]:
            receivers = {delivery.receiver for delivery in frame.deliveries}
            is_expected &= len(receivers) >= FAILURE_RECEIVER_COUNT
        if not is_expected:
            yield "P7", f"saved, released as {results}, with the deliveries {frame.deliveries}"

    def check_named_senders(self, frame: Frame) -> Violations:
        """A named sender has published no valid piece, or had a fault while the frame waited."""
        record, sender_count = frame.outcomes[0], self.history.plan.sender_count
        absent_count = sender_count - frame.pieces["piece_count"]
        if absent_count > 1 or any(
            start_s <= record["time_s"] and frame.time_s <= end_s
            for start_s, end_s in self.majority_losses
        ):
            return
        absent_senders = [format_name("sender", frame.pieces["absent_sender"])] * absent_count
        for sender in set(record["senders"]) - set(absent_senders):
            if not self.history.find_faults(sender, frame.time_s - RESTART_S, record["time_s"]):
                yield "P1", f"the drop names {sender}, which had its piece and no fault: {record}"
                return

    def check_drop(self, frame: Frame) -> Violations:
        record = frame.outcomes[0]
        names_senders = frame.outcome in ("missing_piece", "sender_overflow")
        if names_senders and not record["senders"]:
            yield "P1", f"the drop names no sender: {record}"
        elif names_senders:
            yield from self.check_named_senders(frame)
        elif frame.outcome == "outside_run":
            if record["senders"] or not self.is_before_run(frame):
                yield "P1", f"expected a start that a fault delayed, and no sender: {record}"
            return
        if (
            frame.outcome == "no_credit"
            or is_shed(self.history, frame)
            or frame.pieces["piece_count"] < self.history.plan.sender_count
        ):
            return  # Refusals and overloads have checks of their own.
        times = DropTimes(frame.time_s, frame.get_time_s("last_publish_ms"), record["time_s"])
        outages = self.history.outages
        if not outages.is_majority_lost(times) and not outages.find_blocked_senders(times):
            yield "P9" if frame.outcome == "no_bandwidth" else "P3/P8", f"avoidable drop: {record}"
