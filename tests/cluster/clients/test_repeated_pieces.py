"""A readout that repeats frame ids while its sender is down."""

import shutil

import pytest
from cluster_harness import wait_until
from frame_clients import (
    consume_until_final,
    open_producer,
    publish_frames,
    publish_pieces,
    start_run,
    wait_for_outcomes,
)
from local_cluster import RECEIVERS, SENDERS

import tfb


def release_pieces(cluster, producer):
    """Reconstructs frames, and polls the events, until `producer` holds no piece."""
    consumers = [tfb.FrameConsumer(cluster.get_data_directory(name)) for name in RECEIVERS]

    def are_all_pieces_released():
        for frame in filter(None, [consumer.acquire_frame(0) for consumer in consumers]):
            frame.release_frame()
        producer.poll_events()
        return not producer.get_held_pieces()

    wait_until(are_all_pieces_released)
    for consumer in consumers:
        consumer.close()


def complete_run(cluster, run_id):
    """Its only frame is reconstructed, and its events are polled."""
    cluster.run_json("run", "start", "--wait", "--run-id", run_id, "--first-frame-id", 0)
    producers = [open_producer(cluster, name) for name in SENDERS]
    for producer in producers:
        assert producer.publish_piece(run_id, 0, [(0, 1)])
    cluster.run_json("run", "stop", "--last-frame-id", 0, "--wait")
    consumers = [tfb.FrameConsumer(cluster.get_data_directory(name)) for name in RECEIVERS]

    def are_all_pieces_released():
        for frame in filter(None, [consumer.acquire_frame(0) for consumer in consumers]):
            frame.release_frame()
        for producer in producers:
            producer.poll_events()
        return not any(producer.get_held_pieces() for producer in producers)

    wait_until(are_all_pieces_released)
    for client in producers + consumers:
        client.close()


@pytest.mark.parametrize(
    ("stop_method", "run_id", "is_state_lost"),
    [("terminate", 1, False), ("kill", 1, False), ("kill", 2, False), ("kill", 2, True)],
)
def test_piece_that_repeats_a_released_one_is_a_duplicate(
    operator_cluster, stop_method, run_id, is_state_lost
):
    producers = start_run(operator_cluster)
    publish_frames(producers, range(4))
    release_pieces(operator_cluster, producers[0])
    if run_id != 1:  # The repeats belong to run 1, whichever id of the series they carry.
        operator_cluster.run_json("run", "restart", "--run-id", run_id)
    sender = operator_cluster.nodes[SENDERS[0]]
    getattr(sender, stop_method)()
    sender.wait()
    if is_state_lost:
        (operator_cluster.get_data_directory(SENDERS[0]) / "sender.state").unlink()
    for frame_id in range(4):
        assert producers[0].publish_piece(run_id, frame_id, [(0, 1)])
    operator_cluster.start_node(SENDERS[0])

    assert wait_for_outcomes(producers[0], 4) == dict.fromkeys(range(4), "duplicate_piece")


@pytest.mark.parametrize(
    ("state", "has_higher_run", "stray_ids"),
    [
        ("kept", False, []),
        ("lost", False, []),
        ("kept", True, []),
        ("kept", False, [1_000_000]),
        ("lost", False, [1_000_000]),
        ("restored", False, [1_000_000]),
    ],
)
def test_pieces_that_were_sent_after_the_copy_of_a_restored_buffer_are_unknown(
    operator_cluster, tmp_path, state, has_higher_run, stray_ids
):
    if has_higher_run:
        complete_run(operator_cluster, 100)
    operator_cluster.run_json("run", "start", "--wait", "--run-id", 1, "--first-frame-id", 0)
    producers = [open_producer(operator_cluster, name) for name in SENDERS]
    publish_frames(producers, [0, *stray_ids])
    if stray_ids:  # The copy must be from after the release.
        release_pieces(operator_cluster, producers[0])
    path = operator_cluster.get_data_directory(SENDERS[0]) / "pieces.buffer"
    operator_cluster.stop_node(SENDERS[0])
    publish_pieces(producers, range(1, 4))
    shutil.copyfile(path, tmp_path / "backup")
    shutil.copyfile(path.with_name("sender.state"), tmp_path / "state")
    operator_cluster.start_node(SENDERS[0])
    assert wait_for_outcomes(producers[0], 3) == dict.fromkeys(range(1, 4), "saved")
    expected_ids = [1, 2, 3] if stray_ids else [0, 1, 2, 3]
    assert consume_until_final(operator_cluster) == expected_ids
    release_pieces(operator_cluster, producers[0])
    producers[0].close()
    operator_cluster.stop_node(SENDERS[0])
    shutil.copyfile(tmp_path / "backup", path)
    if state == "lost":
        path.with_name("sender.state").unlink()
    elif state == "restored":
        shutil.copyfile(tmp_path / "state", path.with_name("sender.state"))
    operator_cluster.start_node(SENDERS[0])

    producer = open_producer(operator_cluster, SENDERS[0])
    expected = {frame_id: "unknown" if frame_id > 0 else "saved" for frame_id in expected_ids}
    assert wait_for_outcomes(producer, len(expected_ids)) == expected


@pytest.mark.parametrize("restarted_senders", [[], SENDERS[:1]])
def test_repeated_piece_of_a_dropped_frame_is_a_duplicate(operator_cluster, restarted_senders):
    producer, other_producer = start_run(operator_cluster)
    assert other_producer.skip_frame(1, 0)
    publish_frames([producer], [0], expected_outcome="missing_piece")
    operator_cluster.restart_nodes(restarted_senders)

    publish_pieces([producer], [0])
    assert wait_for_outcomes(producer, 1) == {0: "duplicate_piece"}
