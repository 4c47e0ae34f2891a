"""Checks whom each drop names: P1 and P9."""

from collections import Counter
from enum import StrEnum

from tfb_cluster.checker.findings import Findings, Promise
from tfb_cluster.checker.history import History
from tfb_cluster.checker.ledger import LedgerFrame
from tfb_cluster.checker.limits import DEADLINE_S
from tfb_cluster.checker.overloads import Overload
from tfb_cluster.checker.records import Outcome

TRANSFER_REASONS = (Outcome.NO_BANDWIDTH, Outcome.TRANSFER_TIMEOUT)
_REASONS_THAT_NAME_NODES = (*TRANSFER_REASONS, Outcome.MISSING_PIECE, Outcome.SENDER_OVERFLOW)


class Verdict(StrEnum):
    CORRECT = "correct"
    UNDETERMINED = "undetermined"
    WRONG = "wrong"


def judge_names(names: list[str], attribution: str | None, faulty_names: set[str]) -> Verdict:
    """For one of TRANSFER_REASONS: each named node must be faulty, or for a path, one of its ends.

    The checker and the audit both use this rule.
    """
    if attribution == "undetermined":
        return Verdict.WRONG if names else Verdict.UNDETERMINED
    senders = {name for name in names if name.startswith("sender")}
    ends = (senders, set(names) - senders) if attribution == "path" else (set(names),)
    return Verdict.CORRECT if any(end and end <= faulty_names for end in ends) else Verdict.WRONG


def _get_attribution(frame: LedgerFrame) -> str | None:
    """Before release 0.4.0, a transfer_timeout named both ends of its paths."""
    is_timeout = frame.outcome == Outcome.TRANSFER_TIMEOUT
    return frame.attribution or ("path" if is_timeout else None)


def _list_faulty_names(history: History, row: int, overloads: list[Overload]) -> set[str]:
    """The peers of a fault can be unreachable or late, but it overloads only its targets.

    A node that has measured a wait for a CPU may be named for that cause, and for no other.
    """
    frame = history.ledger.frames[row]
    has_queue = frame.attribution in ("link", "cpu") or (
        frame.attribution is None and frame.outcome == Outcome.NO_BANDWIDTH
    )
    drop_s = history.get_decision_time_s(row)
    start_s = min(history.due_times_s[row], drop_s - DEADLINE_S)
    names = {name for overload in overloads for name in overload.bottleneck_names}
    for fault in history.timeline.faults:
        if fault.start_s <= drop_s and start_s <= fault.end_s:
            names |= fault.target_names if has_queue else fault.target_names | fault.peer_names
    return names | {
        name
        for name in (frame.responsible_nodes if frame.attribution == "cpu" else [])
        if name in history.cpu_waits and history.cpu_waits[name].overlaps(start_s, drop_s)
    }


def check_attribution(
    history: History,
    causes: dict[int, str | None],
    blocked_senders: dict[int, set[str]],
    overloads: list[Overload],
    findings: Findings,
) -> Counter[Verdict]:
    """`causes` has what forces each drop, and `blocked_senders` whose outage does, both by row."""
    counts: Counter[Verdict] = Counter()
    for row, cause in causes.items():
        frame = history.ledger.frames[row]
        names = frame.responsible_nodes
        if frame.outcome not in _REASONS_THAT_NAME_NODES:
            counts[Verdict.CORRECT] += 1
            continue
        active = [
            entry for entry in overloads if entry.covers_drop(history.get_decision_time_s(row))
        ]
        expected = _list_faulty_names(history, row, active) | blocked_senders.get(row, set())
        if frame.outcome in TRANSFER_REASONS or frame.attribution == "cpu":
            verdict = judge_names(names, _get_attribution(frame), expected)
        else:
            is_wrong = not names or (active and cause is None and expected.isdisjoint(names))
            verdict = Verdict.WRONG if is_wrong else Verdict.CORRECT
        must_name_outage = row in blocked_senders and frame.outcome != Outcome.NO_BANDWIDTH
        if (
            verdict == Verdict.CORRECT
            and must_name_outage
            and blocked_senders[row].isdisjoint(names)
        ):
            verdict, expected = Verdict.WRONG, blocked_senders[row]
        counts[verdict] += 1
        if verdict == Verdict.WRONG:
            is_overload = cause is None and (active or frame.outcome == Outcome.NO_BANDWIDTH)
            promise = Promise.GOODPUT if is_overload else Promise.OUTCOME
            message = f"the drop names {names[:5]}: the faulty nodes are {sorted(expected)[:5]}"
            findings.add_violation(promise, message, row=row)
    return counts
