"""The three plots of a report."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from tfb_cluster.report.chart import Axis, Chart
from tfb_cluster.report.content import BIN_S, Content, LatencyBin, get_bin

POINT_COUNT = 440
MIN_GAP_S = 1.5  # A line is interrupted where it has no sample for this long.
DEADLINE_MS = 2000
BALANCE_BOUND_PERCENT = 10


def _count_bins_per_point(content: Content) -> int:
    """A plot has at most about POINT_COUNT points."""
    return get_bin(content.duration_s) // POINT_COUNT + 1


def _get_point_time_s(content: Content, bin_index: int) -> float:
    return (bin_index - bin_index % _count_bins_per_point(content)) * BIN_S


def _create_time_chart(content: Content, description: str, y_axis: Axis) -> Chart:
    chart = Chart(description, Axis("time (s)", 0, max(content.duration_s, 1)), y_axis)
    for number, marker in enumerate(content.markers, 1):
        chart.add_band(marker.start_s, marker.end_s, "event", marker.label, str(number))
    return chart


def _split_at_gaps(times_s: Iterable[float], gap_s: float) -> list[list[float]]:
    segments: list[list[float]] = []
    for time_s in times_s:
        if not segments or time_s - segments[-1][-1] > gap_s:
            segments.append([])
        segments[-1].append(time_s)
    return segments


def plot_latency(content: Content) -> str:
    points: dict[float, LatencyBin] = defaultdict(LatencyBin)
    for bin_index, entry in sorted(content.latency_by_bin.items()):
        points[_get_point_time_s(content, bin_index)].add_latencies(
            entry.count, entry.sum_ms, entry.max_ms
        )
    highest_ms = max([DEADLINE_MS, *(entry.max_ms for entry in points.values())])
    y_axis = Axis("ms", 1, highest_ms * 1.5, is_logarithmic=True)
    chart = _create_time_chart(content, "Frame latency over time", y_axis)
    chart.add_limit(DEADLINE_MS)
    for times_s in _split_at_gaps(points, MIN_GAP_S + 2 * content.duration_s / POINT_COUNT):
        chart.add_line(((time_s, points[time_s].max_ms) for time_s in times_s), "primary")
        means = ((time_s, points[time_s].sum_ms / points[time_s].count) for time_s in times_s)
        chart.add_line(means, "secondary")
    drop_counts: Counter[float] = Counter()
    for bin_index, count in content.drop_count_by_bin.items():
        drop_counts[_get_point_time_s(content, bin_index)] += count
    for time_s, count in drop_counts.items():
        chart.add_point(time_s, y_axis.high, "failure", f"{count} dropped at {time_s:.2f} s")
    return chart.render_svg()


def plot_occupancy(content: Content) -> str:
    """Every point has a value, so that the line stays level while nothing changes."""
    percent_by_time_s: dict[float, float] = {}
    used_count, slot_count = 0, content.slot_count
    end_bin = get_bin(content.duration_s) + 1
    point_bins = range(0, end_bin, _count_bins_per_point(content))
    all_bins = {*content.slot_change_by_bin, *content.slot_count_by_bin}
    change_bins = (bin_index for bin_index in all_bins if bin_index < end_bin)
    for bin_index in sorted({*point_bins, *change_bins}):
        used_count += content.slot_change_by_bin[bin_index]
        time_s = _get_point_time_s(content, bin_index)
        slot_count = content.slot_count_by_bin.get(bin_index, slot_count)
        # A receiver that has left the run still holds its frames.
        percent = min(100, 100 * used_count / max(1, slot_count))
        percent_by_time_s[time_s] = max(percent, percent_by_time_s.get(time_s, 0))
    chart = _create_time_chart(content, "Slot occupancy over time", Axis("%", 0, 100))
    chart.add_line(percent_by_time_s.items(), "primary")
    return chart.render_svg()


def plot_balance(content: Content) -> str:
    deviations = content.deviation_by_receiver
    largest_percent = max((abs(value or 0) * 100 for value in deviations.values()), default=0)
    limit = max(1.5 * BALANCE_BOUND_PERCENT, 1.1 * largest_percent)
    x_axis = Axis("receiver", -0.5, max(len(deviations), 8) - 0.5)
    chart = Chart("Deviation from the share by receiver", x_axis, Axis("%", -limit, limit))
    chart.add_limit(BALANCE_BOUND_PERCENT)
    chart.add_limit(-BALANCE_BOUND_PERCENT)
    for position, (name, deviation) in enumerate(deviations.items()):
        if deviation is None:
            chart.add_band(position - 0.5, position + 0.5, "excluded", f"{name}: not evaluated")
        else:
            chart.add_point(position, deviation * 100, "receiver", f"{name}: {deviation:+.1%}")
    return chart.render_svg()
