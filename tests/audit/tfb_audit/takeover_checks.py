"""The part of P2 about two receiver processes with one name."""

from tfb_cluster.checker.limits import MIN_WORKER_TIMEOUT_S

from .frame_checks import Violations
from .history import Delivery, History
from .plan import get_worker_count

EXIT_TIMEOUT_S = 5.0
RELEASE_EXIT_TIMEOUT_S = 1.0  # From the release of the last frame that its workers held.
REFUSAL_EXIT_TIMEOUT_S = 4.0  # From an election: each leader hears the first process for 3 s.
SUPERSEDED_EXIT_STATUS = 4
WORKER_TIMEOUT_FACTOR = 6  # In declared processing times.


def has_takeover(history: History, fault: dict) -> bool:
    return any(
        record["type"] == "receiver_registered"
        and record["receiver"] == fault["node"]
        and fault["start_s"] <= record["time_s"] <= fault["end_s"] + history.skew_s
        for record in history.ledger
    )


def list_held_frames(history: History, fault: dict) -> list[tuple[Delivery, float]]:
    """Returns each delivery that a takeover interrupted, with its release time in the ledger."""
    start_s = fault["start_s"]
    if not has_takeover(history, fault):
        return []
    return [
        (delivery, frame.releases[0]["time_s"])
        for frame in history.frames.values()
        if frame.releases
        for delivery in frame.deliveries
        if delivery.receiver == fault["node"]
        and delivery.release_s is not None
        and delivery.acquire_s <= start_s < delivery.release_s
    ]


def find_last_fetch_time_s(history: History, fault: dict) -> float:
    """Returns when the successor had every frame that it inherited, or else the fault's end."""
    start_s = fault["start_s"] - history.skew_s
    last_s: float = fault["end_s"]
    for frame in history.frames.values():
        if not frame.copy_records or frame.time_s > fault["end_s"]:
            continue
        records = [r for r in frame.copy_records + frame.releases if r["time_s"] >= start_s]
        if any(r["type"] == "frame_assigned" and r["receiver"] == fault["node"] for r in records):
            end_times_s = [r["time_s"] for r in records if r["type"] != "frame_assigned"]
            last_s = max(last_s, min(end_times_s, default=last_s))
    return last_s


def find_exit_interval(history: History, fault: dict) -> tuple[float, float]:
    """A process stays while a frame depends on it, or on one of its workers that is not hung."""
    index = int(fault["node"].partition("-")[2])

    def compute_worker_timeout_s(held_count: int) -> float:
        processing_s = held_count / history.plan.get_capacity_hz(index)
        return max(MIN_WORKER_TIMEOUT_S, WORKER_TIMEOUT_FACTOR * processing_s)

    start_s = fault["start_s"]
    deadline_s = find_last_fetch_time_s(history, fault) + EXIT_TIMEOUT_S
    if not has_takeover(history, fault):
        for election_s in history.list_election_times_s():
            if election_s <= deadline_s:
                deadline_s = max(deadline_s, election_s + REFUSAL_EXIT_TIMEOUT_S)
    held_frames = list_held_frames(history, fault)
    for delivery, ledger_s in held_frames:
        first_hung_s = delivery.acquire_s + compute_worker_timeout_s(len(held_frames))
        # A paused receiver sees an acquisition only at the end of the fault.
        last_hung_s = fault["end_s"] + compute_worker_timeout_s(get_worker_count(index))
        start_s = max(start_s, min(delivery.release_s, ledger_s, first_hung_s))
        end_s = min(ledger_s, last_hung_s) if delivery.release_s > last_hung_s else ledger_s
        deadline_s = max(deadline_s, end_s + RELEASE_EXIT_TIMEOUT_S)
    return start_s - history.skew_s, deadline_s


def check_superseded_exits(history: History) -> Violations:
    """Each second process causes an exit of its own."""
    exits = [entry for entry in history.exits if entry.exit_code == SUPERSEDED_EXIT_STATUS]
    expected_exits = [
        (*find_exit_interval(history, fault), fault)
        for fault in history.faults
        if fault["kind"] == "duplicate"
    ]
    for start_s, deadline_s, fault in sorted(expected_exits, key=lambda entry: entry[1]):
        matches = [
            entry
            for entry in exits
            if entry.process.name == fault["node"] and start_s <= entry.time_s <= deadline_s
        ]
        if matches:
            exits.remove(min(matches, key=lambda entry: entry.time_s))
        else:
            interval = f"after {start_s:.3f} s and by {deadline_s:.3f} s"
            yield "P2", f"expected the exit status 4 {interval}: {fault}"


def check_takeovers(history: History) -> Violations:
    """A second process does not register while the first has no fault."""
    for record in history.ledger:
        if record["type"] != "receiver_registered":
            continue
        time_s = record["time_s"]
        faults = history.find_faults(record["receiver"], time_s - EXIT_TIMEOUT_S, time_s)
        if [fault["kind"] for fault in faults] == ["duplicate"]:
            yield "P2", f"a second process displaced a running receiver: {record}"
