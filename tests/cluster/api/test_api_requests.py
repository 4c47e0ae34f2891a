"""What `tfb api` refuses. No scheduler runs, so an accepted command ends with status 503."""

import http.client
import json
import os
import resource
import select
import socket
import subprocess
from contextlib import ExitStack

import pytest
from api_process import JSON_HEADERS, ApiProcess, format_request, load_openapi, read_response
from cluster_harness import wait_until
from isolated_host import run_on_isolated_host
from jsonschema import Draft202012Validator
from local_cluster import PROGRAM, LocalCluster

DRAIN = ("POST", "/api/v1/drain", json.dumps({"receivers": ["receiver-0"], "timeout": 0.01}))
CONFIG = ("GET", "/api/v1/config", None)
BAD_ARGUMENTS = [
    ("run/start", "{", "expected a JSON object"),
    ("run/start", "[]", "expected a JSON object"),
    ("run/start", "[" * 50_000, "nested too deeply"),
    ("run/start", json.dumps({"senders": [{}] * 30_000}), "nested too deeply"),
    ("run/start", json.dumps(dict.fromkeys(range(1000), 0)), "too many members"),
    ("run/start?run_id=1", "{}", "in the body"),
    ("run/start", '{"runid": 1}', "'runid' is not a parameter of /api/v1/run/start"),
    ("run/start", '{"run_id": 0}', "run_id=0 is invalid: expected an integer from 1"),
    ("run/start", '{"run_id": -1}', "run_id=-1 is invalid"),
    ("run/start", '{"run_id": 1.5}', "run_id=1.5 is invalid"),
    ("run/start", '{"wait": "no"}', 'wait="no" is invalid: expected true or false'),
    ("run/start", '{"senders": []}', "senders=[] is invalid"),
    ("run/start", '{"timeout": 0}', "timeout=0 is invalid"),
    ("run/start", '{"request_id": 7}', "request_id=7 is invalid"),
    ("drain", "{}", "receivers or label is required"),
    ("drain", '{"receivers": []}', "receivers=[] is invalid"),
    ("capacity", '{"receivers": ["*"]}', "hz is required"),
    ("capacity", '{"receivers": ["*"], "hz": -1}', "hz -1 is out of range"),
    ("frames?id=1&first=0", None, "id excludes first"),
    ("frames?outcome=happy", None, "expected one of dropped, saved"),
    ("frames?limit=10001", None, "expected an integer from 1 to 10000"),
    ("frames?limit=1&limit=2", None, "limit is given twice"),
    ("frames?first=2&last=1", None, "first 2 is above last 1"),
    ("frames?since=%F", None, "two hexadecimal digits"),
    ("frames?data_directory=data", None, "'data_directory' is not a parameter"),
    ("status?watch=true", None, "'watch' is not a parameter"),
    ("status?nodes=%FF", None, "expected true or false"),
    ("ledger/export?cursor=1-1", None, "expected the next_cursor of a page"),
    ("ledger/export?first_index=1&until=5s", None, "until=5s is an age"),
    ("events/stream?after=x", None, "expected the id of an event"),
]


@pytest.fixture
def cluster(tmp_path):
    cluster = LocalCluster(tmp_path)
    cluster.initialize_cluster()
    yield cluster
    cluster.stop_cluster()


def test_bad_arguments_are_named(cluster):
    api = ApiProcess(cluster)
    for path, body, expected_text in BAD_ARGUMENTS:
        method = "GET" if body is None else "POST"
        status, reply = api.send_request(method, f"/api/v1/{path}", body, JSON_HEADERS)
        assert (status, expected_text in reply["error"]) == (400, True), (path, reply)
    assert api.send_request("GET", "/api/v1/run/stop")[0] == 405
    assert api.send_request("GET", "/api/v2/status")[0] == 404
    cluster.cluster_file.write_text("cluster_id =")
    assert api.send_request(*CONFIG)[0] == 500


def test_malformed_oversized_and_incomplete_requests_get_an_error(cluster):
    api = ApiProcess(cluster)
    post = b"POST /api/v1/drain HTTP/1.1\r\nHost: localhost\r\n"
    for content, expected_status in [
        (b"\x16\x03\x01 not HTTP\r\n\r\n", 400),
        (post + b"Content-Length: -1\r\n\r\n", 400),
        (post + b"Padding: " + b"x" * 100_000, 431),
        (post + b"Short: field\r\n" * 2000 + b"\r\n", 431),
        (post + b"Content-Length: 200000\r\n\r\n" + b" " * 200_000, 413),
        (post + b"Transfer-Encoding: chunked\r\n\r\n100000\r\n", 413),
        (post + b"Content-Length: 10\r\n\r\n{", 408),
    ]:
        with socket.create_connection(api.address, timeout=60) as connection:
            connection.sendall(content)
            assert read_response(connection)[0] == expected_status, content[:100]
    assert api.send_request(*CONFIG)[0] == 200
    api.process.terminate()
    assert api.process.wait() == 0


def test_idle_connections_and_waiting_commands_are_bounded(cluster):
    api = ApiProcess(cluster)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    body = b'{"wait": true, "timeout": 600}'
    command = (
        b"POST /api/v1/run/start HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
        b"Content-Length: %d\r\n\r\n%b" % (len(body), body)
    )
    with ExitStack() as stack:

        def open_connection(content):
            connection = stack.enter_context(socket.create_connection(api.address, timeout=60))
            connection.sendall(content)
            return connection

        for _ in range(32):
            open_connection(command)
        idle_connections = []
        for _ in range(1100):
            idle_connections.append(
                open_connection(b"GET /absent HTTP/1.1\r\nHost: localhost\r\n\r\n")
            )
            assert read_response(idle_connections[-1])[0] == 404
        idle_connections[0].setblocking(False)
        assert idle_connections[0].recv(1) == b""
        status, reply = api.send_request(*DRAIN, JSON_HEADERS)
        assert (status, "maximum of 32 commands" in reply["error"]) == (429, True)
        assert api.send_request(*CONFIG)[0] == 200


def test_other_origins_and_host_names_are_refused(cluster):
    api = ApiProcess(cluster)
    for request, headers, expected_status in [
        (DRAIN, JSON_HEADERS, 503),
        (DRAIN, {**JSON_HEADERS, "Origin": api.url}, 503),
        (DRAIN, {**JSON_HEADERS, "Origin": "http://other.example"}, 403),
        (DRAIN, {**JSON_HEADERS, "Origin": "null"}, 403),
        (DRAIN, {**JSON_HEADERS, "Host": "localhost:443", "Origin": "https://localhost"}, 503),
        (DRAIN, {**JSON_HEADERS, "Host": "localhost:443", "Origin": "http://localhost"}, 403),
        (DRAIN, {"Content-Type": "Application/JSON ; charset=utf-8"}, 503),
        (("GET", "http://localhost/api/v1/config", None), {"Host": "other.example"}, 200),
        (("GET", "http://other.example/api/v1/config", None), {"Host": "localhost"}, 403),
        (DRAIN, {"Content-Type": "text/plain"}, 415),
        (DRAIN, {}, 415),
        (("OPTIONS", "/api/v1/drain", None), {"Origin": "http://other.example"}, 403),
        (CONFIG, {"Host": "other.example", "Origin": "http://other.example"}, 403),
        (CONFIG, {"Host": "127.0.0.1.other.example"}, 403),
        (CONFIG, {"Host": "localhost:8000"}, 200),
        (CONFIG, {"Host": "[::1]:8000"}, 200),
    ]:
        assert api.send_request(*request, headers)[0] == expected_status, (request, headers)


@pytest.mark.parametrize(
    ("roles", "expected_statuses"),
    [  # Of a query and a command: with no token, a wrong one, and that of each role.
        (["viewer", "operator"], [(401, 401), (401, 401), (200, 403), (200, 503)]),
        (["viewer"], [(401, 403), (401, 403), (200, 403)]),
        (["operator"], [(200, 401), (200, 401), (200, 503)]),
    ],
)
def test_tokens_decide_access(cluster, roles, expected_statuses):
    api = ApiProcess(cluster, roles)
    statuses = []
    for token in [None, "0" * 64, *api.tokens.values()]:
        headers = JSON_HEADERS | ({"Authorization": f"Bearer {token}"} if token else {})
        statuses.append(
            tuple(api.send_request(*request, headers)[0] for request in (CONFIG, DRAIN))
        )
    assert statuses == expected_statuses
    assert api.send_request("GET", "/api/v1/events/stream")[0] == (
        401 if "viewer" in roles else 503
    )
    assert api.send_request("GET", "/api/v1/ready")[0] == 503


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can use another account")
def test_without_tokens_another_account_can_only_query(cluster):
    api = ApiProcess(cluster)

    def connect_as_nobody():
        os.seteuid(65534)
        try:
            return api.open_connection(b"")
        finally:
            os.seteuid(0)

    command = format_request("run/stop", {"timeout": 0.01})
    with connect_as_nobody() as connection:
        connection.sendall(format_request("config"))
        assert read_response(connection)[0] == 200
        connection.sendall(command)
        status, reply = read_response(connection)
        assert (status, "--operator-token-file" in reply["error"]) == (403, True)
    with api.open_connection(command) as connection:
        assert read_response(connection)[0] == 503


@pytest.mark.parametrize("roles", [["viewer", "operator"], ["operator"]])
def test_clients_without_a_token_use_up_no_limit_of_its_holder(cluster, roles):
    api = ApiProcess(cluster, roles)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    query = format_request("config", None, f"Authorization: Bearer {api.tokens['operator']}\r\n")
    with ExitStack() as stack:
        holder = stack.enter_context(api.open_connection(query))
        assert read_response(holder)[0] == 200
        for _ in range(1100):
            connection = stack.enter_context(api.open_connection(format_request("absent")))
            assert read_response(connection)[0] == 404
        for index in range(64):
            stack.enter_context(api.open_connection(format_request(f"ready?timeout=9.{index}")))
        holder.sendall(query)
        assert read_response(holder)[0] == 200


def test_waiting_commands_block_no_stop_and_end_with_their_clients(cluster):
    api = ApiProcess(cluster)
    with ExitStack() as stack:

        def open_commands(path, count):
            request = format_request(path, {"wait": True, "timeout": 600})
            return [stack.enter_context(api.open_connection(request)) for _ in range(count)]

        open_commands("run/start", 32)
        assert api.send_request(*CONFIG)[0] == 200  # The server has read the earlier requests.
        assert api.send_request(*DRAIN, JSON_HEADERS)[0] == 429
        stops = open_commands("run/stop", 8)
        status, reply = api.send_request("POST", "/api/v1/run/stop", '{"timeout": 1}', JSON_HEADERS)
        assert (status, "no leader" in reply["error"]) == (503, True)
        (cancelled_stop,), _, _ = select.select(stops, [], [], 60)
        assert "cancelled" in read_response(cancelled_stop)[1]["error"]
    wait_until(lambda: api.send_request(*DRAIN, JSON_HEADERS)[0] == 503)


def test_optional_parts_of_http_are_followed(cluster):
    api = ApiProcess(cluster)
    request = format_request("drain", {}, "Expect: 100-continue\r\n")
    with api.open_connection(request.removesuffix(b"{}")) as connection:
        assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.sendall(b"{}")
        assert "receivers or label is required" in read_response(connection)[1]["error"]
        connection.sendall(b"\r\n" + format_request("events/stream").replace(b"GET", b"HEAD"))
        response = http.client.HTTPResponse(connection, method="HEAD")
        response.begin()
        assert response.headers["Content-Type"] == "text/event-stream"
        connection.sendall(format_request("config"))
        connection.shutdown(socket.SHUT_WR)
        assert read_response(connection)[0] == 200
    for encodings, expected in [("br, GZIP;q=0.5", "gzip"), ("gzip;q=0", None), ("br", None)]:
        headers = {"Accept-Encoding": encodings}
        with api.open_request("GET", "/api/v1/openapi.json", None, headers) as response:
            assert response.headers["Content-Encoding"] == expected


@run_on_isolated_host
def test_unsafe_options_are_refused(cluster):
    key = cluster.directory / "cluster.key"
    for options, expected_text in [
        (["--listen", "0.0.0.0:7480"], "needs --viewer-token-file"),
        (["--listen", "0.0.0.0:7480", "--operator-token-file", key], "needs --viewer-token-file"),
        (["--viewer-token-file", key, "--operator-token-file", key], "the same token"),
        (["--viewer-token-file", cluster.cluster_file], "64 hexadecimal digits"),
        (["--viewer-token-file", "", "--operator-token-file", key], "the path is empty"),
        (["--operator-token-file", ""], "the path is empty"),
        (["--listen", "7480"], "--listen is invalid"),
    ]:
        result = cluster.run_command("api", *options)
        assert (result.returncode, expected_text in result.stderr) == (2, True), result.stderr


def test_openapi_file_has_a_schema_for_every_reply():
    document = load_openapi()
    schemas = document["components"]["schemas"]
    for schema in schemas.values():
        Draft202012Validator.check_schema(schema)
    references = json.dumps(document).split('"#/components/schemas/')[1:]
    assert {reference.partition('"')[0] for reference in references} <= schemas.keys()
    help_text = subprocess.check_output([PROGRAM, "run", "--help"], text=True)
    lines = help_text.partition("Subcommands:\n")[2].splitlines()
    names = {line.split()[0] for line in lines if line[2:3].strip()}
    assert {"start", "stop"} <= names
    assert {f"/api/v1/run/{name}" for name in names} <= document["paths"].keys()
