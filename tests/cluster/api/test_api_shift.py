"""Run control through `tfb api` and tfb.Operator, on a real cluster."""

import gzip
import json
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from api_process import ApiProcess, CheckedOperator, read_events_until, validate_component
from cluster_harness import wait_until
from local_cluster import RECEIVERS, SCHEDULERS, SENDERS

import tfb

EVENT_TYPES = {
    "leader_elected", "sender_registered", "receiver_registered", "run_changed", "senders_changed",
    "receiver_changed", "operator_command", "condition_observed",
}  # fmt: skip


def check_against_ledger(cluster, events, first_index=0):
    """The command line's export is the independent record of what happened."""
    types = EVENT_TYPES | ({event["type"] for event in events} - {"frame_released"})
    end_index = events[-1]["record"]["index"] + 1
    records = map(json.loads, cluster.run_operator("ledger", "export").splitlines())
    assert [event["record"] for event in events if event["type"] in types] == [
        record
        for record in records
        if first_index <= record["index"] < end_index and record["type"] in types
    ]


def list_commands(cluster, text):
    records = cluster.select_records("operator_command")
    return [record for record in records if text in record["description"]]


def replace_leader(cluster, operator):
    leader = wait_until(
        lambda: (
            (status := operator.get_status())["tolerated_failure_count"] == 1 and status["leader"]
        )
    )
    cluster.kill_node(leader)
    wait_until(lambda: operator.get_status()["leader"] not in (leader, None))
    cluster.start_node(leader)


def test_shift_survives_a_leader_kill_and_a_server_restart(operator_cluster):
    cluster, frame_count = operator_cluster, 300
    api = ApiProcess(cluster, ["viewer", "operator"])
    operator = api.operator
    with operator.stream_events(after="0") as stream, ThreadPoolExecutor() as pool:
        events = pool.submit(read_events_until, stream, "end-of-shift")
        assert operator.start_run(wait=True)["run"]["run_id"] == 1
        cluster.write_plan(len(SENDERS), len(RECEIVERS), frame_count, [])
        for index, name in enumerate(SENDERS):
            cluster.start_emulator("readout", index, cluster.get_data_directory(name))
        for index in range(len(RECEIVERS)):
            cluster.start_consumer(index)
        cluster.release_emulators()
        wait_until(lambda: operator.get_status()["frames"]["saved"] > 0)

        assert operator.drain_receivers("receiver-0", force=True)["message"] == "draining"
        replace_leader(cluster, operator)
        api.kill_server()
        undrain = pool.submit(operator.undrain_receivers, label=["rack=a"])
        cluster.run_json("capacity", "receiver-3", "--hz", 90, "--timeout", 30)
        api.start_server()
        undrain.result()

        wait_until(lambda: operator.get_run_report()["total"] == frame_count)
        operator.exclude_senders("sender-1")
        operator.stop_run(last_frame_id=frame_count - 1, wait=True)
        wait_until(lambda: operator.get_run_report()["is_final"])
        operator.run_command("capacity", "end-of-shift", receivers=["receiver-3"], hz=100)
        events = events.result()

    check_against_ledger(cluster, events)
    for event in events:
        validate_component(event, "stream_event")
    assert any("lost leadership" in event["message"] for event in events)
    assert any("--hz 90" in event["message"] for event in events)

    saved_id = operator.run_query("frames", outcome="saved", limit=1)["frames"][0]["frame_id"]
    for name, arguments, options in [
        ("run report", {"ranges": True}, ["--ranges"]),
        ("run list", {}, []),
        ("frames", {"first": 5, "last": 9}, ["--first", 5, "--last", 9]),
        ("frames", {"id": saved_id}, ["--id", saved_id]),
        ("frames", {"waiting": True}, ["--waiting"]),
    ]:
        reply = operator.run_query(name, **arguments)
        del reply["answer"]
        assert reply == cluster.run_json(*name.split(), *options)
    assert operator.run_query("targets") == cluster.run_json("config", "targets")
    assert operator.run_query("config")["cluster_id"] == "operator-test"
    assert operator.run_query("events", limit=2)["is_truncated"]
    assert len(operator.run_query("replica list")["replicas"]) == len(SCHEDULERS)
    assert len(operator.get_status(nodes=True)["receiver_nodes"]) == len(RECEIVERS)
    assert "scheduler" in {finding["category"] for finding in operator.get_diagnosis()["findings"]}
    lines = cluster.run_operator("ledger", "export", "--run-id", "1").splitlines()
    assert list(operator.export_ledger(run_id=1, limit=200)) == list(map(json.loads, lines))


def test_request_id_has_one_effect_across_servers_and_leaders(operator_cluster):
    cluster = operator_cluster
    api, other_api = ApiProcess(cluster), ApiProcess(cluster, port=7481)
    operator = CheckedOperator([api.url, other_api.url])
    operator.start_run(request_id="start", wait=True)
    operator.stop_run(wait=True)
    operator.drain_receivers("receiver-0", request_id="drain")
    operator.undrain_receivers("receiver-0")
    api.kill_server()
    replace_leader(cluster, operator)

    operator.start_run(request_id="start")
    assert operator.drain_receivers("receiver-0", request_id="drain")["warnings"]

    status = operator.get_status()
    assert (status["run"]["run_id"], status["run"]["state"]) == (1, "stopped")
    assert status["receivers"]["draining"] == 0
    assert len(list_commands(cluster, 'request_id="start"')) == 1
    assert len(list_commands(cluster, 'request_id="drain"')) == 1
    # With other arguments, it is another request.
    operator.drain_receivers("receiver-1", request_id="drain")
    assert operator.get_status()["receivers"]["draining"] == 1
    assert len(list_commands(cluster, 'request_id="drain"')) == 2


def test_command_whose_server_dies_is_repeated_without_a_second_effect(operator_cluster):
    cluster = operator_cluster
    api = ApiProcess(cluster)
    cluster.start_run(20, consumer_indexes=[])
    cluster.wait_for_status(lambda status: status["frames"]["saved"] > 0)
    with ThreadPoolExecutor() as pool:
        drain = pool.submit(api.operator.drain_receivers, "*", force=True, wait=True)
        wait_until(lambda: list_commands(cluster, "drain"))
        api.kill_server()
        api.start_server()
        assert not drain.done()
        for index in range(len(RECEIVERS)):
            cluster.start_consumer(index)
        drain.result()
    assert len(list_commands(cluster, "drain")) == 1


def test_refusal_and_outage_have_their_own_statuses(operator_cluster):
    cluster = operator_cluster
    api = ApiProcess(cluster)
    assert api.operator.run_query("ready")["is_ready"]
    with pytest.raises(tfb.OperatorError) as refusal:
        api.operator.run_command("retire", receivers=["receiver-2"])
    assert (refusal.value.status, refusal.value.nodes) == (409, ["receiver-2"])
    for position in ["1-1", "1000000-1"]:
        with pytest.raises(tfb.OperatorError, match="does not have the position") as refusal:
            api.operator.stream_events(after=position)
        assert refusal.value.status == 409

    assert api.send_request("GET", f"/api/v1/events/stream?after=1000000-{2**62}")[0] == 503

    with api.operator.stream_events() as stream:
        for name in SCHEDULERS[:2]:
            cluster.nodes[name].send_signal(signal.SIGSTOP)
        wait_until(lambda: api.operator.get_status()["answer"]["quality"] == "outdated")
        assert api.send_request("GET", "/api/v1/ready")[0] == 503
        with pytest.raises(tfb.OperatorError) as outage:
            api.operator.drain_receivers("receiver-0", timeout=0.1)
        assert outage.value.status == 503
        for name in SCHEDULERS[:2]:
            cluster.nodes[name].send_signal(signal.SIGCONT)
        request_id = outage.value.request_id
        api.operator.drain_receivers("receiver-0", request_id=request_id)
        first_index = int(stream.last_event_id.partition("-")[0])
        check_against_ledger(cluster, read_events_until(stream, request_id), first_index)
    assert first_index > 0


def test_stream_reports_archived_records_as_a_gap(operator_cluster):
    cluster = operator_cluster
    operator = ApiProcess(cluster).operator
    cluster.start_run(5)
    cluster.finish_run(5)
    operator.start_run(wait=True)
    for name in SCHEDULERS:
        wait_until(
            lambda name=name: (
                cluster.run_command("run", "report", "--run-id", 2, "--replica", name).returncode
                == 0
            )
        )
    for name in SCHEDULERS:
        cluster.nodes[name].terminate()
        cluster.nodes[name].wait()
    for name in SCHEDULERS:
        archive = cluster.directory / f"archive-{name}"
        cluster.run_json(
            "ledger", "archive", "--name", name, "--before-run", 2, "--output-directory", archive
        )
    for name in SCHEDULERS:
        cluster.start_node(name)

    with operator.stream_events(after="0") as stream:
        gap, start = read_events_until(stream, "run 2 is running")
    validate_component(gap, "stream_event")
    assert gap["record"] == {
        "index": 0,
        "type": "records_missing",
        "count": start["record"]["index"],
    }
    page = operator.run_query("ledger export", first_index=1)
    assert page["records"][0] == {**gap["record"], "index": 1, "count": gap["record"]["count"] - 1}
    assert page["answer"]["quality"] == "incomplete"
    assert operator.run_query("ledger export")["answer"]["quality"] == "complete"


def test_stalled_viewer_delays_no_other_and_loses_no_event(operator_cluster):
    """The events exceed the socket's buffers, the shared window and two pages."""
    cluster, viewer_count, command_count = operator_cluster, 100, 600
    api = ApiProcess(cluster)
    operator = tfb.Operator(api.url)

    def set_capacity(index):
        operator.run_command("capacity", receivers=["*"], hz=100 + index, timeout=30)

    def fetch_status_time(_):
        headers = {"Cache-Control": "max-age=3600"}
        return api.send_request("GET", "/api/v1/status", None, headers)[1]["answer"]["unix_time_us"]

    with ExitStack() as stack, ThreadPoolExecutor(16) as pool:
        assert len(set(pool.map(fetch_status_time, range(viewer_count)))) == 1
        stalled, *streams = (
            stack.enter_context(operator.stream_events("0")) for _ in range(viewer_count)
        )
        api.operator.drain_receivers("receiver-0", request_id="first-command")
        first_events = [read_events_until(stream, "first-command") for stream in streams]
        assert first_events == first_events[:1] * len(streams)
        for stream in streams[1:]:
            stream.close()

        list(pool.map(set_capacity, range(1, command_count)))
        api.operator.undrain_receivers("receiver-0", request_id="last-command")
        events = first_events[0] + read_events_until(streams[0], "last-command")
        assert len(events) > 4 * command_count
        assert read_events_until(stalled, "last-command") == events
        assert (
            read_events_until(stack.enter_context(operator.stream_events("0")), "last-command")
            == events
        )
    check_against_ledger(cluster, events)

    path = "/api/v1/ledger/export?limit=100"
    with api.open_request("GET", path, None, {"Accept-Encoding": "gzip"}) as response:
        records = json.loads(gzip.decompress(response.read()))["records"]
    assert records == api.send_request("GET", path)[1]["records"]
