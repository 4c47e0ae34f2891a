"""All data connections of one sender fail silently, while it still reaches the schedulers."""

import subprocess
import time
from collections import Counter

import pytest
from cluster_harness import get_loopback_prefix, make_event, run_to_completion
from frame_clients import publish_frames, publish_pieces, wait_for_outcomes
from isolated_host import run_on_isolated_host
from local_cluster import LocalCluster

import tfb

RECEIVER_COUNT = 200
CLUSTER_FILE = f"""
cluster_id = "data-connection-test"

[[scheduler_group]]
names = "scheduler-0"
addresses = "{{prefix}}.1"
data_directory = "data/{{{{name}}}}"

[[sender_group]]
names = "sender-[0-1]"
addresses = "{{prefix}}.[2-3]"
data_directory = "data/{{{{name}}}}"
buffer_bytes = 2_000_000

[[receiver_group]]
names = "receiver-[1-{RECEIVER_COUNT}]"
addresses = "{{prefix}}.[11-{10 + RECEIVER_COUNT}]"
data_directory = "data/{{{{name}}}}"
slot_bytes = 4096
capacity_hz = 0.1
"""


def test_run_after_the_exclusion_of_a_cut_sender_drops_no_frame(tmp_path):
    output = run_to_completion(
        tmp_path,
        make_event(1, "partition", "senders:0", peer="receivers"),
        senders=[{"count": 4, "piece_bytes": 1000, "auto_exclude_after_s": 2}],
        receivers=[{"count": 6, "processing_time_s": 0.02}],
        duration_s=6,
    )
    (exclusion,) = output.select_records("senders_changed", excluded_senders=["sender-0"])
    assert max(output.list_dropped_frame_ids()) < exclusion["first_frame_id"]


def block_established_connections(address):
    """Has the effect of a stateful firewall that loses its table: new connections work."""
    command = ["ss", "-Htn", "state", "established", "src", f"{address}:7500"]
    rows = subprocess.check_output(command, text=True).splitlines()
    assert len(rows) == RECEIVER_COUNT
    peers = ", ".join(row.split()[3].replace(":", " . ") for row in rows)
    rules = f"""table ip firewall {{
        chain input {{
            type filter hook input priority 0;
            ip daddr {address} ip saddr . tcp sport {{ {peers} }} drop
            ip saddr {address} ip daddr . tcp dport {{ {peers} }} drop
        }}
    }}"""
    subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)


@run_on_isolated_host
def record_outcomes(directory, frame_period_s):
    cluster = LocalCluster(directory, CLUSTER_FILE)
    senders = ["sender-0", "sender-1"]
    receivers = [f"receiver-{index + 1}" for index in range(RECEIVER_COUNT)]
    cluster.run_operator("bootstrap", "--name", "scheduler-0")
    for name in ["scheduler-0", *senders, *receivers]:
        cluster.start_node(name, stderr=subprocess.DEVNULL)
    cluster.run_operator("run", "start", "--first-frame-id", "0", "--wait")
    producers = [tfb.PieceProducer(directory / "data" / name) for name in senders]
    publish_frames(producers, range(10))
    block_established_connections(f"{get_loopback_prefix()}.2")
    frame_ids = range(10, 210)
    for frame_id in frame_ids:
        publish_pieces(producers, [frame_id])
        time.sleep(frame_period_s)
    outcomes = wait_for_outcomes(producers[0], len(frame_ids))
    (directory / "outcomes").write_text("\n".join(outcomes.values()))


@pytest.mark.parametrize("frame_period_s", [0.025, 0.005])
def test_frames_are_saved_if_only_the_established_connections_fail(tmp_path, frame_period_s):
    record_outcomes(directory=tmp_path, frame_period_s=frame_period_s)
    counts = Counter((tmp_path / "outcomes").read_text().split())
    assert counts == {"saved": 200}


# See journal/bugs/data-partition-unbalances-receivers.md.
def test_backlog_of_a_data_partition_is_spread_over_the_farm(tmp_path):
    receiver_count, frame_period_ms = 100, 33
    output = run_to_completion(
        tmp_path,
        make_event(5, "partition", "senders:0", 4, peer="receivers"),
        senders=[{"count": 3, "piece_bytes": 1000}],
        receivers=[{"count": receiver_count, "processing_time_s": 1.2}],
        frame_period_ms=frame_period_ms,
        duration_s=11,
    )
    counts = Counter(record["receiver"] for record in output.select_records("frame_saved"))
    excess_count = max(counts.values()) - counts.total() / receiver_count
    # The bound is 10% of a receiver's share of a 60 s window.
    max_excess_count = 0.1 * 60_000 / frame_period_ms / receiver_count
    assert excess_count <= max_excess_count
