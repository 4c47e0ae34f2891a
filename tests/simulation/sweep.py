#!/usr/bin/python3
"""Sweeps a bottleneck's capacity against its load in the simulator. Exits with 1 on a violation."""

import argparse
import itertools
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from matplotlib.figure import Figure

# Each sender stands for 30 real ones, so a frame has the real size and wire time.
SHAPE = ["--senders=8", "--receivers=200", "--rate-hz=100", "--sender-load=0.273"]
REAL_SIZES = ["--piece-bytes=270e6"]
# The same wire time with 3,600 packets per second, so that control messages matter.
SMALL_SIZES = ["--piece-bytes=51300", "--receiver-gbit-s=0.019", "--queue-kib=256"]
SIZES_BY_BOTTLENECK = {
    "sender-link": REAL_SIZES,
    "sender-uplink": REAL_SIZES,
    "receiver-uplink": REAL_SIZES,
    "packet-rate": SMALL_SIZES,
}
FAULTS = ["none", "sender-pause", "sender-restart", "leader-kill"]
CAPACITY_RATIOS = [0.5, 0.7, 0.85, 0.95, 1.25, 1.5, 2.0]


@dataclass(frozen=True)
class Case:
    bottleneck: str
    fault: str
    capacity_ratio: float


@dataclass(frozen=True)
class Result:
    """Each figure is that of the seed in which it is worst."""

    case: Case
    goodput_percent: float
    recovery_s: float
    dropped_count: float
    max_latency_ms: float
    violations: list[str]


def run_case(simulator: Path, case: Case, seed_count: int) -> Result:
    command = [
        str(simulator),
        f"--seed-count={seed_count}",
        f"--max-failures={seed_count}",
        "farm",
        *SHAPE,
        *SIZES_BY_BOTTLENECK[case.bottleneck],
        f"--bottleneck={case.bottleneck}",
        f"--capacity-ratio={case.capacity_ratio}",
        *([] if case.fault == "none" else [f"--faults={case.fault}"]),
    ]
    process = subprocess.run(command, capture_output=True, text=True, check=False)

    def list_values(name: str) -> list[float]:
        values = [float(value) for value in re.findall(rf" {name}=(\S+)", process.stdout)]
        if len(values) != seed_count:
            raise SystemExit(
                f"{' '.join(command)} printed {name} for {len(values)} seeds: "
                f"expected {seed_count}\n{process.stdout}{process.stderr}"
            )
        return values

    return Result(
        case,
        goodput_percent=100 * min(list_values("goodput")),
        recovery_s=max(list_values("recovery_s")),
        dropped_count=max(list_values("dropped")),
        max_latency_ms=max(list_values("max_ms")),
        violations=re.findall(r"^seed \d+ failed: .*$", process.stdout, re.MULTILINE),
    )


def print_row(*cells: str) -> None:
    print("{:16}{:15}{:>8}{:>10}{:>11}{:>8}{:>7}{:>7}  {}".format(*cells).rstrip(), flush=True)


def print_result(result: Result) -> None:
    print_row(
        result.case.bottleneck,
        result.case.fault,
        f"{result.case.capacity_ratio:.2f}",
        f"{result.goodput_percent:.1f}",
        f"{result.recovery_s:.2f}",
        f"{result.dropped_count:.0f}",
        f"{result.max_latency_ms:.0f}",
        str(len(result.violations)),
        next(iter(result.violations), ""),
    )


def plot_results(results: list[Result], path: Path) -> None:
    bottlenecks = list(dict.fromkeys(result.case.bottleneck for result in results))
    figure = Figure(figsize=(1 + 4 * len(bottlenecks), 7), layout="constrained")
    goodput_axes, recovery_axes = figure.subplots(
        2, len(bottlenecks), sharex=True, sharey="row", squeeze=False
    )
    for (bottleneck, fault), group in itertools.groupby(
        results, lambda result: (result.case.bottleneck, result.case.fault)
    ):
        series = list(group)
        column = bottlenecks.index(bottleneck)
        ratios = [result.case.capacity_ratio for result in series]
        goodputs = [result.goodput_percent for result in series]
        goodput_axes[column].plot(ratios, goodputs, marker="o", label=fault)
        goodput_axes[column].set(title=bottleneck, ylim=(0, 120))
        recovery_axes[column].plot(ratios, [result.recovery_s for result in series], marker="o")
        recovery_axes[column].set_xlabel("capacity / load")
    goodput_axes[0].set_ylabel("saved frames (% of what can be carried)")
    goodput_axes[0].legend(title="fault")
    recovery_axes[0].set_ylabel("recovery time (s)")
    path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(path)


def main() -> int:
    bottlenecks = list(SIZES_BY_BOTTLENECK)
    parser = argparse.ArgumentParser(prog="./dev sweep", description=__doc__)
    parser.add_argument("--bottlenecks", nargs="+", choices=bottlenecks, default=bottlenecks)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--capacity-ratios", nargs="+", type=float, default=CAPACITY_RATIOS)
    parser.add_argument("--seed-count", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--simulator", type=Path, default=Path("build/bin/tfb-simulate"))
    parser.add_argument("--plot-file", type=Path, default=Path("output/sweep.png"))
    arguments = parser.parse_args()
    if min(arguments.seed_count, arguments.jobs) < 1:
        parser.error("--seed-count and --jobs must be at least 1")

    cases = itertools.product(
        arguments.bottlenecks, arguments.faults, sorted(arguments.capacity_ratios)
    )
    header = "bottleneck fault capacity goodput_% recovery_s dropped max_ms failed first_violation"
    print_row(*header.split())
    results = []
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for result in pool.map(
            lambda case: run_case(arguments.simulator, Case(*case), arguments.seed_count), cases
        ):
            print_result(result)
            results.append(result)
    plot_results(results, arguments.plot_file)
    print(f"Each figure is the worst of {arguments.seed_count} seeds. Plot: {arguments.plot_file}")
    return 1 if any(result.violations for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
