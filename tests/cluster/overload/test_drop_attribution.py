"""The drops of an overload name the nodes whose link is the limit, and no other."""

from cluster_harness import load_run_output, make_event, run_launcher, write_scenario

RECEIVERS = {"count": 60, "processing_time_s": 0.2}


def collect_named_nodes(directory, *events, max_undetermined_ratio=0.05, **keys):
    scenario_file = write_scenario(directory, *events, frame_period_ms=10, duration_s=7, **keys)
    result = run_launcher("run", scenario_file, "--output-directory", directory / "out")
    assert result.returncode in (0, 1), result.stdout + result.stderr
    output = load_run_output(directory / "out")
    counts = output.report["drop_attribution"]
    assert counts["wrong"] == 0, result.stdout
    assert counts["undetermined"] < max_undetermined_ratio * counts["correct"], counts
    assert output.report["errors"] == []
    drops = output.select_records("frames_dropped")
    return {
        name
        for drop in drops
        if drop.get("attribution") == "link"
        for name in filter(None, [*drop["senders"], drop["receiver"]])
    }


def test_senders_whose_own_links_are_all_overloaded_are_named(tmp_path):
    senders = [{"count": 3, "piece_bytes": 4_000, "link_mbit_s": 2}]
    names = collect_named_nodes(tmp_path, senders=senders, receivers=[RECEIVERS])
    assert names == {"sender-0", "sender-1", "sender-2"}


def test_limit_on_the_data_network_alone_names_its_sender(tmp_path):
    names = collect_named_nodes(
        tmp_path,
        make_event(1, "limit_link", "senders:2", link_mbit_s=10, peer="receivers"),
        senders=[{"count": 4, "piece_bytes": 20_000}],
        receivers=[RECEIVERS],
    )
    assert names == {"sender-2"}


def test_uplink_of_most_senders_to_distant_receivers_names_only_its_senders(tmp_path):
    names = collect_named_nodes(
        tmp_path,
        make_event(0, "delay", "receivers", delay_ms=15),
        make_event(1, "limit_link", "senders:0-5", link_mbit_s=60, shared=True),
        senders=[{"count": 8, "piece_bytes": 20_000}],
        receivers=[RECEIVERS],
    )
    senders = {name for name in names if name.startswith("sender")}
    assert senders
    assert senders <= {f"sender-{index}" for index in range(6)}


def test_undeclared_receiver_links_are_named_although_most_pieces_are_tiny(tmp_path):
    names = collect_named_nodes(
        tmp_path,
        make_event(1, "limit_link", "receivers", link_mbit_s=1.17),
        senders=[{"count": 1, "piece_bytes": 40_000}, {"count": 3, "piece_bytes": 64}],
        receivers=[{"count": 20, "slot_count": 32, "processing_time_s": 0.05}],
    )
    assert {name.partition("-")[0] for name in names} == {"receiver"}


# KnownIssueQueuesBeforeAllReceiversAreStatedAfterTheFirstDrops shows the undetermined drops.
def test_limit_on_the_data_network_alone_names_its_receivers(tmp_path):
    names = collect_named_nodes(
        tmp_path,
        make_event(1, "limit_link", "receivers", link_mbit_s=1.17, peer="senders"),
        senders=[{"count": 4, "piece_bytes": 10_000}],
        receivers=[{"count": 20, "slot_count": 32, "processing_time_s": 0.05}],
        max_undetermined_ratio=2,
    )
    assert {name.partition("-")[0] for name in names} == {"receiver"}


def test_declared_receiver_links_are_named_although_pacing_leaves_no_queue(tmp_path):
    receivers = {"count": 10, "slot_count": 16, "processing_time_s": 0.05}
    names = collect_named_nodes(
        tmp_path,
        senders=[{"count": 4, "piece_bytes": 10_000}],
        receivers=[receivers | {"link_mbit_s": 2.4, "link_queue_kib": 60}],
    )
    assert {name.partition("-")[0] for name in names} == {"receiver"}
