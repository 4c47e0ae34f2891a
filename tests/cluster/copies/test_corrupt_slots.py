"""A slot is damaged while a worker holds it."""

import pytest
from cluster_harness import TIMEOUT_S, wait_until
from frame_backups import PAYLOADS, RECEIVERS

import tfb


@pytest.mark.parametrize("earlier_exit_count", [0, 2])
def test_damaged_slot_is_fetched_again_before_its_next_use(
    run_with_saved_frame, earlier_exit_count
):
    """The next use is a redelivery, or the file of a failed frame."""
    cluster = run_with_saved_frame()
    others = set(RECEIVERS) - {cluster.owner}
    for name in others:
        cluster.kill_node(name)
    wait_until(lambda: cluster.get_status()["receivers"]["up"] == 1)
    cluster.run_operator("retire", *others)
    directory = cluster.directory / "buffers" / cluster.owner
    with tfb.FrameConsumer(directory) as consumer:
        for _ in range(earlier_exit_count):
            consumer.acquire_frame(TIMEOUT_S).abandon_frame()
        frame = consumer.acquire_frame(TIMEOUT_S)
        with (directory / "frames.buffer").open("r+b") as buffer:
            buffer.seek(buffer.read().index(PAYLOADS[2]))
            buffer.write(b"D")
        frame.abandon_frame()
        if earlier_exit_count == 0:
            with consumer.acquire_frame(TIMEOUT_S) as frame:
                assert bytes(frame.pieces[2]) == PAYLOADS[2]
            return
    wait_until(lambda: cluster.select_records("frame_released", result="failed"))
    (path,) = cluster.directory.glob("state/**/quarantine/*.tfb")
    assert PAYLOADS[2] in path.read_bytes()
