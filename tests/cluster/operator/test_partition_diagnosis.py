"""`tfb diagnose` tells a cut path from a failed node, and names its ends."""

import json

import pytest
from cluster_harness import make_event


@pytest.mark.parametrize("one_way", [False, True])
@pytest.mark.parametrize(
    ("target", "peer", "cause"),
    [
        ("senders:1", "receivers:0-2", "broken_path"),
        ("receivers:3", "senders", "broken_path"),
        ("leader", "receivers:0-2", "leader_path"),
        ("follower", "leader", "replica_unreachable"),
        ("senders:1", "schedulers", "sender_silent"),
        ("receivers:3", "schedulers", "receiver_silent"),
    ],
)
def test_partition_is_diagnosed(run_scenario, target, peer, cause, one_way):
    event = make_event(0.5, "partition", target, 3, peer=peer, one_way=one_way)
    output = run_scenario(event, duration_s=4, allows_drops=cause == "sender_silent")
    (finding,) = json.loads(output.directory.get_fault_diagnosis_file(0).read_text())["findings"]
    (fault,) = output.manifest.faults
    assert (finding["cause"], finding["nodes"]) == (cause, [node.name for node in fault.targets])
    if cause.endswith("_path"):
        assert finding["peers"] == [node.name for node in fault.peers]
