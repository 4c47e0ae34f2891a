"""What the commands say about a sender that is not in the run, and about its inclusion."""

import re

import pytest
from cluster_harness import get_loopback_prefix
from frame_clients import open_producer
from local_cluster import SCHEDULERS, SENDERS
from metrics_endpoints import create_monitored_cluster, fetch_text, list_metrics_addresses

INCLUDE = ("run", "include", SENDERS[1])


@pytest.fixture
def reduced_cluster(tmp_path):
    """Run 1 has excluded sender-1 automatically, which is up again."""
    cluster = create_monitored_cluster(tmp_path)
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(
        text.replace("buffer_bytes", "auto_exclude_after_s = 1\nbuffer_bytes")
    )
    try:
        cluster.start_cluster()
        cluster.start_run(20_000)
        cluster.wait_for_status(lambda status: status["frames"]["saved"] > 10)
        cluster.kill_node(SENDERS[1])
        cluster.wait_for_status(lambda status: status["run"]["sender_set_index"] == 1)
        saved_count = cluster.get_status()["frames"]["saved"]
        cluster.start_node(SENDERS[1])
        cluster.wait_for_status(
            lambda status: (
                status["senders"]["up"] == 2 and status["frames"]["saved"] > saved_count + 10
            )
        )
        yield cluster
    finally:
        cluster.stop_cluster()


def list_exclusion_findings(cluster, *options):
    findings = cluster.run_json("diagnose", *options)["findings"]
    return [
        (item["nodes"], item["is_active"]) for item in findings if item["cause"] == "auto_excluded"
    ]


def find_leader_samples(cluster, pattern):
    address = list_metrics_addresses(cluster)[SCHEDULERS.index(cluster.get_status()["leader"])]
    return re.findall(pattern, fetch_text(f"http://{address}/metrics"), re.MULTILINE)


def list_exclusion_samples(cluster):
    return find_leader_samples(
        cluster, r'^tfb_run_excluded_sender{.*sender="(.*)",cause="(.*)"} 1$'
    )


def test_automatic_exclusion_shows_until_the_inclusion(reduced_cluster):
    cluster = reduced_cluster
    assert list_exclusion_findings(cluster) == [([SENDERS[1]], True)]
    assert list_exclusion_findings(cluster, "--since", "0s") == [([SENDERS[1]], True)]
    assert list_exclusion_samples(cluster) == [(SENDERS[1], "automatic")]
    assert cluster.get_status()["senders"]["auto_excluded_nodes"] == [SENDERS[1]]
    fractions = cluster.run_json("run", "report")["sender_live_fractions"]
    assert fractions[SENDERS[0]] > fractions[SENDERS[1]] > 0
    samples = dict(find_leader_samples(cluster, r'^tfb_run_sender_live_f.*sender="(.*)"} (.*)$'))
    assert float(samples[SENDERS[0]]) > float(samples[SENDERS[1]]) > 0

    cluster.run_json(*INCLUDE)
    assert list_exclusion_findings(cluster) == [([SENDERS[1]], False)]
    assert list_exclusion_samples(cluster) == []


def test_stop_of_the_first_run_follows_a_restart_that_includes_a_sender(reduced_cluster):
    cluster = reduced_cluster
    cluster.run_json("run", "restart", "--include", SENDERS[1])
    cluster.run_json("run", "restart", "--exclude", SENDERS[1])
    cluster.run_json("run", "stop", "--run-id", 1, "--wait")
    run = cluster.get_status()["run"]
    assert (run["run_id"], run["state"]) == (3, "stopped")
    assert cluster.run_json("run", "report", "--run-id", 2)["excluded_senders"] == []
    report = cluster.run_json("run", "report")
    assert (report["excluded_senders"], report["sender_live_fractions"][SENDERS[1]]) == (
        [SENDERS[1]],
        0,
    )
    assert SENDERS[1] in cluster.run_operator("run", "report").splitlines()[0]


def test_stop_leaves_a_continuation_that_changes_only_the_run_id(operator_cluster):
    operator_cluster.run_json("run", "start", "--wait", "--first-frame-id", 0)
    operator_cluster.run_json("run", "restart", "--run-id", 5)
    operator_cluster.run_json("run", "stop", "--run-id", 1, "--wait")
    assert operator_cluster.get_status()["run"]["state"] == "running"


def test_inclusion_names_a_sender_at_an_address_that_the_receivers_lack(operator_cluster):
    cluster = operator_cluster
    cluster.run_json("run", "start", "--wait", "--exclude-senders", SENDERS[1])
    cluster.kill_node(SENDERS[1])
    prefix = get_loopback_prefix()
    config = cluster.directory / "spare.toml"
    text = cluster.cluster_file.read_text()
    config.write_text(text.replace(f'"{prefix}.[14-15]"', f'["{prefix}.14", "{prefix}.25"]'))
    cluster.start_node(SENDERS[1], config)
    refusal = cluster.run_json(*INCLUDE, "--timeout", 20, exit_status=1)
    assert refusal["nodes"] == [SENDERS[1]]
    assert "restart the receivers" in refusal["error"]
    cluster.wait_for_status(lambda status: status["senders"]["unreachable_nodes"] == [SENDERS[1]])


def test_inclusion_waits_for_the_readout_of_the_sender(operator_cluster):
    cluster = operator_cluster
    cluster.run_json("run", "start", "--wait", "--exclude-senders", SENDERS[1])
    cluster.write_plan(len(SENDERS), 4, 2000, [], frame_period_ms=50)
    cluster.start_emulator("readout", 0, cluster.get_data_directory(SENDERS[0]))
    cluster.release_emulators()
    cluster.wait_for_status(lambda status: status["frames"]["saved"] > 10)
    assert cluster.run_json(*INCLUDE, "--timeout", 3, exit_status=3)["nodes"] == [SENDERS[1]]
    assert cluster.get_status()["run"]["sender_count"] == 1
    with open_producer(cluster, SENDERS[1]):
        assert cluster.run_json(*INCLUDE)["run"]["sender_count"] == 2
