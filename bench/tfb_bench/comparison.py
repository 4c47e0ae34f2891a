"""Alternates the systems, and tabulates their results."""

from collections.abc import Mapping
from functools import partial
from statistics import median
from sys import stderr

from tfb_bench.benchmarks import Figures, Trial
from tfb_bench.systems import SystemRunner
from tfb_bench.workload import Measurement, Workload

Results = dict[str, list[Figures]]  # By system, one entry per repetition.


def run_trial(
    trial: Trial, systems: Mapping[str, SystemRunner], repeat_count: int, duration_s: int
) -> Results:
    """Prints each run to standard error. Every repetition has a new seed."""

    def measure(name: str, seed: int, workload: Workload) -> Measurement:
        measurement = systems[name](workload, duration_s, seed)
        figures = " ".join(f"{key}={value:g}" for key, value in measurement.figures.items())
        verdict = "loss-free" if measurement.is_loss_free else "LOSS"
        print(f"  {name}, {workload}: {verdict} {figures}", file=stderr, flush=True)
        return measurement

    results: Results = {name: [] for name in systems}
    for seed in range(1, repeat_count + 1):
        for name, runs in results.items():
            runs.append(trial.run(partial(measure, name, seed), runs[-1] if runs else None))
    return results


def _format_number(value: float) -> str:
    return f"{value:.0f}" if value >= 1000 else f"{value:.3g}"


def _format_cell(key: str, values: list[float], reference_values: list[float] | None) -> str:
    if not values:
        return "-"
    if key == "loss_free":
        return f"{sum(values):.0f} of {len(values)}"
    low, middle, high = map(_format_number, (min(values), median(values), max(values)))
    text = f"{middle} ({low} to {high})"
    if reference_values and median(values) > 0:
        text += f", ratio {median(reference_values) / median(values):.2f}"
    return text


def format_results(results: Results) -> str:
    """Returns a Markdown table. A ratio is the first system's median over that column's."""
    keys = dict.fromkeys(key for runs in results.values() for run in runs for key in run)
    rows = [["median (range)", *results], ["---"] * (len(results) + 1)]
    for key in keys:
        first, *others = ([run[key] for run in runs if key in run] for runs in results.values())
        cells = [_format_cell(key, values, first) for values in others]
        rows.append([key, _format_cell(key, first, None), *cells])
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return "\n".join(f"| {' | '.join(map(str.ljust, row, widths))} |" for row in rows)
