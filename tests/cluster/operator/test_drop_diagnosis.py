"""While frames are dropped, every source says so and names the node at fault alone."""

import json

import pytest
from cluster_harness import make_event

NAMED_SENDER = ["sender-1"]


@pytest.mark.parametrize(
    ("action", "target", "keys", "expected_nodes"),
    [
        ("wipe", "senders:1", {}, NAMED_SENDER),
        ("pause", "senders:1", {}, NAMED_SENDER),
        ("isolate", "senders:1", {}, NAMED_SENDER),
        ("omit_pieces", "readout:1", {}, NAMED_SENDER),
        ("delay_pieces", "readout:1-3", {"delay_ms": 2000}, ["sender-1", "sender-2", "sender-3"]),
        ("set_speed", "reconstruction", {"factor": 0}, []),
    ],
)
def test_drops_are_shown_as_active(run_scenario, action, target, keys, expected_nodes):
    output = run_scenario(
        make_event(0.5, action, target, 3, **keys), duration_s=6, allows_drops=True
    )
    counts = output.report["active_drop_sample_counts"]
    assert min(counts["status"], counts["diagnose"], counts["metrics"]) > 0
    samples = map(json.loads, output.directory.drop_sample_file.read_text().splitlines())
    drops = [drop for s in samples if s["source"] == "status" for drop in s["active_drops"]]
    assert sorted({node for drop in drops for node in drop["nodes"]}) == expected_nodes
