"""Frames whose deliveries are lost, on real nodes. The test is the worker of every receiver."""

import sys
from collections import defaultdict

import pytest
from cluster_harness import wait_until
from frame_clients import make_payload, publish_frames, start_run
from local_cluster import RECEIVERS, SENDERS

import tfb

MAX_DELIVERY_COUNT = 3
SLOT_COUNT = 2
FARM_SLOT_COUNT = SLOT_COUNT * len(RECEIVERS)


class Workers:
    def __init__(self, cluster):
        self.receivers = defaultdict(list)  # Of each delivery, by the frame id.
        self.released_ids = []
        self._consumers = {
            name: tfb.FrameConsumer(cluster.get_data_directory(name)) for name in RECEIVERS
        }

    def acquire_frames(self):
        for name, consumer in self._consumers.items():
            while frame := consumer.acquire_frame(0):
                payloads = [bytes(piece) for piece in frame.pieces.values()]
                assert payloads == [make_payload(frame.frame_id)] * len(SENDERS)
                assert frame.is_possible_redelivery or frame.frame_id not in self.receivers
                self.receivers[frame.frame_id].append(name)
                yield frame

    def process_frames(self, corrupt_ids=()):
        for frame in self.acquire_frames():
            if frame.frame_id in corrupt_ids:
                frame.abandon_frame()
            else:
                self.released_ids.append(frame.frame_id)
                frame.release_frame()


def start_small_farm(cluster):
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace("slot_count = 64", f"slot_count = {SLOT_COUNT}"))
    cluster.restart_nodes(RECEIVERS)
    wait_until(lambda: len(cluster.select_records("receiver_registered")) == 2 * len(RECEIVERS))
    cluster.wait_for_status(lambda status: status["receivers"]["ready"] == len(RECEIVERS))
    return start_run(cluster), Workers(cluster)


def requeue_first_frames(cluster, producers, workers):
    """Fills every slot with a frame whose first delivery is lost. Returns their ids."""
    frame_ids = range(FARM_SLOT_COUNT)
    publish_frames(producers, frame_ids)

    # A receiver requeues frames only until half of its slots are free.
    def has_every_receiver_requeued():
        workers.process_frames(corrupt_ids=frame_ids)
        records = cluster.select_records("frame_returned", cause="requeued")
        has_requeued = {record["receiver"] for record in records} == set(RECEIVERS)
        return has_requeued and workers.receivers.keys() == set(frame_ids)

    wait_until(has_every_receiver_requeued)
    return frame_ids


def get_results(cluster):
    records = cluster.select_records("frame_released")
    return {record["frame_id"]: record["result"] for record in records}


def check_failed_frame(cluster, workers, frame_id):
    names = workers.receivers[frame_id]
    assert 2 * MAX_DELIVERY_COUNT <= len(names) <= 4 * MAX_DELIVERY_COUNT
    assert len(set(names)) >= 2
    path = cluster.get_data_directory(names[-1]) / "quarantine" / f"run-1-frame-{frame_id}.tfb"
    assert make_payload(frame_id) in path.read_bytes()


def test_corrupt_frames_in_every_slot_cost_no_later_frame(operator_cluster):
    producers, workers = start_small_farm(operator_cluster)
    corrupt_ids = requeue_first_frames(operator_cluster, producers, workers)
    healthy_ids = range(FARM_SLOT_COUNT, FARM_SLOT_COUNT + 20)
    for frame_id in healthy_ids:
        publish_frames(producers, [frame_id])
        wait_until(
            lambda frame_id=frame_id: (
                workers.process_frames(corrupt_ids) or frame_id in workers.released_ids
            )
        )

    expected = dict.fromkeys(corrupt_ids, "failed") | dict.fromkeys(healthy_ids, "reconstructed")
    wait_until(
        lambda: (
            workers.process_frames(corrupt_ids)
            or len(get_results(operator_cluster)) == len(expected)
        ),
        120,
    )
    assert get_results(operator_cluster) == expected
    for frame_id in corrupt_ids:
        check_failed_frame(operator_cluster, workers, frame_id)


def test_requeued_frames_survive_the_senders_buffers_and_a_restart_of_all_nodes(operator_cluster):
    producers, workers = start_small_farm(operator_cluster)
    frame_ids = requeue_first_frames(operator_cluster, producers, workers)
    operator_cluster.restart_nodes(SENDERS, wipes_disk=True)
    operator_cluster.restart_nodes(list(operator_cluster.nodes))

    wait_until(lambda: workers.process_frames() or len(workers.released_ids) >= len(frame_ids))
    operator_cluster.wait_for_status(
        lambda status: status["frames"]["reconstructed"] == len(frame_ids)
    )
    assert sorted(workers.released_ids) == list(frame_ids)
    wait_until(lambda: not list(operator_cluster.directory.glob("data/*/backups/*.tfb")))


def test_frames_that_one_process_always_loses_together_fail_only_on_a_second_receiver(
    operator_cluster,
):
    """No receiver can tell which of the two frames is the cause."""
    publish_frames(start_run(operator_cluster), range(2))
    workers = Workers(operator_cluster)
    held_frames = []

    def lose_both_frames():
        held_frames.extend(workers.acquire_frames())
        if len(held_frames) == 2:
            held_frames.pop().abandon_frame()
            held_frames.pop().abandon_frame()
        return get_results(operator_cluster)

    for frame_id, result in wait_until(lose_both_frames, 120).items():
        assert result == "failed"
        check_failed_frame(operator_cluster, workers, frame_id)


def test_interruption_after_the_builtin_next_causes_no_redelivery(operator_cluster):
    def raise_after_next(_frame, event, function):
        if event == "c_return" and function is next:
            raise InterruptedError

    operator_cluster.start_run(4, consumer_indexes=[1, 2, 3])
    frames = iter(tfb.FrameConsumer(operator_cluster.get_data_directory(RECEIVERS[0])))
    sys.setprofile(raise_after_next)  # The exception removes it.
    with pytest.raises(InterruptedError):
        next(frames)

    with next(frames) as frame:
        assert not frame.is_possible_redelivery
