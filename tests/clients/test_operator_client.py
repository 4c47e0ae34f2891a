"""tfb.Operator against a scripted server, for failures that a real one has only by chance."""

import json
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.client import parse_headers
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from interruptions import repeat_with_interruptions

import tfb

OK = b"HTTP/1.1 200 OK\r\nConnection: close\r\n"


def format_reply(status=200, **members):
    return b"HTTP/1.1 %d Status\r\n\r\n%b" % (status, json.dumps(members).encode())


def format_page(records, next_cursor=None, quality="complete"):
    answer = {"quality": quality, "warnings": ["there is no scheduler majority"]}
    return format_reply(records=records, next_cursor=next_cursor, answer=answer)


READY = format_reply(is_ready=True)
UNAVAILABLE = format_reply(503, error="no leader answered", nodes=[])


@contextmanager
def serve_responses(*responses):
    """Yields the URL, and a list that gets the path and the body of each request."""
    requests = []

    class Handler(BaseHTTPRequestHandler):
        def send_next_response(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            requests.append((self.path, body))
            self.wfile.write(responses[len(requests) - 1])

        do_GET = do_POST = send_next_response  # noqa: N815

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", requests
        finally:
            server.shutdown()


def test_command_is_repeated_with_one_request_id():
    with serve_responses(
        b"",
        OK + b"Content-Length: 9\r\n\r\n{",
        b"HTTP/1.1 502 Bad Gateway\r\n\r\n<html>",
        OK + b'\r\n{"message": "done"}',
    ) as (url, requests):
        assert tfb.Operator(f"{url}/prefix/").stop_run(run_id=7) == {"message": "done"}
    assert requests == requests[:1] * 4
    path, body = requests[0]
    assert (path, json.loads(body).keys()) == ("/prefix/api/v1/run/stop", {"run_id", "request_id"})


def test_command_is_repeated_if_the_reset_of_its_connection_is_lost(monkeypatch):
    ip_minttl = 21  # With the value 255, a socket discards every incoming packet.
    clients = []
    create_connection = socket.create_connection

    def record_connection(*arguments):
        clients.append(create_connection(*arguments))
        return clients[-1]

    def accept_request():
        connection, _ = listener.accept()
        with connection.makefile("rb") as reader:
            reader.readline()
            return connection, reader.read(int(parse_headers(reader)["Content-Length"]))

    monkeypatch.setattr(socket, "create_connection", record_connection)
    with ThreadPoolExecutor(1) as pool, socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(30)
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        reply = pool.submit(tfb.Operator(url).start_run, timeout=60)
        connection, first_body = accept_request()
        # Without this acknowledgement, a retransmission would detect the reset.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        clients[0].setsockopt(socket.IPPROTO_IP, ip_minttl, 255)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.close()
        with suppress(OSError):  # A delayed reset has made the client close it.
            clients[0].setsockopt(socket.IPPROTO_IP, ip_minttl, 0)

        connection, body = accept_request()
        with connection:
            connection.sendall(format_reply(message="done"))
        assert (reply.result(), body) == ({"message": "done"}, first_body)


def test_command_without_an_answer_names_its_request_id():
    with serve_responses(b"") as (url, requests), pytest.raises(tfb.OperatorError) as failure:
        tfb.Operator(url, retry_timeout_s=0).start_run()
    assert failure.value.status is None
    assert failure.value.request_id == json.loads(requests[0][1])["request_id"]


def test_stream_resumes_before_a_truncated_event():
    with (
        serve_responses(
            OK + b"\r\nid: 1-1\n\n:\n\n",
            OK + b'\r\nid: 1-1\n\nid: 2-2\ndata: {"n": 2}\n\nid: 3-3\ndata: {"n": 3}\n',
            OK + b'\r\nid: 2-2\n\nid: 3-3\ndata: {"n": 3}\n\n',
        ) as (url, requests),
        tfb.Operator(url).stream_events() as stream,
    ):
        assert [stream.read_event(), stream.read_event()] == [{"n": 2}, {"n": 3}]
    assert [path.partition("?")[2] for path, _ in requests] == ["", "after=1-1", "after=2-2"]


def test_poll_returns_an_event_behind_buffered_heartbeats():
    with (
        serve_responses(OK + b"\r\nid: 1-1\n\n" + b":\n\n" * 50 + b"id: 2-2\ndata: 2\n\n") as (
            url,
            _,
        ),
        tfb.Operator(url).stream_events() as stream,
    ):
        # A stall of this process can make one heartbeat look new.
        assert 2 in (stream.read_event(timeout_s=0) for _ in range(10))


def test_close_ends_the_iteration_of_another_thread():
    with ThreadPoolExecutor(1) as pool, socket.create_server(("127.0.0.1", 0)) as listener:
        operator = tfb.Operator(f"http://127.0.0.1:{listener.getsockname()[1]}", retry_timeout_s=0)
        opening = pool.submit(operator.stream_events)
        with listener.accept()[0] as connection:
            connection.sendall(OK + b"\r\nid: 1-1\n\n")
            stream = opening.result()
            iteration = pool.submit(list, iter(stream))
            time.sleep(0.1)
            stream.close()
            assert iteration.result(timeout=5) == []


def test_query_leaves_a_silent_server_after_its_timeout(monkeypatch):
    monkeypatch.setattr("tfb.operator_client._REPLY_MARGIN_S", 0)
    with socket.create_server(("127.0.0.1", 0)) as listener, serve_responses(READY) as (url, _):
        operator = tfb.Operator([f"http://127.0.0.1:{listener.getsockname()[1]}", url])
        start_time = time.monotonic()
        assert operator.get_status(timeout=0.1) == {"is_ready": True}
        assert time.monotonic() - start_time < 30


def test_established_stream_outlasts_retry_timeout_and_alternates_between_servers():
    retry = OK + b"\r\nretry: 1000\n\n"
    with (
        serve_responses(OK + b"\r\nid: 1-1\n\n", retry, retry) as (first_url, _),
        serve_responses(retry, OK + b"\r\nid: 1-1\n\nid: 2-2\ndata: 2\n\n") as (url, requests),
        tfb.Operator([first_url, url], retry_timeout_s=0).stream_events() as stream,
    ):
        assert stream.read_event() == 2
    assert [path.partition("?")[2] for path, _ in requests] == ["after=1-1"] * 2


@pytest.mark.parametrize("responses", [[UNAVAILABLE], [READY, UNAVAILABLE]])
def test_command_leaves_a_server_without_a_leader(responses):
    with (
        serve_responses(*responses) as (first_url, first_requests),
        serve_responses(READY, READY) as (second_url, requests),
    ):
        tfb.Operator([first_url, second_url]).run_command("replica replace", name="sched-2")
    assert len(first_requests) == len(responses)
    assert json.loads(requests[-1][1])["name"] == "sched-2"


def test_command_that_a_leader_has_deferred_gets_no_second_timeout():
    deferral = format_reply(503, error="timeout", nodes=["readout-1"], is_deferred=True)
    with (
        serve_responses(READY, deferral) as (first_url, _),
        serve_responses() as (second_url, requests),
        pytest.raises(tfb.OperatorError, match="timeout: readout-1"),
    ):
        tfb.Operator([first_url, second_url]).start_run(wait=True)
    assert requests == []


def test_threads_that_fail_together_both_reach_the_next_server(monkeypatch):
    barrier = threading.Barrier(2, timeout=60)
    monkeypatch.setattr("time.sleep", lambda _: barrier.wait())
    with (
        serve_responses(b"", b"") as (first_url, _),
        serve_responses(READY, READY) as (second_url, _),
        ThreadPoolExecutor(2) as pool,
    ):
        operator = tfb.Operator([first_url, second_url], retry_timeout_s=0)
        send_request = operator._send_request

        def send_together(*arguments):
            barrier.wait()
            return send_request(*arguments)

        monkeypatch.setattr(operator, "_send_request", send_together)
        assert list(pool.map(operator.run_query, ["ready"] * 2)) == [{"is_ready": True}] * 2


def test_outdated_reply_is_returned_only_if_no_server_has_a_current_one():
    outdated = format_page([1], quality="outdated")
    with (
        serve_responses(outdated, outdated) as (first_url, _),
        serve_responses(UNAVAILABLE, format_page([1, 2])) as (second_url, _),
    ):
        operator = tfb.Operator([first_url, second_url])
        assert operator.run_query("ledger export")["answer"]["quality"] == "outdated"
        assert operator.run_query("ledger export")["records"] == [1, 2]


def test_export_refuses_an_outdated_page_and_then_continues():
    pages = format_page([1, 2], "next"), format_page([], quality="outdated"), format_page([3])
    with serve_responses(*pages) as (url, requests):
        records = tfb.Operator(url, retry_timeout_s=0).export_ledger(first_index=1)
        assert [next(records), next(records)] == [1, 2]
        with pytest.raises(tfb.OperatorError, match="no scheduler majority"):
            next(records)
        assert list(records) == [3]
    assert [path.partition("?")[2] for path, _ in requests] == [
        "first_index=1",
        *["cursor=next"] * 2,
    ]


def test_no_interruption_loses_a_record_or_an_event():
    expected = list(range(1, 1000))
    events = b"".join(b"id: %d\ndata: %d\n\n" % (number, number) for number in expected)
    with serve_responses(format_page(expected), OK + b"\r\nid: 0\n\n" + events) as (url, _):
        operator = tfb.Operator(url)
        records = operator.export_ledger()
        numbers = [next(records), *repeat_with_interruptions(records.__next__)]
        assert numbers == expected[: len(numbers)]
        with operator.stream_events() as stream:
            numbers = list(repeat_with_interruptions(stream.read_event))
        assert numbers == expected[: len(numbers)]
        assert stream.last_event_id == str(numbers[-1])
