"""P9, from the sizes of the pieces that had to pass the limited link."""

from collections import Counter
from collections.abc import Iterator

from tfb_cluster.checker.attribution import Verdict, judge_names

from .history import Frame, History
from .host_record import OUTCOME_DEADLINE_S
from .plan import format_name

MIN_GOODPUT = 0.95


def is_shed(history: History, frame: Frame) -> bool:
    """True for a drop that the overload explains."""
    plan = history.plan
    if not plan.overload_mbit_s or frame.outcome not in ("no_bandwidth", "transfer_timeout"):
        return False
    end_s = plan.overload_end_s + OUTCOME_DEADLINE_S + history.skew_s
    return plan.overload_start_s - history.skew_s <= frame.outcomes[0]["time_s"] <= end_s


def measure_goodput(history: History) -> float | None:
    """Returns the saved share of the link's capacity, or of its load if that is less."""
    plan = history.plan
    if not plan.overload_mbit_s:
        return None
    frames = history.frames.values()
    offered_bytes = sum(
        frame.pieces["limited_bytes"]
        for frame in frames
        if plan.overload_start_s <= frame.time_s < plan.overload_end_s
    )
    shed_bytes = sum(frame.pieces["limited_bytes"] for frame in frames if is_shed(history, frame))
    capacity_bytes = plan.overload_mbit_s * 1e6 / 8 * plan.overload_duration_s
    return (offered_bytes - shed_bytes) / min(offered_bytes, capacity_bytes)


def judge_drop(history: History, frame: Frame) -> Verdict:
    """For a frame that is_shed."""
    record = frame.outcomes[0]
    names = [*record["senders"], *filter(None, [record.get("receiver")])]
    faulty = {format_name("sender", index) for index in range(history.plan.overload_sender_count)}
    interval = (record["time_s"] - OUTCOME_DEADLINE_S, record["time_s"])
    faulty |= {name for name in names if history.find_faults(name, *interval)}
    return judge_names(names, record.get("attribution"), faulty)


def count_verdicts(history: History) -> dict[str, int]:
    frames = history.frames.values()
    counts = Counter(judge_drop(history, frame) for frame in frames if is_shed(history, frame))
    return {verdict.value: counts[verdict] for verdict in Verdict}


def check_overload(history: History) -> Iterator[tuple[str, str]]:
    if (goodput := measure_goodput(history)) is not None and goodput < MIN_GOODPUT:
        yield "P9", f"{goodput:.1%} of the link's capacity became saved frames"
    for frame in history.frames.values():
        if is_shed(history, frame) and judge_drop(history, frame) == Verdict.WRONG:
            yield "P9", f"expected only the bottleneck or a faulty node in {frame.outcomes[0]}"
