"""An operator restores the pieces.buffer of another sender."""

import filecmp
import shutil

import pytest
from cluster_harness import wait_until
from frame_clients import start_run, wait_for_outcomes
from local_cluster import RECEIVERS, SENDERS

import tfb

PAYLOADS = [name.encode() for name in SENDERS]
OWNER_OFFSET = 112


@pytest.fixture
def buffer_path(operator_cluster, tmp_path):
    """A copy of the first sender's buffer, at the second. No receiver has the saved frame."""
    producers = start_run(operator_cluster)
    for producer, payload in zip(producers, PAYLOADS, strict=True):
        loan = producer.loan_buffer(len(payload))
        loan.payload[:] = list(payload)
        assert producer.publish_loan(1, 0, loan)
    assert wait_for_outcomes(producers[1], 1) == {0: "saved"}
    paths = [operator_cluster.get_data_directory(name) / "pieces.buffer" for name in SENDERS]
    for name, path in zip(SENDERS, paths, strict=True):
        shutil.copyfile(path, tmp_path / name)
    producers[1].close()
    for name in RECEIVERS:
        operator_cluster.kill_node(name, wipes_disk=True)
    operator_cluster.kill_node(SENDERS[1])
    paths[1].unlink()
    shutil.copyfile(tmp_path / SENDERS[0], paths[1])
    return paths[1]


def test_buffer_that_names_no_sender_gives_no_wrong_bytes(operator_cluster, buffer_path):
    with buffer_path.open("r+b") as buffer:  # As in release 0.2.0.
        buffer.seek(OWNER_OFFSET)
        buffer.write(bytes(16))
    log_path = operator_cluster.directory / "nodes.log"
    with log_path.open("a") as log:
        for name in [SENDERS[1], *RECEIVERS]:
            operator_cluster.start_node(name, stderr=log)
    (release,) = wait_until(lambda: operator_cluster.select_records("frame_released"))
    (save,) = operator_cluster.select_records("frame_saved")
    assert (release["result"], release["frame_digest"]) == ("lost", save["frame_digest"])
    assert "frame_digest_differs" in log_path.read_text()
    assert "buffer_owner_assumed" in log_path.read_text()


def test_buffer_of_another_sender_gives_no_wrong_bytes(operator_cluster, tmp_path, buffer_path):
    result = operator_cluster.run_command("sender", "--name", SENDERS[1])
    assert result.returncode == 1
    assert "pieces.buffer belongs to another node" in result.stderr
    assert filecmp.cmp(buffer_path, tmp_path / SENDERS[0], shallow=False)

    shutil.copyfile(tmp_path / SENDERS[1], buffer_path)
    for name in [SENDERS[1], *RECEIVERS]:
        operator_cluster.start_node(name)
    consumers = [tfb.FrameConsumer(operator_cluster.get_data_directory(name)) for name in RECEIVERS]

    def acquire_frame():
        return next(filter(None, (consumer.acquire_frame(0) for consumer in consumers)), None)

    with wait_until(acquire_frame) as frame:
        assert [bytes(frame.pieces[index]) for index in range(2)] == PAYLOADS
