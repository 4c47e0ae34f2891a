"""tfb.Operator against a scripted server, for failures that a real one has only by chance."""

import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

import tfb

OK = b"HTTP/1.1 200 OK\r\nConnection: close\r\n"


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
