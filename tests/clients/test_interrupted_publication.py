"""A signal handler that raises during publish_loan."""

from test_client_processes import (  # noqa: F401: the fixtures are used by name.
    TIMEOUT_S,
    call_with_interruption,
    producer,
    start_process,
)


def test_interrupted_loan_is_published_or_can_be_published_again(producer):  # noqa: F811
    region_bytes = producer.get_region().size
    for point_index in range(1000):
        loan = producer.loan_buffer(region_bytes)
        is_complete, _ = call_with_interruption(
            lambda loan=loan: producer.publish_loan(1, 0, loan), point_index
        )
        if not producer.get_held_pieces():
            assert producer.publish_loan(1, 0, loan)
        while producer.get_held_pieces():
            assert producer.wait_for_events(TIMEOUT_S)
            producer.poll_events()
        if is_complete:
            break
    assert point_index > 2
