"""Commands, streams and exports of `tfb api` whose client, nodes or replicas go away."""

import http.client
import signal
import socket
from contextlib import ExitStack

import pytest
from api_process import JSON_HEADERS, ApiProcess, format_request, read_response
from cluster_harness import wait_until
from decision_loss import force_recovery, stop_survivor
from local_cluster import SCHEDULERS

import tfb


def test_start_whose_client_has_gone_begins_no_run(operator_cluster):
    cluster = operator_cluster
    api = ApiProcess(cluster)
    cluster.kill_node("sender-1")
    cluster.wait_for_status(lambda status: status["senders"]["up"] == 1)
    status, reply = api.send_request(
        "POST", "/api/v1/run/start", '{"wait": true, "timeout": 1}', JSON_HEADERS
    )
    assert (status, reply["is_deferred"]) == (503, True)

    request = format_request("run/start", {"run_id": 7, "wait": True, "timeout": 600})
    with api.open_connection(request) as connection:
        # The server sees the same as after a close, and its reply shows the command's end.
        connection.shutdown(socket.SHUT_WR)
        assert "cancelled" in read_response(connection)[1]["error"]
    cluster.start_node("sender-1")
    assert api.operator.start_run(wait=True)["run"]["run_id"] == 1


def test_repetition_is_recognized_by_its_meaning_and_without_its_nodes(operator_cluster):
    cluster = operator_cluster
    operator = ApiProcess(cluster).operator
    operator.run_command("capacity", "first", receivers=["receiver-0", "receiver-1"], hz=5)
    operator.run_command("capacity", receivers=["*"], hz=100)
    operator.run_command("capacity", "first", receivers=["receiver-1", "receiver-0"], hz=5.0)
    assert {node["capacity_hz"] for node in operator.get_status(nodes=True)["receiver_nodes"]} == {
        100
    }

    message = operator.start_run(request_id="start", senders=["sender-1"], wait=True)["message"]
    cluster.replace_in_cluster_file("sender-[0-1]", "other-[0-1]")
    assert operator.start_run(request_id="start", senders=["sender-1"])["message"] == message
    with pytest.raises(tfb.OperatorError, match="no node of that role matches sender-1"):
        operator.start_run(request_id="other", senders=["sender-1"])


def test_stream_ends_without_a_leader(operator_cluster):
    api = ApiProcess(operator_cluster)
    wait_until(lambda: api.send_request("GET", "/api/v1/ready")[0] == 200)
    with api.open_request("GET", "/api/v1/events/stream") as response:
        assert response.status == 200
        for name in SCHEDULERS[:2]:
            operator_cluster.kill_node(name)
        wait_until(lambda: not response.readline())


def test_resuming_event_source_is_told_to_retry_without_a_leader(operator_cluster):
    api = ApiProcess(operator_cluster)
    for name in SCHEDULERS:
        operator_cluster.kill_node(name)
    accept, position = "Accept: text/event-stream\r\n", "Last-Event-ID: 0\r\n"
    with ExitStack() as stack:
        resuming, *others = [
            stack.enter_context(api.open_connection(format_request("events/stream", None, headers)))
            for headers in (accept + position, accept, position)
        ]
        response = http.client.HTTPResponse(resuming)
        response.begin()
        assert (response.status, response.read()) == (200, b"retry: 1000\n\n")
        assert response.headers["Content-Type"] == "text/event-stream"
        assert [read_response(connection)[0] for connection in others] == [503, 503]


def test_established_stream_raises_no_error_without_a_leader(operator_cluster):
    api = ApiProcess(operator_cluster)
    wait_until(lambda: api.send_request("GET", "/api/v1/ready")[0] == 200)
    with tfb.Operator(api.url, retry_timeout_s=0).stream_events() as stream:
        stream.close()  # The next read resumes it.
        for name in SCHEDULERS:
            operator_cluster.kill_node(name)
        assert stream.read_event(timeout_s=0) is None


def test_streams_resume_together_beside_a_silent_follower(operator_cluster):
    """One at a time, they would need over 30 s."""
    api = ApiProcess(operator_cluster)
    for index in range(60):
        api.operator.run_command("capacity", receivers=["*"], hz=1 + index)
    operator_cluster.nodes[operator_cluster.list_followers()[0]].send_signal(signal.SIGSTOP)
    with ExitStack() as stack:
        connections = [
            stack.enter_context(api.open_connection(format_request(f"events/stream?after={index}")))
            for index in range(250)
        ]
        for connection in reversed(connections):
            connection.settimeout(15)
            response = http.client.HTTPResponse(connection)
            response.begin()
            assert response.status == 200


def test_later_pages_keep_the_range_and_the_history_of_the_first(operator_cluster):
    api = ApiProcess(operator_cluster)

    def fetch_page(**arguments):
        return api.operator.run_query("ledger export", **{"limit": 2, **arguments})

    first_page = fetch_page(since="1h", until="0s")
    api.operator.drain_receivers("receiver-0")
    # A smaller age has the effect of the time that passes between two pages.
    page = fetch_page(since="0s", first_index=first_page["next_index"])
    assert [record["index"] for record in page["records"]] == [2, 3]
    assert fetch_page(since="0s", first_index=page["next_index"])["records"][0]["index"] == 4
    records = fetch_page(since="0s", until="0s", cursor=first_page["next_cursor"], limit=1000)[
        "records"
    ]
    assert records[:2] == page["records"]
    assert "operator_command" not in {record["type"] for record in records}

    _, times = first_page["next_cursor"].split("_", 1)
    status, reply = api.send_request("GET", f"/api/v1/ledger/export?cursor=2-1_{times}")
    assert (status, "forced recovery" in reply["error"]) == (409, True)
    assert api.send_request("GET", "/api/v1/ledger/export?first_index=1000000")[0] == 503


def test_export_ends_where_the_ledger_ended_at_its_first_page(operator_cluster):
    operator = ApiProcess(operator_cluster).operator
    records = operator.export_ledger(limit=1)
    assert next(records)["index"] == 0
    operator.drain_receivers("receiver-0")
    record_types = {record["type"] for record in records}
    assert record_types
    assert "operator_command" not in record_types


def test_export_fails_if_a_forced_recovery_has_replaced_the_end_of_its_range(operator_cluster):
    operator = ApiProcess(operator_cluster).operator
    stop_survivor(operator_cluster)
    for hz in range(100, 104):
        operator.run_command("capacity", receivers=["*"], hz=hz)
    records = operator.export_ledger(limit=1)
    next(records)
    force_recovery(operator_cluster)
    for hz in range(200, 208):
        operator.run_command("capacity", receivers=["*"], hz=hz)
    with pytest.raises(tfb.OperatorError, match="forced recovery"):
        list(records)


def test_age_applies_to_an_export_from_the_index_of_a_record(operator_cluster):
    operator = ApiProcess(operator_cluster).operator
    operator.drain_receivers("receiver-0")
    operator.drain_receivers("receiver-1")
    assert next(operator.export_ledger(first_index=1, since="1h"))["index"] == 1
    assert 1 not in [
        record["index"] for record in operator.export_ledger(first_index=1, since="0s")
    ]


def test_export_fails_if_a_forced_recovery_has_replaced_its_records(operator_cluster):
    api = ApiProcess(operator_cluster)

    def write_records(hz, command_count):
        for index in range(command_count):
            api.operator.run_command("capacity", receivers=["*"], hz=hz + index)

    stop_survivor(operator_cluster)
    write_records(hz=100, command_count=4)
    page = api.operator.run_query("ledger export", limit=len(operator_cluster.export_ledger()) - 1)
    force_recovery(operator_cluster)
    write_records(hz=200, command_count=8)

    with pytest.raises(tfb.OperatorError) as refusal:
        api.operator.run_query("ledger export", cursor=page["next_cursor"])
    assert refusal.value.status == 409
    answer = api.operator.run_query("ledger export", first_index=page["next_index"])["answer"]
    assert answer["quality"] == "incomplete"
    assert "a recovery has replaced the records" in answer["warnings"][0]

    page = api.operator.run_query("ledger export", limit=len(operator_cluster.export_ledger()) - 1)
    last_page = api.operator.run_query("ledger export", cursor=page["next_cursor"])
    assert page["answer"]["quality"] == last_page["answer"]["quality"] == "complete"
