"""Runs every check, and summarises the evidence."""

from collections import Counter, defaultdict

from .frame_checks import FrameChecker
from .history import History
from .overload_checks import check_overload, count_verdicts, measure_goodput
from .receiver_checks import ReceiverChecker
from .takeover_checks import check_superseded_exits, check_takeovers

EXAMPLE_COUNT = 6


def check_history(history: History) -> dict:
    receivers = ReceiverChecker(history)
    violations = [("launcher", error) for error in history.errors]
    if len(set(history.ledger_digests.values())) != 1:
        violations.append(("P8", f"the replicas' ledgers differ: {history.ledger_digests}"))
    violations += FrameChecker(history).check_frames()
    violations += check_superseded_exits(history)
    violations += check_takeovers(history)
    violations += receivers.check_ledger()
    violations += receivers.check_worker_slots()
    violations += receivers.check_balance()
    violations += check_overload(history)
    examples = defaultdict(list)
    for promise, text in violations:
        examples[promise].append(text)
    frames = history.frames.values()
    deliveries = [delivery for frame in frames for delivery in frame.deliveries]
    return {
        "outcomes": Counter(frame.outcome for frame in frames),
        "releases": Counter(record["result"] for frame in frames for record in frame.releases),
        "piece_count": sum(frame.pieces["piece_count"] for frame in frames),
        "delivery_count": len(deliveries),
        "marked_delivery_count": sum(delivery.is_redelivery for delivery in deliveries),
        "ledger_records": Counter(record["type"] for record in history.ledger),
        "faults": Counter(f"{f['node'].split('-')[0]} {f['kind']}" for f in history.faults),
        "max_outcome_ms": max(frame.pieces["outcome_ms"] for frame in frames),
        "max_stall_ms": max(frame.pieces["stall_ms"] for frame in frames),
        "goodput": measure_goodput(history),
        "drop_attribution": count_verdicts(history),
        "balance_check_count": len(receivers.balance_deviations),
        "max_balance_deviation": max(receivers.balance_deviations, default=None),
        "violation_counts": {promise: len(texts) for promise, texts in examples.items()},
        "violations": {
            promise: texts[:: -(-len(texts) // EXAMPLE_COUNT)]
            for promise, texts in examples.items()
        },
    }
