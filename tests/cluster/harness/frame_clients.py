"""Readouts and workers that run in the test's own process."""

from cluster_harness import wait_until
from local_cluster import RECEIVERS, SENDERS

import tfb


def make_payload(frame_id):
    return f"payload of frame {frame_id:08}".encode()


def open_producer(cluster, name):
    return tfb.PieceProducer(cluster.get_data_directory(name))


def open_producers(stack, cluster):
    return [stack.enter_context(tfb.PieceProducer(cluster.get_data_directory(n))) for n in SENDERS]


def start_run(cluster, names=SENDERS):
    cluster.run_json("run", "start", "--first-frame-id", 0, "--wait")
    return [open_producer(cluster, name) for name in names]


def publish_pieces(producers, frame_ids):
    for frame_id in frame_ids:
        for producer in producers:
            loan = producer.loan_buffer(len(make_payload(frame_id)))
            loan.payload[:] = list(make_payload(frame_id))
            assert producer.publish_loan(1, frame_id, loan)


def publish_empty_pieces(producers, frame_ids):
    for frame_id in frame_ids:
        for producer in producers:
            producer.publish_piece(1, frame_id, [])


def wait_for_outcomes(producer, count):
    outcomes = {}

    def has_all_outcomes():
        events = producer.poll_events()
        outcomes.update((event.frame_id, event.outcome) for event in events if not event.is_release)
        return len(outcomes) == count

    wait_until(has_all_outcomes)
    return outcomes


def publish_frames(producers, frame_ids, expected_outcome="saved"):
    publish_pieces(producers, frame_ids)
    for producer in producers:
        outcomes = wait_for_outcomes(producer, len(frame_ids))
        assert outcomes == dict.fromkeys(frame_ids, expected_outcome)


def consume_until_final(cluster):
    """Stops the run. Returns the ids of the delivered frames, whose bytes it verifies."""
    consumers = [tfb.FrameConsumer(cluster.get_data_directory(name)) for name in RECEIVERS]
    frame_ids = []

    def consume_frames(report):
        for consumer in consumers:
            while frame := consumer.acquire_frame(timeout_s=0):
                payloads = {bytes(piece) for piece in frame.pieces.values()}
                assert payloads == {make_payload(frame.frame_id)}
                frame_ids.append(frame.frame_id)
                frame.release_frame()
        return report["is_final"]

    cluster.run_json("run", "stop", "--wait")
    cluster.wait_for_output(["run", "report"], consume_frames)
    return sorted(frame_ids)
