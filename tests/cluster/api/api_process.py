"""A `tfb api` process, and a client that checks each reply against the server's OpenAPI file."""

import http.client
import json
import socket
import subprocess
from contextlib import closing, contextmanager
from functools import cache

from cluster_harness import get_loopback_prefix, wait_until
from jsonschema import Draft202012Validator
from local_cluster import PROGRAM

import tfb

JSON_HEADERS = {"Content-Type": "application/json"}


@cache
def load_openapi():
    return json.loads(subprocess.check_output([PROGRAM, "api", "--openapi"]))


def validate_value(value, schema):
    Draft202012Validator({**schema, "components": load_openapi()["components"]}).validate(value)


def validate_component(value, name):
    validate_value(value, {"$ref": f"#/components/schemas/{name}"})


class CheckedOperator(tfb.Operator):
    def run_query(self, name, /, **arguments):
        return self.check_reply(name, "get", super().run_query(name, **arguments))

    def run_command(self, name, /, request_id=None, **arguments):
        arguments.setdefault("timeout", 60)
        return self.check_reply(name, "post", super().run_command(name, request_id, **arguments))

    @staticmethod
    def check_reply(name, method, reply):
        operation = load_openapi()["paths"]["/api/v1/" + name.replace(" ", "/")][method]
        validate_value(
            reply, operation["responses"]["200"]["content"]["application/json"]["schema"]
        )
        return reply


class ApiProcess:
    def __init__(self, cluster, roles=(), port=7480):
        """The server has a token for each of `roles`."""
        self.cluster = cluster
        self.address = (f"{get_loopback_prefix()}.20", port)
        self.url = "http://{}:{}".format(*self.address)
        self.options = [
            "--config",
            cluster.cluster_file,
            "--listen",
            self.url.removeprefix("http://"),
        ]
        self.tokens = {}
        for role in roles:
            path = cluster.directory / f"{role}.token"
            subprocess.run([PROGRAM, "key", "generate", path], check=True)
            self.tokens[role] = path.read_text().strip()
            self.options += [f"--{role}-token-file", path]
        self.operator = CheckedOperator(self.url, self.tokens.get("operator"))
        self.start_server()

    def start_server(self):
        self.process = self.cluster.start_program(PROGRAM, "api", *self.options)

        def is_listening():
            assert self.process.poll() is None
            try:
                return self.send_request("GET", "/api/v1/openapi.json")[0] == 200
            except ConnectionError:
                return False

        wait_until(is_listening)

    def kill_server(self):
        self.process.kill()
        self.process.wait()

    @contextmanager
    def open_request(self, method, path, body=None, headers=None):
        with closing(http.client.HTTPConnection(*self.address, timeout=60)) as connection:
            connection.request(method, path, body, headers or {})
            yield connection.getresponse()

    def open_connection(self, content):
        connection = socket.create_connection(self.address, timeout=60)
        connection.sendall(content)
        return connection

    def send_request(self, *arguments, **keywords):
        """Returns the status and the JSON body."""
        with self.open_request(*arguments, **keywords) as response:
            return parse_response(response)


def format_request(path, arguments=None, headers=""):
    """A query, or with `arguments` a command. Each of `headers` ends with CRLF."""
    method, body = ("GET", "") if arguments is None else ("POST", json.dumps(arguments))
    return (
        f"{method} /api/v1/{path} HTTP/1.1\r\nHost: localhost\r\n{headers}"
        f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}"
    ).encode()


def read_response(connection, method="GET"):
    response = http.client.HTTPResponse(connection, method=method)
    response.begin()
    return parse_response(response)


def parse_response(response):
    reply = json.loads(response.read())
    if response.status != 200:
        validate_component(reply, "error")
    return response.status, reply


def read_events_until(stream, text):
    """Returns the events up to the first whose message has `text`."""
    events = []
    while not events or text not in events[-1]["message"]:
        event = stream.read_event(timeout_s=60)
        assert event is not None, f"no event has {text!r}"
        events.append(event)
    return events
