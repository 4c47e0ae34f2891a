"""The live page in headless Chromium. The isolated network has nothing but the cluster."""

import asyncio
import re
import signal
import ssl
import subprocess
import threading
import urllib.request

from api_process import ApiProcess
from browser import Page, open_browser
from cluster_harness import LAUNCHER, TIMEOUT_S, wait_until
from isolated_host import run_on_isolated_host
from local_cluster import SCHEDULERS, LocalCluster
from selenium.webdriver.common.by import By

import tfb

MARKUP = "<img src=x onerror=alert(1)><b>b</b>"
RUN_IDS = [2**53 + 3, 2**53 + 4]  # They are equal as doubles.


def check_normal_operation(page, api):
    page.wait_for_text("#stale", "a token is needed")
    page.enter_token("wrong")
    page.wait_for_text("#stale", "the token is wrong")
    page.driver.execute_script("document.querySelector('#token').value = 'a'.repeat(20000)")
    page.driver.find_element(By.ID, "token").send_keys("\n")
    page.wait_for_text("#stale", "the token is too long")
    page.driver.refresh()
    page.wait_for_text("#login")
    page.enter_token(api.tokens["viewer"])
    page.wait_for_text("#verdict", "^Taking data")
    page.wait_for_text("#cluster", "^operator-test$")
    page.wait_for_text("#runs", "Run 1running")
    page.wait_for_text("#saved .value", "^[1-9]")
    page.wait_for_text("#latency .value", r"^\d")
    page.wait_for_text("#utilisation .value", r"^\d")
    page.wait_for_text("#latency-histogram .bar", "ms")
    page.wait_for_text("#receivers .summary", "^4 of 4 in service")
    assert set(page.list_texts("#receivers h3")) == {"a", MARKUP}
    wait_until(lambda: f"rack={MARKUP}" in page.read_tooltip("receiver-2"), TIMEOUT_S)


def check_node_faults(page, cluster, api):
    api.operator.drain_receivers("receiver-0", force=True)
    page.wait_for_state("receiver-0", "draining")
    for name in ("receiver-2", "receiver-3"):
        cluster.kill_node(name)
    page.wait_for_state("receiver-3", "down")
    page.wait_for_text("#findings .finding", "receiver-.*" + re.escape(f"(rack={MARKUP})"))
    assert page.driver.find_elements(By.TAG_NAME, "img") == []

    cluster.kill_node("sender-1")
    page.wait_for_state("sender-1", "down")
    page.wait_for_text("#verdict", "^Dropping frames: sender-1$")
    page.wait_for_text("#dropped .value", "^[1-9]")
    page.wait_for_text("#findings .finding[data-tone=alarm]", "sender-1")


def check_outages(page, cluster, api):
    api.process.send_signal(signal.SIGSTOP)
    page.wait_for_text("#stale", r"This data is \d+ s old")
    assert page.list_texts("#verdict") == ["Stale data"]
    api.kill_server()
    for name in SCHEDULERS[:2]:
        cluster.kill_node(name)
    api.start_server()
    page.wait_for_text("#verdict", "^No scheduler majority$")
    page.wait_for_text("#schedulers", "scheduler-0unreachable")
    page.wait_for_text("#saved .value", r"^\D$")
    page.wait_for_state("receiver-1", "unknown")
    wait_until(lambda: page.list_texts("#stale") == [], TIMEOUT_S)


@run_on_isolated_host
def test_page_follows_a_cluster_through_faults(tmp_path):
    cluster = LocalCluster(tmp_path)
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace('"b"', f'"{MARKUP}"'))
    cluster.start_cluster()
    api = ApiProcess(cluster, ["viewer", "operator"])
    with open_browser(tmp_path / "profile") as driver:
        driver.get(api.url)
        cluster.start_run(30_000, frame_period_ms=20)
        page = Page(driver)
        check_normal_operation(page, api)
        check_node_faults(page, cluster, api)
        check_outages(page, cluster, api)
        assert [entry for entry in driver.get_log("browser") if entry["source"] != "network"] == []


@run_on_isolated_host
def test_page_shows_concurrent_runs(tmp_path):
    cluster = LocalCluster(tmp_path)
    cluster.start_cluster()
    api = ApiProcess(cluster)
    for index, run_id in enumerate(RUN_IDS):
        nodes = {"senders": [f"sender-{index}"], "receivers": [f"receiver-{index}"]}
        api.operator.start_run(run_id=run_id, wait=True, **nodes)
    api.operator.assign_receivers("receiver-2", run_id=RUN_IDS[0], wait=True)
    runs = api.operator.get_status(nodes=True)["runs"]
    assert {run["run_id"]: run["receiver_count"] for run in runs} == {RUN_IDS[0]: 2, RUN_IDS[1]: 1}
    with open_browser(tmp_path / "profile") as driver:
        driver.get(api.url)
        page = Page(driver)
        page.wait_for_text("#runs", "Run {}running.*Run {}running".format(*RUN_IDS))
        page.wait_for_text("#verdict", "^Running, without frames")
        page.wait_for_state("receiver-3", "excluded")
        wait_until(lambda: f"in run {RUN_IDS[0]}" in page.read_tooltip("receiver-2"), TIMEOUT_S)
        api.operator.stop_run(run_id=RUN_IDS[0], wait=True)
        page.wait_for_text("#runs .rows", f"^Run {RUN_IDS[1]}running[^R]*$")


def start_tls_proxy(directory, address):
    """Returns its port. Like the manual's proxy, it passes the Host header on."""
    key, certificate = directory / "proxy.key", directory / "proxy.crt"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=tfb.example"
    subprocess.run([*command.split(), "-keyout", key, "-out", certificate], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)

    async def copy_stream(reader, writer):
        while data := await reader.read(65536):
            writer.write(data)
        writer.close()

    async def serve_client(reader, writer):
        api_reader, api_writer = await asyncio.open_connection(*address)
        await asyncio.gather(copy_stream(reader, api_writer), copy_stream(api_reader, writer))

    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(serve_client, "127.0.0.1", ssl=context))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return server.sockets[0].getsockname()[1]


@run_on_isolated_host
def test_page_works_behind_a_tls_proxy(tmp_path):
    cluster = LocalCluster(tmp_path)
    cluster.start_cluster()
    api = ApiProcess(cluster, ["viewer", "operator"])
    port = start_tls_proxy(tmp_path, api.address)
    options = ["--ignore-certificate-errors", "--host-resolver-rules=MAP tfb.example 127.0.0.1"]
    with open_browser(tmp_path / "profile", options) as driver:
        driver.get(f"https://tfb.example:{port}/")
        page = Page(driver)
        page.wait_for_text("#stale", "a token is needed")
        page.enter_token(api.tokens["viewer"])
        page.wait_for_text("#verdict", "^No run")


def test_launcher_serves_the_page_of_its_isolated_cluster(tmp_path):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(
        "seed = 1\nduration_s = 300\nframe_period_ms = 100\n"
        "[[sender_group]]\ncount = 1\npiece_bytes = 100\n"
        "[[receiver_group]]\ncount = 2\nprocessing_time_s = 0.01\n"
    )
    command = [LAUNCHER, "run", scenario, "--output-directory", tmp_path / "output", "--page", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        try:
            url = next(line for line in launcher.stdout if "live page" in line).split()[-1]
            wait_until(lambda: tfb.Operator(url).get_status()["frames"]["saved"] > 0, TIMEOUT_S)
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
                assert "default-src 'none'" in response.headers["Content-Security-Policy"]
                assert b"<title>tfb</title>" in response.read()
        finally:
            launcher.terminate()
            launcher.communicate()
