"""The client of `tfb api`; see docs/operations/api.md. It needs only the standard library."""

from __future__ import annotations

import http.client
import json
import math
import socket
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from typing import Any, TypeVar
from urllib.parse import SplitResult, urlencode, urlsplit

from tfb._atomic import RUN_ALL, defer_call
from tfb.event_stream import RETRY_PERIOD_S, EventStream, read_message

Reply = dict[str, Any]
_Result = TypeVar("_Result")

_CONNECT_TIMEOUT_S = 3
_DEFAULT_REPLY_TIMEOUT_S = 60  # The server's longest default `timeout`.
_DEFAULT_QUERY_TIMEOUT_S = 5  # As at the server.
_REPLY_MARGIN_S = 10
_MAX_REPLY_TIMEOUT_S = 3600 + _REPLY_MARGIN_S  # The server refuses a longer `timeout`.
_STREAM_TIMEOUT_S = 10  # The server writes at least every 2 s.
_READY_TIMEOUT_S = 3
_MAX_KEEPALIVE_PROBE_COUNT = 127  # The limit of Linux.
_CONNECTION_ERRORS = (OSError, http.client.HTTPException)
_UNAVAILABLE = 503
# 500 is a fault of one server's files. 502 and 504 come from a proxy.
_TRANSIENT_STATUSES = (429, 500, 502, _UNAVAILABLE, 504)


class OperatorError(RuntimeError):
    """A request failed. `status` is the HTTP status, or None if no server answered.

    With None or 503, a command may have taken effect: repeat it with `request_id`.
    """

    def __init__(self, message: str, status: int | None, nodes: Sequence[str] = ()) -> None:
        super().__init__(f"{message}: {', '.join(nodes)}" if nodes else message)
        self.status = status
        self.nodes = list(nodes)
        self.request_id: str | None = None


class _DeferralError(OperatorError):
    """A leader has deferred the command until its timeout, so no other server would help."""


class Operator:
    """Keyword arguments are the options of the command line, as run_id for --run-id.

    A request is repeated for `retry_timeout_s` after its first failure, at each of `urls` in turn.
    Threads may share an Operator.
    """

    def __init__(
        self,
        urls: str | Sequence[str] = "http://127.0.0.1:7480",
        token: str | None = None,
        retry_timeout_s: float = 30,
    ) -> None:
        self._urls = [urlsplit(url) for url in ([urls] if isinstance(urls, str) else urls)]
        if not self._urls or any(url.scheme not in ("http", "https") for url in self._urls):
            raise ValueError(f"urls={urls!r} is invalid: expected http://HOST:PORT or https://HOST")
        self._headers = {} if token is None else {"Authorization": f"Bearer {token.strip()}"}
        self._retry_timeout_s = retry_timeout_s
        self._url_index = 0

    def run_query(self, name: str, /, **arguments: Any) -> Reply:
        """`name` is as on the command line, such as "run report".

        The reply's `answer.quality` is "outdated" only if no server has a current one.
        """
        first_url, reply = self._repeat_query(name, arguments, self._fetch_reply)
        target = _format_target(name, arguments)
        for index, url in enumerate(self._urls):
            if _is_outdated(reply) and url is not first_url:
                with suppress(OperatorError, *_CONNECTION_ERRORS):
                    reply = self._fetch_current_reply(url, target, _get_query_timeout(arguments))
                    self._url_index = index
        return reply

    def run_command(self, name: str, /, request_id: str | None = None, **arguments: Any) -> Reply:
        """The command has one effect, however often it is sent. The default id is random."""
        request_id = str(uuid.uuid4()) if request_id is None else request_id
        body: Reply = {**_omit_absent_arguments(arguments), "request_id": request_id}
        target = _format_target(name, {})
        timeout_s = body.get("timeout", _DEFAULT_REPLY_TIMEOUT_S)
        if len(self._urls) > 1:
            self._select_ready_server()
        try:
            return self._repeat_request(
                lambda url: self._fetch_reply(url, target, timeout_s, body), is_command=True
            )
        except OperatorError as error:
            error.request_id = request_id
            raise

    def stream_events(self, after: str | None = None) -> EventStream:
        """Follows the events after the one with that `id`: "0" for all, None for the new ones."""
        return EventStream(self._open_stream, after)

    def get_status(self, **arguments: Any) -> Reply:
        return self.run_query("status", **arguments)

    def get_diagnosis(self, **arguments: Any) -> Reply:
        return self.run_query("diagnose", **arguments)

    def get_run_report(self, **arguments: Any) -> Reply:
        return self.run_query("run report", **arguments)

    def export_ledger(self, **arguments: Any) -> Iterator[Reply]:
        """Yields the records of all pages, of one time range and one history.

        Raises OperatorError without a scheduler majority, or if a forced recovery has replaced
        records that were returned. A `records_missing` record stands for unavailable ones.
        """

        def fetch_page(cursor: str | None) -> Reply:
            continuation = {} if cursor is None else {"first_index": None, "cursor": cursor}
            page_arguments = {**arguments, **continuation}
            return self._repeat_query("ledger export", page_arguments, self._fetch_current_reply)[1]

        return _RecordIterator(fetch_page)

    def start_run(self, **arguments: Any) -> Reply:
        return self.run_command("run start", **arguments)

    def stop_run(self, **arguments: Any) -> Reply:
        return self.run_command("run stop", **arguments)

    def exclude_senders(self, *senders: str, **arguments: Any) -> Reply:
        return self.run_command("run exclude", senders=senders, **arguments)

    def include_senders(self, *senders: str, **arguments: Any) -> Reply:
        return self.run_command("run include", senders=senders, **arguments)

    def drain_receivers(self, *receivers: str, **arguments: Any) -> Reply:
        return self.run_command("drain", receivers=receivers or None, **arguments)

    def undrain_receivers(self, *receivers: str, **arguments: Any) -> Reply:
        return self.run_command("undrain", receivers=receivers or None, **arguments)

    def assign_receivers(self, *receivers: str, **arguments: Any) -> Reply:
        return self.run_command("run assign", receivers=receivers or None, **arguments)

    def _open_stream(
        self, after: str | None, is_resumption: bool
    ) -> tuple[http.client.HTTPResponse, str]:
        """Returns the response, and the position of its first message.

        A server without a leader answers a resumption with an empty stream. That is no failure, so
        the caller keeps resuming, at the next server, for as long as any server answers.
        """
        headers = {"Accept": "text/event-stream"} if is_resumption else {}

        def open_once(url: SplitResult) -> tuple[http.client.HTTPResponse, str]:
            target = _format_target("events stream", {"after": after})
            response = self._send_request(url, target, None, _STREAM_TIMEOUT_S, headers)
            try:
                message = read_message(response)
                if "retry" in message and after is not None:
                    self._url_index = (self._urls.index(url) + 1) % len(self._urls)
                    return response, after
                return response, message["id"]
            except BaseException:
                response.close()
                raise

        return self._repeat_request(open_once)

    def _repeat_query(
        self, name: str, arguments: Reply, fetch_reply: Callable[[SplitResult, str, float], Reply]
    ) -> tuple[SplitResult, Reply]:
        """A server gets only the query's `timeout` and a margin while another one is untried.

        Later attempts wait longer, because `timeout` does not limit the reading of a long ledger.
        """
        target = _format_target(name, arguments)
        timeouts_s = iter([_get_query_timeout(arguments)] * (len(self._urls) - 1))
        return self._repeat_request(
            lambda url: (url, fetch_reply(url, target, next(timeouts_s, _DEFAULT_REPLY_TIMEOUT_S)))
        )

    def _fetch_current_reply(self, url: SplitResult, target: str, timeout_s: float) -> Reply:
        reply = self._fetch_reply(url, target, timeout_s)
        if _is_outdated(reply):
            raise OperatorError("; ".join(reply["answer"]["warnings"]), _UNAVAILABLE)
        return reply

    def _select_ready_server(self) -> None:
        """A server without a leader would keep a command until its timeout."""
        headers = {"Cache-Control": "max-age=1"}
        first_index = self._url_index
        for offset in range(len(self._urls)):
            index = (first_index + offset) % len(self._urls)
            with suppress(OperatorError, *_CONNECTION_ERRORS):
                url = self._urls[index]
                self._send_request(url, "/api/v1/ready", None, _READY_TIMEOUT_S, headers).close()
                self._url_index = index
                return

    def _fetch_reply(
        self, url: SplitResult, target: str, timeout_s: float, body: Reply | None = None
    ) -> Reply:
        with closing(
            self._send_request(url, target, body, timeout_s + _REPLY_MARGIN_S)
        ) as response:
            reply: Reply = json.loads(response.read())
            return reply

    def _send_request(
        self,
        url: SplitResult,
        target: str,
        body: Reply | None,
        timeout_s: float,
        extra_headers: dict[str, str] | None = None,
    ) -> http.client.HTTPResponse:
        """Returns a successful response, which owns the socket."""
        connection_type = (
            http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
        )
        connection = connection_type(url.netloc, timeout=_CONNECT_TIMEOUT_S)
        headers = {**self._headers, "Content-Type": "application/json", "Connection": "close"}
        headers.update(extra_headers or {})
        method, content = ("GET", None) if body is None else ("POST", json.dumps(body))
        try:
            connection.request(method, url.path.rstrip("/") + target, content, headers)
            connection.sock.settimeout(timeout_s)
            _enable_keepalive(connection.sock, timeout_s)
            response: http.client.HTTPResponse = connection.getresponse()
        except BaseException:
            connection.close()
            raise
        if response.status == 200:
            return response
        with closing(response):
            raise _parse_error(response.status, response.read())

    def _repeat_request(
        self, send_request: Callable[[SplitResult], _Result], is_command: bool = False
    ) -> _Result:
        """Tries each URL at least once. A command ends when each server has had its timeout."""
        index = self._url_index  # Other threads change that one.
        deadline = None
        failure_count = 0
        unavailable_indexes = set()
        while True:
            url = self._urls[index]
            try:
                return send_request(url)
            except OperatorError as error:
                if error.status not in _TRANSIENT_STATUSES or isinstance(error, _DeferralError):
                    raise
                if error.status == 500 or (is_command and error.status == _UNAVAILABLE):
                    unavailable_indexes.add(index)
                failure = error
            except _CONNECTION_ERRORS as error:
                failure = OperatorError(f"{url.geturl()} did not answer: {error}", None)
            self._url_index = index = (index + 1) % len(self._urls)
            failure_count += 1
            deadline = deadline or time.monotonic() + self._retry_timeout_s
            is_expired = time.monotonic() >= deadline and failure_count >= len(self._urls)
            if is_expired or len(unavailable_indexes) == len(self._urls):
                raise failure
            time.sleep(RETRY_PERIOD_S)


class _RecordIterator(Iterator[Reply]):
    """Unlike a generator, it continues after an exception, and so never ends early."""

    def __init__(self, fetch_page: Callable[[str | None], Reply]) -> None:
        self._fetch_page = fetch_page
        self._page: Reply | None = None  # Its records are reversed, and those not yet returned.

    def __next__(self) -> Reply:
        while self._page is None or (not self._page["records"] and self._page["next_cursor"]):
            page = self._fetch_page(None if self._page is None else self._page["next_cursor"])
            page["records"].reverse()
            self._page = page
        if not self._page["records"]:
            raise StopIteration
        record: Reply = self._page["records"][-1]
        _ = RUN_ALL in defer_call(self._page["records"].pop)
        return record


def _enable_keepalive(connection: socket.socket, timeout_s: float) -> None:
    """A server that dropped the connection in a network outage answers a probe with a reset.

    The probes span `timeout_s`, so unanswered ones do not end the request earlier.
    """
    period_s = max(1, math.ceil(min(timeout_s, _MAX_REPLY_TIMEOUT_S) / _MAX_KEEPALIVE_PROBE_COUNT))
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in [
        ("TCP_KEEPIDLE", period_s),
        ("TCP_KEEPINTVL", period_s),
        ("TCP_KEEPCNT", _MAX_KEEPALIVE_PROBE_COUNT),
    ]:
        if hasattr(socket, name):  # Not on every operating system.
            connection.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


def _get_query_timeout(arguments: Reply) -> float:
    """The server refuses an invalid `timeout` at once."""
    with suppress(KeyError, TypeError, ValueError):
        if 0 < (timeout_s := float(arguments["timeout"])) <= _DEFAULT_REPLY_TIMEOUT_S:
            return timeout_s
    return _DEFAULT_QUERY_TIMEOUT_S


def _is_outdated(reply: Reply) -> bool:
    """The reply of `targets` is a list."""
    return "answer" in reply and reply["answer"]["quality"] == "outdated"


def _omit_absent_arguments(arguments: Reply) -> Reply:
    return {name: value for name, value in arguments.items() if value is not None}


def _format_target(name: str, arguments: Reply) -> str:
    texts = {
        key: value if isinstance(value, str) else json.dumps(value)
        for key, value in _omit_absent_arguments(arguments).items()
    }
    return f"/api/v1/{name.replace(' ', '/')}" + (f"?{urlencode(texts)}" if texts else "")


def _parse_error(status: int, content: bytes) -> OperatorError:
    try:
        reply = json.loads(content)
        error_type = _DeferralError if "is_deferred" in reply else OperatorError
        return error_type(reply["error"], status, reply["nodes"])
    except (ValueError, KeyError, TypeError):
        return OperatorError(f"HTTP status {status}: {content[:200]!r}", status)
