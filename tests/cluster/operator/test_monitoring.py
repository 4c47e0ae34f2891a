"""Metrics and alert rules, against promtool and a real Prometheus."""

import json
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.parse
import urllib.request
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from cluster_harness import PROJECT_DIRECTORY, get_loopback_prefix, wait_until
from frame_clients import start_run
from local_cluster import RECEIVERS, SCHEDULERS, SENDERS
from metrics_endpoints import (
    LABEL_VALUE,
    create_monitored_cluster,
    fetch_text,
    list_metrics_addresses,
)

import tfb

MONITORING_DIRECTORY = PROJECT_DIRECTORY / "monitoring"
ALERT_RULES = (MONITORING_DIRECTORY / "alerts.yml").read_text()
PROMETHEUS_ADDRESS = f"{get_loopback_prefix()}.30:9190"


def query_labels(expression):
    """Returns the labels of each result, or None while Prometheus starts."""
    query = urllib.parse.urlencode({"query": expression})
    try:
        reply = json.loads(fetch_text(f"http://{PROMETHEUS_ADDRESS}/api/v1/query?{query}"))
    except OSError:
        return None
    return [result["metric"] for result in reply["data"]["result"]]


@pytest.fixture
def monitored_cluster(tmp_path):
    cluster = create_monitored_cluster(tmp_path)
    try:
        cluster.start_cluster()
        yield cluster
    finally:
        cluster.stop_cluster()


class AlertHandler(BaseHTTPRequestHandler):
    def do_POST(self):
        alerts = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.alert_names.update(alert["labels"]["alertname"] for alert in alerts)
        self.send_response(200)
        self.end_headers()


@pytest.fixture
def alertmanager():
    with HTTPServer(("127.0.0.1", 0), AlertHandler) as server:
        server.alert_names = set()
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def start_prometheus(cluster, alertmanager):
    directory = shutil.copytree(MONITORING_DIRECTORY, cluster.directory / "prometheus")
    (directory / "targets.json").write_text(cluster.run_operator("config", "targets"))
    config_file = directory / "prometheus.yml"
    address = f"127.0.0.1:{alertmanager.server_port}"
    config_file.write_text(config_file.read_text().replace("localhost:9093", address))
    process = cluster.start_program(
        "prometheus",
        f"--config.file={config_file}",
        f"--storage.tsdb.path={directory}/data",
        f"--web.listen-address={PROMETHEUS_ADDRESS}",
    )
    wait_until(lambda: query_labels("tfb_farm_slots"), 60)
    return process


def restart_schedulers(cluster):
    cluster.restart_nodes(SCHEDULERS)
    cluster.wait_for_voters()


def test_every_alert_has_a_passing_rule_test_and_a_runbook_entry():
    rule_tests = MONITORING_DIRECTORY / "alerts_test.yml"
    subprocess.run(["promtool", "test", "rules", rule_tests], check=True)
    alerts = set(re.findall(r"alert: (\w+)", ALERT_RULES))
    assert alerts == set(re.findall(r"alertname: (\w+)", rule_tests.read_text()))
    runbook = (PROJECT_DIRECTORY / "docs/operations/runbook.md").read_text()
    assert alerts == set(re.findall(r"### (Tfb\w+)", runbook))


def test_pages_pass_promtool_and_match_the_rules_and_the_manual(monitored_cluster):
    names = set()
    for address in list_metrics_addresses(monitored_cluster):
        page = fetch_text(f"http://{address}/metrics")
        subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
        names.update(re.findall(r"# TYPE tfb_(\w+)", page))
    assert set(re.findall(r"tfb_(\w+)", ALERT_RULES)) <= names
    manual = (PROJECT_DIRECTORY / "docs/operations/monitoring.md").read_text()
    assert names <= set(re.findall(r"`(\w+)`", manual))


def test_measured_speed_follows_the_workers_and_histograms_count_each_frame(monitored_cluster):
    cluster, frame_count, hold_s = monitored_cluster, 40, 0.05
    status = cluster.get_status()
    assert status["receivers"]["measured_capacity_hz"] is None
    assert status["rates"]["utilisation"] is None
    cluster.start_run(frame_count, consumer_indexes=[], frame_period_ms=100)
    # Each worker is idle for most of the time, and its declared capacity is 100 frames/s.
    outer_hold_times_s = {name: [] for name in RECEIVERS}
    consumers = {name: tfb.FrameConsumer(cluster.get_data_directory(name)) for name in RECEIVERS}

    def process_frames():
        for name, consumer in consumers.items():
            start_s = time.monotonic()
            if frame := consumer.acquire_frame(timeout_s=0):
                time.sleep(hold_s)
                frame.release_frame()
                outer_hold_times_s[name].append(time.monotonic() - start_s)
        return sum(map(len, outer_hold_times_s.values())) == frame_count

    wait_until(process_frames, 60)
    cluster.finish_run(frame_count)
    status = cluster.wait_for_status(lambda status: status["receivers"]["measured_count"] == 4)
    speeds_hz = {node["name"]: node["measured_capacity_hz"] for node in status["receiver_nodes"]}
    for name, speed_hz in speeds_hz.items():
        # The correction of the estimate's bias is below 2.
        assert 0.5 / max(outer_hold_times_s[name]) < speed_hz <= 1 / hold_s
    assert status["receivers"]["measured_capacity_hz"] == pytest.approx(sum(speeds_hz.values()))
    assert "from 4 of 4 receivers" in cluster.run_operator("status")
    assert sum(status["histograms"]["latency_s"]["counts"]) == frame_count
    assert status["histograms"]["size_bytes"]["sum"] == status["frames"]["saved_bytes"]
    pages = "".join(fetch_text(f"http://{url}/metrics") for url in list_metrics_addresses(cluster))
    metric = re.search(r"^tfb_farm_measured_capacity_hz\S* (\S+)$", pages, re.MULTILINE)
    assert float(metric[1]) <= len(RECEIVERS) / hold_s
    assert re.search(rf"^tfb_frame_size_bytes_count\S* {frame_count}$", pages, re.MULTILINE)


def test_receiver_that_has_never_started_is_down_in_a_run_that_selects_it(tmp_path):
    cluster = create_monitored_cluster(tmp_path)
    try:
        cluster.initialize_cluster()
        for name in SCHEDULERS + SENDERS + RECEIVERS[1:]:
            cluster.start_node(name)
        cluster.wait_for_status(
            lambda status: (
                status["receivers"]["ready"] == len(RECEIVERS) - 1
                and status["senders"]["up"] == len(SENDERS)
            )
        )
        addresses = list_metrics_addresses(cluster)[: len(SCHEDULERS)]

        def list_down_counts():
            pages = "".join(fetch_text(f"http://{address}/metrics") for address in addresses)
            return re.findall(r"^tfb_farm_down_receivers\S* (\d+)$", pages, re.MULTILINE)

        cluster.run_json("run", "start", "--allow-unready-receivers")
        wait_until(lambda: list_down_counts() == ["1"])
        cluster.run_json("run", "stop", "--wait")
        cluster.run_json("run", "start", "--receivers", "receiver-[1-3]", "--wait")
        wait_until(lambda: list_down_counts() == ["0"])
    finally:
        cluster.stop_cluster()


def test_stalled_clients_delay_no_frame_and_no_scrape(monitored_cluster):
    cluster = monitored_cluster
    addresses = list_metrics_addresses(cluster)
    with ExitStack() as connections:
        for address in addresses * 20:
            endpoint = address.split(":")
            connections.enter_context(socket.create_connection(endpoint)).send(b"GET /met")
        cluster.start_run(100)
        assert cluster.finish_run(100)["reconstructed"] == 100
        page = fetch_text(f"http://{addresses[3]}/metrics")
        assert re.search(r'tfb_sender_outcomes_total{.*outcome="saved"} 100\n', page)


def test_prometheus_alerts_before_a_stalled_farm_drops_a_frame(monitored_cluster, alertmanager):
    cluster = monitored_cluster
    start_prometheus(cluster, alertmanager)
    # Nothing is released, so 256 slots are full after 25.6 s.
    cluster.start_run(1000, consumer_indexes=[], frame_period_ms=100)
    wait_until(lambda: "TfbFarmFillingUp" in alertmanager.alert_names)
    assert cluster.get_status()["frames"]["dropped"] == 0

    wait_until(lambda: len(query_labels("tfb_node_info")) == len(cluster.nodes))
    (labels,) = query_labels('tfb_node_info{node="receiver-0"}')
    assert labels["label_rack"] == LABEL_VALUE


def test_drop_that_no_scrape_saw_raises_its_alert_after_a_restart(monitored_cluster, alertmanager):
    cluster = monitored_cluster
    prometheus = start_prometheus(cluster, alertmanager)
    wait_until(lambda: query_labels("cluster_outcome:tfb_all_runs_frames_total:max"))
    prometheus.send_signal(signal.SIGSTOP)
    # Nothing is released, so the frames beyond the 256 slots are dropped.
    cluster.start_run(300, consumer_indexes=[])
    cluster.wait_for_output(["run", "report"], lambda report: report["total"] == 300)
    restart_schedulers(cluster)
    prometheus.send_signal(signal.SIGCONT)
    wait_until(lambda: query_labels('ALERTS{alertname="TfbFramesDropped",outcome="no_credit"}'))


def test_drop_of_an_earlier_run_stays_in_the_metrics_after_a_restart(monitored_cluster):
    cluster = monitored_cluster
    cluster.start_run(300, consumer_indexes=[])
    cluster.wait_for_output(["run", "report"], lambda report: report["total"] == 300)
    cluster.run_json("run", "stop", "--last-frame-id", 299, "--wait")
    cluster.run_json("run", "start", "--allow-unready-receivers", "--wait")
    restart_schedulers(cluster)
    addresses = list_metrics_addresses(cluster)[: len(SCHEDULERS)]
    pages = "".join(fetch_text(f"http://{address}/metrics") for address in addresses)
    pattern = r'^tfb_all_runs_frames_total{.*outcome="no_credit".*} (\S+)$'
    expected = cluster.run_json("run", "report", "--run-id", 1)["dropped_by_reason"]["no_credit"]
    assert expected > 0
    assert set(map(float, re.findall(pattern, pages, re.MULTILINE))) == {expected}


def test_status_shows_a_recent_drop_after_a_restart_of_all_schedulers(operator_cluster):
    producers = start_run(operator_cluster)
    start_time = time.monotonic()
    for producer in producers:
        producer.skip_frame(1, 0)
    operator_cluster.wait_for_status(lambda status: status["frames"]["dropped"] == 1)
    operator_cluster.restart_nodes(SCHEDULERS)

    status = operator_cluster.wait_for_status(lambda status: status["frames"]["dropped"] == 1)
    if time.monotonic() - start_time >= 2:
        pytest.skip("the restart took longer than a drop stays active")
    assert [drop["reason"] for drop in status["active_drops"]] == ["missing_piece"]
    operator_cluster.wait_for_status(lambda status: not status["active_drops"])
