"""A slow path to one replica costs no more than the loss of that replica."""

from cluster_harness import SENDERS, make_event


def test_slow_path_from_the_senders_to_one_follower_drops_nothing(run_scenario):
    limit = {"peer": "follower", "one_way": True, "shared": True, "link_mbit_s": 0.1}
    event = make_event(0.5, "limit_link", "senders", 6, **limit)
    output = run_scenario(event, senders=[SENDERS | {"count": 12}], duration_s=7)
    assert output.list_dropped_frame_ids() == []
