"""What readouts, operators and hosts do to a sender and its files."""

import shutil

import pytest
from cluster_harness import PROGRAM_DIRECTORY, make_event, wait_until
from frame_clients import (
    consume_until_final,
    make_payload,
    open_producer,
    publish_frames,
    publish_pieces,
    start_run,
    wait_for_outcomes,
)
from local_cluster import RECEIVERS, SCHEDULERS, SENDERS

import tfb


def test_wrapped_frame_ids_are_counted_and_diagnosed(operator_cluster):
    producers = start_run(operator_cluster)
    publish_frames(producers, range(10))
    repeated_ids = []

    def find_active_finding():
        publish_frames(producers, range(10), "duplicate_piece")
        repeated_ids.extend(range(10))
        findings = operator_cluster.run_json("diagnose", exit_status=None)["findings"]
        active_findings = {item["cause"]: item for item in findings if item["is_active"]}
        return active_findings.get("pieces_discarded", {}).get("nodes") == SENDERS

    wait_until(find_active_finding)
    report = operator_cluster.wait_for_output(
        ["run", "report"], lambda report: report["discarded_frames"] == len(repeated_ids)
    )
    assert report["live_fraction"] == pytest.approx(10 / (10 + len(repeated_ids)))
    status = operator_cluster.wait_for_status(lambda item: not item["senders"]["discarding_nodes"])
    assert status["frames"]["discarded_pieces"]["duplicate_piece"] == 2 * len(repeated_ids)


def test_readout_gets_the_ledgers_outcome_after_17000_stray_ids(operator_cluster):
    first, second = start_run(operator_cluster)
    publish_frames([first, second], [0, 1])
    second.report_overflow(1, 2)
    second.skip_frame(1, 3)
    wait_for_outcomes(second, 2)
    for first_id in range(10**6, 10**6 + 34_000, 2000):
        for frame_id in range(first_id, first_id + 2000, 2):
            second.skip_frame(1, frame_id)
        wait_for_outcomes(second, 1000)
    operator_cluster.kill_node(SENDERS[0], wipes_disk=True)
    operator_cluster.start_node(SENDERS[0])
    first = open_producer(operator_cluster, SENDERS[0])

    publish_pieces([first], [2, 3])

    assert wait_for_outcomes(first, 2) == {2: "sender_overflow", 3: "missing_piece"}
    publish_frames([first], [0], "duplicate_piece")


def test_piece_that_changes_in_a_stopped_senders_file_is_never_delivered(operator_cluster):
    publish_frames(start_run(operator_cluster), range(4))
    operator_cluster.kill_node(SENDERS[0])
    with (operator_cluster.get_data_directory(SENDERS[0]) / "pieces.buffer").open("r+b") as file:
        file.seek(file.read().index(make_payload(2)))
        file.write(make_payload(7))
    operator_cluster.restart_nodes(RECEIVERS, wipes_disk=True)
    operator_cluster.start_node(SENDERS[0])

    assert consume_until_final(operator_cluster) == [0, 1, 3]
    report = operator_cluster.run_json("run", "report")
    assert (report["lost"], report["discarded_pieces"]["corrupt"]) == (1, 1)


def test_deleted_data_directory_is_restored_with_its_pieces(operator_cluster):
    producers = start_run(operator_cluster)
    publish_frames(producers, range(4))
    shutil.rmtree(operator_cluster.get_data_directory(SENDERS[0]))
    old_producer, producers[0] = producers[0], open_producer(operator_cluster, SENDERS[0])
    with pytest.raises(tfb.TfbError, match="deleted or replaced"):
        publish_pieces([old_producer], [4])
    assert wait_for_outcomes(producers[0], 4) == dict.fromkeys(range(4), "saved")
    operator_cluster.restart_nodes(RECEIVERS, wipes_disk=True)

    assert consume_until_final(operator_cluster) == [0, 1, 2, 3]


def test_successor_starts_while_the_killed_sender_still_has_its_lock(operator_cluster):
    producers = start_run(operator_cluster)
    predecessor = operator_cluster.nodes[SENDERS[0]]
    operator_cluster.start_node(SENDERS[0])
    publish_frames(producers, range(4))
    predecessor.kill()
    publish_frames(producers, range(4, 8))


def test_sender_with_a_fully_written_ring_of_huge_pages_restarts_at_once(run_scenario):
    run_scenario(
        make_event(7.5, "kill", "senders:0", 0.001),
        senders=[{"count": 1, "piece_bytes": 400_000, "ring_duration_s": 7}],
        duration_s=8,
    )


def test_readout_in_a_container_with_another_clock_and_no_boot_id(operator_cluster):
    operator_cluster.run_json("run", "start", "--exclude-senders", SENDERS[1], "--wait")
    container = ["unshare", "--time", "--monotonic=-10", "--mount", "--pid", "--kill-child"]
    script = 'mount -t tmpfs tmpfs /proc/sys/kernel && exec "$@"'
    command = [*container, "sh", "-c", script, "sh", PROGRAM_DIRECTORY / "example-readout"]
    directory = operator_cluster.get_data_directory(SENDERS[0])
    assert operator_cluster.start_program(*command, directory, 20).wait(timeout=60) == 0


def test_slot_bytes_is_raised_and_a_sender_appended_while_workers_run(operator_cluster):
    consumers = [tfb.FrameConsumer(operator_cluster.get_data_directory(name)) for name in RECEIVERS]
    text = operator_cluster.cluster_file.read_text().replace(
        "slot_bytes = 4096", "slot_bytes = 8192"
    )
    group = text[text.index("[[sender_group]]") : text.index("[[receiver_group]]")]
    group = group.replace("[0-1]", "2").replace("[14-15]", "20")
    operator_cluster.cluster_file.write_text(text + group)
    operator_cluster.restart_nodes(SCHEDULERS + RECEIVERS)
    operator_cluster.start_node("sender-2")

    publish_frames(start_run(operator_cluster, [*SENDERS, "sender-2"]), range(4))

    consumers.clear()
    assert consume_until_final(operator_cluster) == [0, 1, 2, 3]
