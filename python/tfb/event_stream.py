"""The event stream of `tfb api`; see docs/operations/api.md."""

from __future__ import annotations

import functools
import http.client
import itertools
import json
import os
import queue
import signal
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from typing import Any

from tfb._atomic import RUN_ALL, defer_call

RETRY_PERIOD_S = 0.2
# Heartbeats are 2 s apart. One that is read within this time may have been buffered.
_BUFFERED_READ_DURATION_S = 0.1

# Returns a response that continues after an event id, and the position of its first message.
# The second argument is true if an established stream is resumed.
OpenFunction = Callable[["str | None", bool], tuple[http.client.HTTPResponse, str]]


def read_message(response: http.client.HTTPResponse) -> dict[str, str]:
    """Returns the fields of one server-sent event. A truncated one raises ConnectionError."""
    fields = {}
    while (line := response.readline()) != b"\n":
        if not line.endswith(b"\n"):
            raise ConnectionError("the event stream has ended")
        name, _, value = line[:-1].decode().partition(": ")
        fields[name] = value
    return fields


def _read_event_or_new_heartbeat(response: http.client.HTTPResponse) -> dict[str, str]:
    """Skips the buffered heartbeats: only a new one shows that no event is waiting behind it."""
    while True:
        start_time = time.monotonic()
        message = read_message(response)
        if "data" in message or time.monotonic() - start_time >= _BUFFERED_READ_DURATION_S:
            return message


class _MessageReader:
    """Reads one message for each request, on its own thread.

    No signal handler runs there, so none can leave a response partly consumed, or keep a
    reconnection from ending.
    """

    def __init__(
        self, open_stream: OpenFunction, response: http.client.HTTPResponse | None, after: str
    ) -> None:
        self._open_stream, self._response, self._last_event_id = open_stream, response, after
        self.results: list[dict[str, str] | Exception] = []  # At most one, until it is taken.
        # The items only wake a thread, so that an interrupted call may lose or repeat one.
        self._requests: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._completions: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._is_stopped = False
        self._process_id = os.getpid()
        self.thread = threading.Thread(target=self._serve_requests, daemon=True)

    def is_usable(self) -> bool:
        """False also in a forked child."""
        return not self._is_stopped and self._process_id == os.getpid()

    def wait_for_result(self) -> dict[str, str] | Exception:
        while not self.results:
            if self._is_stopped:  # By a signal handler, or by another thread.
                return {}
            if self._requests.empty():
                self._requests.put(None)
            self._completions.get()
        return self.results[0]

    def stop_reading(self) -> None:
        self._is_stopped = True
        self._requests.put(None)
        self._completions.put(None)

    def _serve_requests(self) -> None:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        while self._requests.get() is None and not self._is_stopped:
            if not self.results:
                try:
                    self.results.append(self._read_next_message())
                except Exception as error:
                    self._close_response()
                    self.results.append(error)
            if self._completions.empty():
                self._completions.put(None)
        self._close_response()

    def _read_next_message(self) -> dict[str, str]:
        if self._response is None:
            self._response, _ = self._open_stream(self._last_event_id, True)
        try:
            message = _read_event_or_new_heartbeat(self._response)
        except (OSError, http.client.HTTPException):
            self._close_response()
            time.sleep(RETRY_PERIOD_S)
            return {}
        if "data" in message:
            self._last_event_id = message["id"]
        return message

    def _close_response(self) -> None:
        if self._response is not None:
            self._response.close()
            self._response = None


class EventStream:
    """Yields each event once and in order, also through failovers and restarts of the server.

    Store `last_event_id` to continue in another process. After an OperatorError, or an exception
    from a signal handler, the next read resumes the stream.
    """

    def __init__(self, open_stream: OpenFunction, after: str | None) -> None:
        self._open_stream = open_stream
        self._close_count = 0
        response, self.last_event_id = open_stream(after, False)
        self._start_reader(response)

    def read_event(
        self, timeout_s: float = float("inf"), *, _close_count: int | None = None
    ) -> dict[str, Any] | None:
        """Returns None after `timeout_s`, up to 2.1 s late, or later while it reconnects."""
        # An iterator passes its own count. An interruption in a wrapper would lose the event.
        close_count = self._close_count if _close_count is None else _close_count
        deadline = time.monotonic() + timeout_s
        while self._close_count == close_count:
            if not self._reader.is_usable():
                self._start_reader(None)
                continue
            reader = self._reader
            message = reader.wait_for_result()
            if isinstance(message, Exception):
                reader.results.clear()
                raise message
            if "data" in message:
                event: dict[str, Any] = json.loads(message["data"])
                _ = RUN_ALL in itertools.chain(
                    defer_call(reader.results.clear),
                    defer_call(setattr, self, "last_event_id", message["id"]),
                )
                return event
            reader.results.clear()
            if time.monotonic() >= deadline:
                break
        return None

    def close(self) -> None:
        """Ends the current reads and iterations, also of other threads. A later one resumes."""
        self._close_count += 1
        self._reader.stop_reading()

    def _start_reader(self, response: http.client.HTTPResponse | None) -> None:
        reader = _MessageReader(self._open_stream, response, self.last_event_id)
        weakref.finalize(self, reader.stop_reading)
        reader.thread.start()
        self._reader = reader

    def __iter__(self) -> Iterator[dict[str, Any]]:
        return iter(functools.partial(self.read_event, _close_count=self._close_count), None)

    def __enter__(self) -> EventStream:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
