"""A readout that reopens its producer, gets a signal, or is replaced by a replay."""

import ctypes
import signal
import sys

import pytest
from cluster_harness import RECORDING_SAMPLE, wait_until
from frame_clients import open_producer, publish_pieces
from local_cluster import SENDERS

import tfb


def test_producer_closes_while_the_traceback_of_its_error_exists(operator_cluster):
    producer = open_producer(operator_cluster, SENDERS[0])
    loans = [producer.loan_buffer(1)]
    operator_cluster.kill_node(SENDERS[0])
    (operator_cluster.get_data_directory(SENDERS[0]) / "producer.fifo").unlink()
    operator_cluster.start_node(SENDERS[0])

    def get_publication_error():
        try:
            producer.publish_loan(1, 0, loans[-1])
        except tfb.TfbError as error:
            return error
        loans.append(producer.loan_buffer(1))
        return None

    error = wait_until(get_publication_error)
    producer.close()
    publish_pieces([open_producer(operator_cluster, SENDERS[0])], [1])
    assert error.__traceback__ is not None


def test_payload_of_a_loan_cannot_be_replaced(operator_cluster):
    loan = open_producer(operator_cluster, SENDERS[0]).loan_buffer(1)
    loan.payload[:] = 1
    loan.payload += 1
    with pytest.raises(AttributeError, match=r"assign to payload\[:\]"):
        loan.payload = loan.payload * 2
    assert list(loan.payload) == [2]


def test_producer_that_is_closed_during_a_call_stays_open_until_its_end(operator_cluster):
    """A signal handler can run wherever this profile function does."""
    producer = open_producer(operator_cluster, SENDERS[0])

    def close_before_native_call(_frame, event, function):
        if event == "c_return" and function is ctypes.byref:
            producer.close()

    sys.setprofile(close_before_native_call)
    try:
        assert not producer.get_run().is_active
    finally:
        sys.setprofile(None)
    with pytest.raises(ValueError, match="is closed"):
        producer.get_run()


def test_signal_ends_the_wait_for_events(operator_cluster):
    producer = open_producer(operator_cluster, SENDERS[0])
    signal_count = 0

    def count_signal(*_):
        nonlocal signal_count
        signal_count += 1
        if signal_count == 1000:
            pytest.fail("the wait has outlasted 1,000 signals")

    previous_handler = signal.signal(signal.SIGALRM, count_signal)
    signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
    try:
        while producer.wait_for_events():
            producer.poll_events()
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)
    assert signal_count > 0


def test_replay_publishes_into_a_run_with_a_planned_end(operator_cluster):
    operator_cluster.run_json("run", "start", "--first-frame-id", 0, "--wait")
    operator_cluster.run_json("run", "stop", "--last-frame-id", 9)
    for name in SENDERS:
        with open_producer(operator_cluster, name) as producer:
            wait_until(lambda: producer.get_run().end_frame_id == 10)
    options = ("--senders", "sender-*", "--frame-count", 10, "--timeout", 20)
    assert operator_cluster.run_json("replay", RECORDING_SAMPLE, *options)["piece_outcomes"] == {
        "saved": 20
    }
