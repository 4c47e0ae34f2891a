"""The promises about the farm: P4, P5 and P6."""

import bisect
from collections import Counter, defaultdict

from .frame_checks import Violations
from .history import History
from .plan import SLOT_COUNT, format_name

BALANCE_WINDOW_S = 60
RECOVERY_S = 5  # A receiver is not healthy for this long after a fault.
CREDIT_DELAY_S = 0.1  # From a slot's release in the ledger to its credit at the leader.


class ReceiverChecker:
    def __init__(self, history: History) -> None:
        self.history, plan = history, history.plan
        self.capacities = {
            format_name("receiver", index): plan.get_capacity_hz(index)
            for index in range(plan.receiver_count)
        }
        self.slots: dict[str, set] = defaultdict(set)
        self.full_intervals: dict[str, list[list[float]]] = defaultdict(list)
        self.balance_deviations: list[float] = []

    def is_healthy(self, name: str, start_s: float, end_s: float, full_slack_s: float) -> bool:
        faults = self.history.find_faults(name, start_s - RECOVERY_S, end_s)
        return all(fault["kind"] == "pause_clients" for fault in faults) and not any(
            first_s <= end_s and last_s + full_slack_s >= start_s
            for first_s, last_s in reversed(self.full_intervals[name])
        )

    def update_slot(self, name: str, record: dict, is_occupied: bool) -> None:
        slots, key = self.slots[name], (record["run_id"], record["frame_id"])
        was_full = len(slots) >= SLOT_COUNT
        (slots.add if is_occupied else slots.discard)(key)
        if len(slots) >= SLOT_COUNT and not was_full:
            self.full_intervals[name].append([record["time_s"], float("inf")])
        elif len(slots) < SLOT_COUNT and was_full:
            self.full_intervals[name][-1][1] = record["time_s"]

    def check_ledger(self) -> Violations:
        """Replays the slots of every receiver."""
        numbers: Counter = Counter()
        draining, owners = {}, {}
        for record in self.history.ledger:
            kind, name = record["type"], record.get("receiver")
            key = (record.get("run_id"), record.get("frame_id"))
            if kind == "frame_assigned":
                self.update_slot(name, record, True)
                if record["number"] == 0 and record["is_saved"]:
                    continue
                numbers[name, record["incarnation"]] += 1
                is_next = record["number"] == numbers[name, record["incarnation"]]
                has_credit = is_next and record["number"] <= record["credit_limit"]
                if not has_credit or len(self.slots[name]) > SLOT_COUNT or draining.get(name):
                    yield "P4", f"assigned with {len(self.slots[name]) - 1} slots in use: {record}"
            elif kind == "frame_saved":
                if owners.get(key, name) != name:  # The frame has moved.
                    self.update_slot(owners[key], record, False)
                owners[key] = name
            elif kind == "frame_released" or (
                kind == "attempt_revoked" and owners.get(key) != name
            ):
                self.update_slot(name, record, False)
            elif kind == "frame_returned" and record["cause"] == "requeued":
                self.update_slot(owners.pop(key), record, False)
            elif kind in ("receiver_changed", "receiver_registered"):
                draining[name] = record.get("is_draining") or record.get("is_retired")
            elif kind == "frames_dropped" and record["reason"] == "no_credit":
                yield from self.check_refusal(record)

    def check_refusal(self, record: dict) -> Violations:
        time_s = record["time_s"]
        free = [n for n in self.capacities if self.is_healthy(n, time_s, time_s, CREDIT_DELAY_S)]
        if free:
            yield (
                "P6",
                f"refused while {len(free)} receivers such as {free[0]} had a slot: {record}",
            )

    def check_worker_slots(self) -> Violations:
        """Checks the assignments against the workers' own releases, not the ledger's."""
        assigned_s, changes = {}, defaultdict(list)
        for record in self.history.ledger:
            if record["type"] == "frame_assigned" and record["number"]:
                assigned_s[record["run_id"], record["frame_id"], record["receiver"]] = record[
                    "time_s"
                ]
        for key, frame in self.history.frames.items():
            delivery = next((item for item in frame.deliveries if item.release_s), None)
            if delivery and (start_s := assigned_s.get((*key, delivery.receiver))) is not None:
                release_s = min(item.release_s for item in frame.deliveries if item.release_s)
                changes[delivery.receiver] += [(start_s + self.history.skew_s, 1), (release_s, -1)]
        for name, receiver_changes in changes.items():
            frame_count = 0
            for time_s, change in sorted(receiver_changes):
                frame_count += change
                if frame_count > SLOT_COUNT:
                    yield "P4", f"{name} had {frame_count} unreleased frames at {time_s:.3f} s"

    def check_balance(self) -> Violations:
        """Needs the full intervals of check_ledger. The window slides in steps of 0.25 s."""
        saved_times = defaultdict(list)
        for record in self.history.ledger:
            if record["type"] == "frame_saved" and not record["is_copy"]:
                saved_times[record["receiver"]].append(record["time_s"])
        load_s = self.history.plan.get_time_s(self.history.plan.tick_count)
        for start_s in (step / 4 for step in range(int((load_s - BALANCE_WINDOW_S) * 4))):
            end_s = start_s + BALANCE_WINDOW_S
            counts = {
                name: bisect.bisect(saved_times[name], end_s)
                - bisect.bisect(saved_times[name], start_s)
                for name in self.capacities
                if self.is_healthy(name, start_s, end_s, RECOVERY_S)
            }
            total_count, total_hz = sum(counts.values()), sum(map(self.capacities.get, counts))
            for name, count in counts.items():
                share = total_count * self.capacities[name] / total_hz
                self.balance_deviations.append(abs(count - share) / max(share, 11))
                if self.balance_deviations[-1] > 0.1:
                    yield "P5", f"{name} saved {count} from {start_s} s; its share is {share:.2f}"
