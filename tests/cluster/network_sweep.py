"""Runs small clusters on random networks that can carry their load. Exits with 1 if any run fails.

A seed draws the farm, path delays of up to 30 ms each way, reordering of up to 2%, loss of up to
0.2%, and rack uplinks that are slower than the sum of their receivers' links. The output directory
of a failed seed is kept; `tfb-cluster run` repeats its scenario.toml.
"""

import argparse
import json
import math
import random
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
MAX_DELAY_MS = 30
MAX_REORDER_PERCENT = 2
MAX_LOSS_PERCENT = 0.2
# Below the first rate, control traffic would be a large part of an uplink's load, which it is not
# at real sizes. The second takes about one core in the path emulator.
BYTES_PER_S_RANGE = (1.5e6, 4e6)
WIRE_BYTES_PER_PAYLOAD_BYTE = 1538 / 1448

Table = dict[str, object]


def draw_log_uniform(generator: random.Random, minimum: float, maximum: float) -> float:
    return math.exp(generator.uniform(math.log(minimum), math.log(maximum)))


def create_event(action: str, target: str, **keys: object) -> Table:
    return {"at_s": 0, "action": action, "target": target, **keys}


def draw_path_events(generator: random.Random, racks: list[str], sender_count: int) -> list[Table]:
    sender_delay_ms = generator.choice([0, generator.uniform(0, MAX_DELAY_MS)])
    delays_ms = {f"senders:0-{generator.randrange(sender_count)}": sender_delay_ms}
    for rack in racks:
        delay_ms = generator.uniform(0, MAX_DELAY_MS - sender_delay_ms)
        delays_ms[rack] = generator.choice([0, delay_ms, delay_ms])
    reorder_percent = generator.uniform(0, MAX_REORDER_PERCENT)
    reorder_delay_ms = draw_log_uniform(generator, 0.1, 3)
    return [
        *(create_event("delay", key, delay_ms=value) for key, value in delays_ms.items() if value),
        create_event(
            "reorder", "receivers", reorder_percent=reorder_percent, delay_ms=reorder_delay_ms
        ),
        create_event("loss", "receivers", loss_percent=generator.uniform(0, MAX_LOSS_PERCENT)),
    ]


def draw_scenario(seed: int, duration_s: float) -> str:
    generator = random.Random(seed)
    sender_count = generator.randint(3, 12)
    rack_count, rack_size = generator.randint(2, 4), generator.randint(4, 10)
    receiver_count = rack_count * rack_size
    period_s = draw_log_uniform(generator, 0.01, 0.1)
    piece_bytes = round(generator.uniform(*BYTES_PER_S_RANGE) * period_s / sender_count)
    frame_bytes = sender_count * piece_bytes
    load_mbit_s = frame_bytes * WIRE_BYTES_PER_PAYLOAD_BYTE * 8e-6 / period_s
    # A receiver's link is at most half loaded.
    wire_time_s = min(generator.uniform(0.04, 0.2), period_s * receiver_count / 2)
    link_mbit_s = load_mbit_s * period_s / wire_time_s
    senders: Table = {
        "count": sender_count,
        "piece_bytes": piece_bytes,
        "piece_size_sigma": generator.uniform(0, 0.2),
        "link_mbit_s": load_mbit_s / sender_count / generator.uniform(0.2, 0.7),
    }
    receivers: Table = {
        "count": receiver_count,
        "processing_time_s": period_s * receiver_count * generator.uniform(0.3, 0.6),
        "slot_count": 16,
        "link_mbit_s": link_mbit_s,
        "link_queue_kib": max(32, round(frame_bytes / 1024 * generator.uniform(0.2, 0.5))),
    }
    racks = [
        f"receivers:{first}-{first + rack_size - 1}"
        for first in range(0, receiver_count, rack_size)
    ]
    # An uplink carries its rack's mean load with a margin, and one receiver's whole link.
    uplink_mbit_s = max(load_mbit_s / rack_count * generator.uniform(1.25, 2), link_mbit_s)
    events = draw_path_events(generator, racks, sender_count) + [
        create_event("limit_link", rack, link_mbit_s=uplink_mbit_s, shared=True)
        for rack in racks
        if generator.random() < 0.5
    ]
    tables = [
        ("", {"seed": seed, "duration_s": duration_s, "frame_period_ms": period_s * 1e3}),
        ("[[sender_group]]", senders),
        ("[[receiver_group]]", receivers),
        *(("[[event]]", event) for event in events),
    ]
    return "\n".join(format_table(header, table) for header, table in tables)


def format_table(header: str, table: Table) -> str:
    lines = [
        f"{key} = {json.dumps(round(value, 3) if isinstance(value, float) else value)}"
        for key, value in table.items()
    ]
    return "\n".join([header, *lines, ""])


def run_seed(arguments: argparse.Namespace, seed: int) -> tuple[bool, bool]:
    """Returns whether every frame was saved, and whether every promise held."""
    directory = arguments.output_directory / str(seed)
    directory.mkdir(parents=True, exist_ok=True)
    scenario_file = directory / "scenario.toml"
    scenario_file.write_text(draw_scenario(seed, arguments.duration_s))
    command = [arguments.launcher, "run", scenario_file, "--output-directory", directory / "run"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    report_file = directory / "run" / "report.json"
    if result.returncode not in (0, 1) or not report_file.exists():
        print(f"seed {seed}: exit status {result.returncode}: {result.stderr}", flush=True)
        return False, False
    report = json.loads(report_file.read_text())
    drop_count = report["frames_offered"] - report["frames_saved"]
    violations = [name for name, count in report["violations"].items() if count]
    print(
        f"seed {seed}: {drop_count} of {report['frames_offered']} dropped, "
        f"maximum latency {report['latency_ms']['max']:.0f} ms",
        *violations,
        flush=True,
    )
    if result.returncode == 0 and drop_count == 0:
        shutil.rmtree(directory)
    return drop_count == 0, result.returncode == 0


def run_sweep() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--seed-count", type=int, default=100)
    parser.add_argument("--duration-s", type=float, default=6)
    parser.add_argument(
        "--jobs", type=int, default=1, help="clusters at once; each needs 1.5 cores"
    )
    parser.add_argument("--launcher", default=PROJECT_DIRECTORY / "build/bin/tfb-cluster")
    parser.add_argument("--output-directory", type=Path, default=Path("output/network-sweep"))
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed + arguments.seed_count)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(partial(run_seed, arguments), seeds))
    print(
        f"{sum(is_complete for is_complete, _ in results)} of {len(seeds)} seeds dropped nothing, "
        f"and {sum(is_passed for _, is_passed in results)} kept every promise"
    )
    return 0 if all(map(all, results)) else 1


if __name__ == "__main__":
    sys.exit(run_sweep())
