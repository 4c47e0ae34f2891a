"""Every promise holds under faults that close no connection, and on slow links."""

import tomllib

import pytest
from cluster_harness import RECEIVERS, SENDERS, make_event


def test_isolated_leader_is_replaced(run_scenario):
    output = run_scenario(make_event(1, "isolate", "leader", 1))
    assert len(set(output.list_leaders())) >= 2


@pytest.mark.parametrize("one_way", [False, True])
@pytest.mark.parametrize("peer", ["follower", "senders", "receivers", "schedulers"])
def test_partially_reachable_leader_drops_nothing(run_scenario, peer, one_way):
    event = make_event(0.5, "partition", "leader", 2.5, peer=peer, one_way=one_way)
    (fault,) = run_scenario(event, duration_s=4).manifest.faults
    assert fault.peers
    assert fault.end_s - fault.start_s >= 2.5


def test_isolated_receivers_get_frames_only_after_healing(run_scenario):
    output = run_scenario(make_event(0.5, "isolate", "receivers:0-2", 1), duration_s=6)
    frame_ids = output.list_saved_frame_ids(receiver="receiver-1")
    assert not set(frame_ids) & set(range(60, 140))
    assert frame_ids[-1] > 550


def test_broken_path_from_one_sender_is_avoided(run_scenario):
    event = make_event(0.5, "partition", "senders:1", 2.5, peer="receivers:0-2", one_way=True)
    output = run_scenario(event, duration_s=4)
    assert output.select_records("attempt_revoked", missing_senders=["sender-1"])
    assert not set(output.list_saved_frame_ids(receiver="receiver-1")) & set(range(60, 280))


def test_briefly_isolated_sender_loses_no_frame(run_scenario):
    output = run_scenario(make_event(1, "isolate", "senders:0", 0.4))
    assert output.report["latency_ms"]["max"] >= 380


@pytest.mark.parametrize("target", ["leader", "senders:0-1", "receivers"])
def test_reset_connections_loses_no_frame(run_scenario, target):
    output = run_scenario(*(make_event(at_s, "reset_connections", target) for at_s in (1, 1.2, 2)))
    assert output.list_exits() == []


@pytest.mark.parametrize("target", ["leader", "senders", "receivers"])
def test_packet_loss_loses_no_frame(run_scenario, target):
    output = run_scenario(make_event(0.5, "loss", target, 2, loss_percent=2))
    assert output.list_exits() == []


def test_delay_adds_to_the_latency(run_scenario):
    output = run_scenario(make_event(0, "delay", "senders", delay_ms=10))
    assert output.report["latency_ms"]["p50"] >= 30  # Status, assignment and piece.


def test_sender_whose_path_becomes_long_drops_no_frame(run_scenario):
    output = run_scenario(
        make_event(1, "delay", "senders:1", 3, delay_ms=200),
        receivers=[{**RECEIVERS, "count": 40, "processing_time_s": 0.2}],
        duration_s=5,
    )
    assert output.report["latency_ms"]["max"] >= 600


def test_undeclared_slow_link_stalls_no_other_frame(run_scenario):
    output = run_scenario(make_event(0.5, "limit_link", "receivers:0", link_mbit_s=0.1))
    assert len(output.list_saved_frame_ids(receiver="receiver-0")) < 12  # Its share is 25.


def test_shallow_ingress_queues_lose_few_packets(run_scenario):
    limited = {**RECEIVERS, "count": 4, "link_mbit_s": 20, "link_queue_kib": 32}
    output = run_scenario(
        senders=[{**SENDERS, "count": 24}],
        receivers=[limited, {**RECEIVERS, "count": 8}],
        frame_period_ms=20,
    )
    assert all(link.sent_packet_count > 500 for link in output.manifest.links)
    assert output.report["link_drop_fraction"] <= 0.001


def test_sender_isolated_just_past_a_retransmission_drops_no_frame(run_scenario):
    # With TCP's own backoff, the retransmission after the one at about 1.1 s would be too late.
    receivers = [RECEIVERS | {"slot_count": 16}]  # The backlog of 115 frames needs slots.
    run_scenario(make_event(0.5, "isolate", "senders:1", 1.15), duration_s=4, receivers=receivers)


def test_links_are_declared_as_the_scenario_says(run_scenario):
    receivers = {**RECEIVERS, "count": 4, "link_mbit_s": 50, "link_queue_kib": 64}
    output = run_scenario(
        senders=[{**SENDERS, "link_mbit_s": 20}],
        receivers=[{**receivers, "declared_link_mbit_s": rate} for rate in (None, 0, 200)],
    )
    cluster = tomllib.loads(output.directory.cluster_file.read_text())
    groups = cluster["sender_group"] + cluster["receiver_group"]
    declarations = [(group.get("link_mbit_s"), group.get("link_queue_kib")) for group in groups]
    assert declarations == [(20, None), (50, 64), (None, None), (200, 64)]
    assert output.report["tcp_segments_per_piece"] > 4096 / 1500
