"""The live page in headless Chromium, with a server that edits the replies of an idle cluster."""

import json
import threading
from contextlib import contextmanager
from copy import deepcopy
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from api_process import ApiProcess
from browser import Page, open_browser
from cluster_harness import wait_until
from isolated_host import run_on_isolated_host
from local_cluster import SCHEDULERS, LocalCluster
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By

ASSETS = ["/", "/page.js", "/page.css"]
QUERIES = {
    "status": "/api/v1/status?nodes=true",
    "diagnosis": "/api/v1/diagnose?limit=100",
    "config": "/api/v1/config",
}
COST = {"drop_count": 0, "retry_count": 0, "unreconstructed_count": 53}
LOSS = {
    "category": "receiver",
    "cause": "frame_lost",
    "explanation": "",
    "labels": {},
    "nodes": ["receiver-0"],
    "peers": [],
    "is_active": False,
    **COST,
    "start_time": "2027-01-07T03:30:00.000Z",
    "end_time": "2027-01-07T03:30:01.000Z",
}


def record_responses(api, paths):
    """Returns the headers and the body of each path."""
    responses = {}
    for path in paths:
        with api.open_request("GET", path) as response:
            responses[path] = (response.getheaders(), response.read())
    return responses


class ReplyServer(ThreadingHTTPServer):
    """Each status is one second newer than the previous one, and has more frames in `busy_runs`."""

    def __init__(self, responses):
        super().__init__(("127.0.0.1", 0), ReplyHandler)
        self.responses = responses
        self.lock = threading.Lock()
        self.reset_replies()

    def reset_replies(self):
        with self.lock:
            for name, path in QUERIES.items():
                setattr(self, name, json.loads(self.responses[path][1]))
            self.status["rates"] |= {"save_rate_hz": 100, "utilisation": 0.34}
            self.diagnosis |= {"findings": [], "cost_by_cause": [], "active_finding_count": 0}
            self.busy_runs = list(self.status["runs"])

    def get_body(self, path):
        name = next((name for name, query in QUERIES.items() if query == path), None)
        with self.lock:
            if name == "status":
                self.status["answer"]["unix_time_us"] += 10**6
                for run in self.busy_runs:
                    run["frames"]["saved"] += 50
            return json.dumps(getattr(self, name)).encode() if name else self.responses[path][1]


class ReplyHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        for name, value in self.server.responses[self.path][0]:
            if name.lower() not in ("content-length", "connection"):
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(self.server.get_body(self.path))

    def log_message(self, *_):
        pass


@contextmanager
def open_page(tmp_path):
    """Yields the page, its server with runs 1 and 2, and the statuses as the schedulers fail."""
    cluster = LocalCluster(tmp_path)
    cluster.start_cluster()
    api = ApiProcess(cluster)
    for index in range(2):
        nodes = {"senders": [f"sender-{index}"], "receivers": [f"receiver-{index}"]}
        api.operator.start_run(run_id=index + 1, wait=True, **nodes)
    server = ReplyServer(record_responses(api, [*ASSETS, *QUERIES.values()]))
    server.outage_statuses = []
    for names in (SCHEDULERS[:2], SCHEDULERS[2:]):
        for name in names:
            cluster.kill_node(name)
        wait_until(lambda: not cluster.has_majority())
        server.outage_statuses.append(api.send_request("GET", QUERIES["status"])[1])
    cluster.stop_cluster()
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with open_browser(tmp_path / "profile") as driver:
        yield Page(driver), server
        assert [entry for entry in driver.get_log("browser") if entry["source"] != "network"] == []


def load_page(page, server, verdict, tone):
    page.driver.get(f"http://127.0.0.1:{server.server_port}/")
    page.wait_for_text(f"#verdict[data-tone={tone}]", verdict)


def check_run_without_frames(page, server):
    load_page(page, server, "^Taking data$", "good")
    server.busy_runs.pop()
    page.wait_for_text("#verdict[data-tone=warning]", "^No frames in run 2$")
    page.wait_for_text("#runs [data-tone=warning]", "Run 2")


def check_losses_in_a_run(page, server):
    server.status["runs"][0]["frames"] |= {"failed": 12, "lost": 53}
    load_page(page, server, "12 failed, 53 lost$", "warning")
    page.wait_for_text("#runs", "12 failed, 53 lost")
    server.status["runs"][1]["frames"]["lost"] += 1
    page.wait_for_text("#verdict[data-tone=alarm]", "12 failed, 54 lost$")


def check_losses_in_an_earlier_run(page, server):
    server.diagnosis |= {"findings": [LOSS], "cost_by_cause": [COST]}
    load_page(page, server, "53 failed or lost$", "alarm")
    page.wait_for_text(".finding[data-tone=alarm]", "53 failed or lost")


def check_incomplete_diagnosis(page, server):
    server.diagnosis["answer"] |= {"quality": "incomplete", "warnings": ["it lacks 5 records"]}
    load_page(page, server, "findings incomplete$", "warning")
    page.wait_for_text("#findings .summary", "it lacks 5 records")


def check_outdated_answers(page, server):
    for status, runs in zip(
        server.outage_statuses, ["1unknown.*may be old", "^Unknown$"], strict=True
    ):
        server.status = status
        load_page(page, server, "^No scheduler majority$", "alarm")
        page.wait_for_text("#runs .rows", runs)
        page.wait_for_state("sender-1", "unknown")
        assert page.list_texts("#maps .summary") == ["unknown", "unknown"]
        assert page.list_texts("#dropped .note") == ["no leader answers"]


def check_drop_nodes(page, server):
    server.status["active_drops"] = [{"reason": "missing_piece", "nodes": ["sender-1"]}]
    load_page(page, server, "^Dropping frames: sender-1$", "alarm")
    page.wait_for_state("sender-1", "degraded")
    page.wait_for_text("#senders .summary", "^1 of 2 in service")


def render_statuses(page, server, edits):
    """Returns the headline and the utilisation after each edit, with no poll between them."""
    statuses = []
    status = json.loads(server.get_body(QUERIES["status"]))
    for delay_s, utilisation, drop_count, active_drops in edits:
        status = deepcopy(status) | {"active_drops": active_drops}
        status["answer"]["unix_time_us"] += delay_s * 10**6
        status["rates"]["utilisation"] = utilisation
        for run in status["runs"]:
            run["frames"] |= {"saved": run["frames"]["saved"] + 50, "dropped": drop_count}
        statuses.append(status)
    return page.driver.execute_script(
        "return arguments[0].map((status) => { renderStatus(status); return ["
        "getVerdict(status, arguments[1])[1], findElement('#utilisation .value').textContent]; })",
        statuses,
        server.diagnosis,
    )


def check_samples_around_a_gap(page, server):
    load_page(page, server, "^Taking data$", "good")
    outage = [{"reason": "scheduler_unavailable", "nodes": []}]
    edits = [(20, 0.34, 500, []), (1, 0.34, 500, []), (1, 12.3, 500, []), (15, 12.3, 2000, outage)]
    assert render_statuses(page, server, [*edits, (1, 0.34, 2000, []), (11, 1.2, 2000, [])]) == [
        *(["idle", "34"], ["good", "34"], ["good", "34"]),
        *(["alarm", "\N{EN DASH}"], ["good", "34"], ["warning", "120"]),
    ]


@run_on_isolated_host
def test_headline_is_green_only_if_every_run_is_known_to_be_healthy(tmp_path):
    with open_page(tmp_path) as (page, server):
        for check in (
            check_run_without_frames,
            check_losses_in_a_run,
            check_losses_in_an_earlier_run,
            check_incomplete_diagnosis,
            check_outdated_answers,
            check_drop_nodes,
            check_samples_around_a_gap,
        ):
            server.reset_replies()
            check(page, server)


def check_layout(page):
    for width_px in (1280, 1000, 360):
        metrics = {"width": width_px, "height": 900, "deviceScaleFactor": 1, "mobile": False}
        page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        overflowing, tile_tops, id_line_counts = page.driver.execute_script(
            "const select = (selector) => [...document.querySelectorAll(selector)]; return ["
            "select('html, section, h3').filter((e) => e.scrollWidth > e.clientWidth).length,"
            "select('#tiles section').map((tile) => tile.offsetTop),"
            "select('#runs b').map((name) => { const range = new Range();"
            "range.selectNodeContents(name); return range.getClientRects().length; })]"
        )
        assert (overflowing, id_line_counts) == (0, [1, 1]), width_px
        assert width_px == 360 or all(tile_tops.count(top) > 1 for top in tile_tops)


def check_keyboard(page):
    page.driver.find_element(By.ID, "group-label").send_keys(Keys.TAB)
    assert page.list_texts("#tooltip")[0].startswith("proc-0: ")
    ActionChains(page.driver).send_keys(Keys.ARROW_RIGHT, Keys.ARROW_DOWN).perform()
    assert page.list_texts("#tooltip")[0].startswith("proc-11: ")


def check_text_selection(page, server):
    page.wait_for_text(".finding")
    page.driver.execute_script("getSelection().selectAllChildren(findElement('.finding p'))")
    server.diagnosis["findings"] = [LOSS | {"drop_count": 7}]
    page.wait_for_text(".finding", "7 dropped")
    assert page.driver.execute_script("return String(getSelection())").strip() == "receiver-0"


def check_title_in_the_background(page, server):
    page.driver.switch_to.new_window("tab")
    server.status["active_drops"] = [{"reason": "no_credit", "nodes": []}]
    wait_until(
        lambda: any(
            target["title"].startswith("Dropping frames")
            for target in page.driver.execute_cdp_cmd("Target.getTargets", {})["targetInfos"]
        )
    )


@run_on_isolated_host
def test_large_farm_with_long_names_fits_and_keeps_the_readers_state(tmp_path):
    with open_page(tmp_path) as (page, server):
        server.status["runs"][1]["run_id_exact"] = str(2**64 - 2)
        server.status["histograms"]["latency_s"]["counts"][3] = 1
        server.status["receiver_nodes"] = [
            server.status["receiver_nodes"][0]
            | {
                "name": f"proc-{index}",
                "labels": {"rack": f"{'r' * 60}{index // 40}", "k" * 60: "v"},
            }
            for index in range(400)
        ]
        server.diagnosis["findings"] = [LOSS]
        load_page(page, server, "^Taking data$", "good")
        page.wait_for_text(".dense #receivers .summary", "^400 of 400 in service")
        page.wait_for_text("#latency-histogram .note", r"^since scheduler-\d started$")
        check_layout(page)
        check_keyboard(page)
        check_text_selection(page, server)
        page.driver.find_element(By.ID, "group-label").send_keys("k")
        page.driver.refresh()
        page.wait_for_text("#receivers h3", "^v$")
        check_title_in_the_background(page, server)
