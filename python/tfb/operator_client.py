"""The client of `tfb api`; see docs/operations/api.md. It needs only the standard library."""

from __future__ import annotations

import http.client
import json
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing
from typing import Any, TypeVar
from urllib.parse import urlencode, urlsplit

Reply = dict[str, Any]
_Result = TypeVar("_Result")

_RETRY_PERIOD_S = 0.2
_CONNECT_TIMEOUT_S = 3
_DEFAULT_REPLY_TIMEOUT_S = 60  # The server's longest default `timeout`.
_REPLY_MARGIN_S = 10
_STREAM_TIMEOUT_S = 10  # The server writes at least every 2 s.
_UNAVAILABLE = 503
_TRANSIENT_STATUSES = (429, 502, 504)  # The last two come from a proxy.


class OperatorError(RuntimeError):
    """A request failed. `status` is the HTTP status, or None if no server answered.

    With None or 503, a command may have taken effect: repeat it with `request_id`.
    """

    def __init__(self, message: str, status: int | None, nodes: Sequence[str] = ()) -> None:
        super().__init__(f"{message}: {', '.join(nodes)}" if nodes else message)
        self.status = status
        self.nodes = list(nodes)
        self.request_id: str | None = None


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

    def run_query(self, name: str, **arguments: Any) -> Reply:
        """`name` is as on the command line, such as "run report"."""
        target = _format_target(name, arguments)
        return self._repeat_request(lambda: self._fetch_reply(target), repeats_unavailable=True)

    def run_command(self, name: str, request_id: str | None = None, **arguments: Any) -> Reply:
        """The command has one effect, however often it is sent. The default id is random."""
        request_id = str(uuid.uuid4()) if request_id is None else request_id
        body = {**_omit_absent_arguments(arguments), "request_id": request_id}
        try:
            return self._repeat_request(lambda: self._fetch_reply(_format_target(name, {}), body))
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
        """Yields the records of all pages."""
        index = arguments.pop("first_index", 0)
        while index is not None:
            page = self.run_query("ledger export", first_index=index, **arguments)
            yield from page["records"]
            index = page["next_index"]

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

    def _open_stream(self, after: str | None) -> tuple[http.client.HTTPResponse, str]:
        """Returns the response, and the position of its first message."""

        def open_once() -> tuple[http.client.HTTPResponse, str]:
            target = _format_target("events stream", {"after": after})
            response = self._send_request(target, None, _STREAM_TIMEOUT_S)
            try:
                return response, _read_message(response)["id"]
            except BaseException:
                response.close()
                raise

        return self._repeat_request(open_once, repeats_unavailable=True)

    def _fetch_reply(self, target: str, body: Reply | None = None) -> Reply:
        timeout_s = (body or {}).get("timeout", _DEFAULT_REPLY_TIMEOUT_S) + _REPLY_MARGIN_S
        with closing(self._send_request(target, body, timeout_s)) as response:
            reply: Reply = json.loads(response.read())
            return reply

    def _send_request(
        self, target: str, body: Reply | None, timeout_s: float
    ) -> http.client.HTTPResponse:
        """Returns a successful response, which owns the socket."""
        url = self._urls[self._url_index]
        connection_type = (
            http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
        )
        connection = connection_type(url.netloc, timeout=_CONNECT_TIMEOUT_S)
        headers = {**self._headers, "Content-Type": "application/json", "Connection": "close"}
        method, content = ("GET", None) if body is None else ("POST", json.dumps(body))
        try:
            connection.request(method, url.path.rstrip("/") + target, content, headers)
            connection.sock.settimeout(timeout_s)
            response: http.client.HTTPResponse = connection.getresponse()
        except BaseException:
            connection.close()
            raise
        if response.status == 200:
            return response
        with closing(response):
            raise _parse_error(response.status, response.read())

    def _repeat_request(
        self, send_request: Callable[[], _Result], repeats_unavailable: bool = False
    ) -> _Result:
        deadline = None
        while True:
            try:
                return send_request()
            except OperatorError as error:
                is_repeated = repeats_unavailable and error.status == _UNAVAILABLE
                if not is_repeated and error.status not in _TRANSIENT_STATUSES:
                    raise
                failure = error
            except (OSError, http.client.HTTPException) as error:
                url = self._urls[self._url_index].geturl()
                failure = OperatorError(f"{url} did not answer: {error}", None)
            self._url_index = (self._url_index + 1) % len(self._urls)
            deadline = deadline or time.monotonic() + self._retry_timeout_s
            if time.monotonic() >= deadline:
                raise failure
            time.sleep(_RETRY_PERIOD_S)


class EventStream:
    """Yields each event once and in order, also through failovers and restarts of the server.

    Store `last_event_id` to continue in another process. After an OperatorError, the next read
    resumes the stream.
    """

    def __init__(
        self,
        open_stream: Callable[[str | None], tuple[http.client.HTTPResponse, str]],
        after: str | None,
    ) -> None:
        self._open_stream = open_stream
        self._response: http.client.HTTPResponse | None
        self._response, self.last_event_id = open_stream(after)

    def read_event(self, timeout_s: float = float("inf")) -> Reply | None:
        """Returns None after `timeout_s`, up to 2 s late, or later while it reconnects."""
        deadline = time.monotonic() + timeout_s
        while True:
            if self._response is None:
                self._response, _ = self._open_stream(self.last_event_id)
            try:
                message = _read_message(self._response)
            except (OSError, http.client.HTTPException):
                self.close()
                time.sleep(_RETRY_PERIOD_S)
                message = {}
            if "data" in message:
                event: Reply = json.loads(message["data"])
                self.last_event_id = message["id"]
                return event
            if time.monotonic() >= deadline:
                return None

    def close(self) -> None:
        if self._response is not None:
            self._response.close()
            self._response = None

    def __iter__(self) -> Iterator[Reply]:
        return iter(self.read_event, None)

    def __enter__(self) -> EventStream:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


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
        return OperatorError(reply["error"], status, reply["nodes"])
    except (ValueError, KeyError, TypeError):
        return OperatorError(f"HTTP status {status}: {content[:200]!r}", status)


def _read_message(response: http.client.HTTPResponse) -> dict[str, str]:
    """Returns the fields of one server-sent event. A truncated one raises ConnectionError."""
    fields = {}
    while (line := response.readline()) != b"\n":
        if not line.endswith(b"\n"):
            raise ConnectionError("the event stream has ended")
        name, _, value = line[:-1].decode().partition(": ")
        fields[name] = value
    return fields
