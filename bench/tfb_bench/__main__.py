"""Alternates tfb and its baselines on this machine; prints medians, ranges and ratios."""

import argparse
import json
import os
import sys
from pathlib import Path

from tfb_bench.benchmarks import define_benchmarks
from tfb_bench.comparison import format_results, run_trial
from tfb_bench.systems import (
    SYSTEM_NAMES,
    BenchmarkError,
    describe_commit,
    list_default_systems,
    prepare_system,
)

# The commit with the tag `baseline`. A clone may lack the tag.
BASELINE_REVISION = "5af61094a45877b34710fd38806a9514b97969d1"


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} is invalid: expected an integer of at least 1")
    return int(text)


def parse_arguments() -> argparse.Namespace:
    names = list(define_benchmarks(1, 1, 1, 1))
    parser = argparse.ArgumentParser(
        "./dev bench",
        description=__doc__,
        epilog="example: ./dev bench nominal rate --duration-s 10 --systems current zmq",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.add_argument(
        "benchmarks",
        nargs="*",
        default=[name for name in names if name != "paced"],
        help="the benchmarks to run; also paced, which needs link emulation",
    )
    parser.add_argument(
        "--systems",
        nargs="+",
        choices=SYSTEM_NAMES,
        default=list_default_systems(),
        help="ratios refer to the first",
    )
    parser.add_argument("--baseline", default=BASELINE_REVISION, help="commit of `baseline`")
    for option, default, description in (
        ("--repeat-count", 3, "runs of each system"),
        ("--duration-s", 20, "length of each run"),
        ("--sender-count", 240, "for nominal and rate"),
        ("--receiver-count", 1400, "for nominal and rate"),
        ("--min-rate-hz", 357, "lowest rate that rate tries"),
        ("--max-rate-hz", 11424, "highest rate that rate tries"),
    ):
        parser.add_argument(option, type=parse_positive_integer, default=default, help=description)
    parser.add_argument("--json-lines", type=Path, help="append every run's figures to this file")
    arguments = parser.parse_args()
    for name in set(arguments.benchmarks) - set(names):
        parser.error(f"unknown benchmark {name!r}: expected one of {', '.join(names)}")
    if arguments.min_rate_hz > arguments.max_rate_hz:
        parser.error(f"--min-rate-hz {arguments.min_rate_hz} exceeds --max-rate-hz")
    return arguments


def run_benchmarks(arguments: argparse.Namespace) -> None:
    systems = {name: prepare_system(name, arguments.baseline) for name in arguments.systems}
    benchmarks = define_benchmarks(
        arguments.sender_count,
        arguments.receiver_count,
        arguments.min_rate_hz,
        arguments.max_rate_hz,
    )
    commit = describe_commit()
    print(
        f"Commit {commit}, {os.cpu_count()} cores, Linux {os.uname().release}; "
        f"{arguments.repeat_count} repetitions of {arguments.duration_s} s."
    )
    with open(arguments.json_lines or os.devnull, "a", buffering=1) as json_lines:
        for name in arguments.benchmarks:
            for trial in benchmarks[name]:
                title = f"{name}: {trial.get_title()}"
                results = run_trial(trial, systems, arguments.repeat_count, arguments.duration_s)
                print(f"\n{title}\n\n{format_results(results)}\n", flush=True)
                print(json.dumps({"commit": commit, "trial": title, **results}), file=json_lines)


if __name__ == "__main__":
    try:
        run_benchmarks(parse_arguments())
    except (BenchmarkError, OSError) as error:
        print(f"bench: {error}", file=sys.stderr)
        sys.exit(2)
