"""An operator restores the pieces.buffer of another sender."""

import shutil

import pytest
from cluster_harness import wait_until
from operator_cluster import RECEIVERS, SENDERS
from test_sender_buffers import start_run, wait_for_outcomes

import tfb


class WrongPayloadError(Exception):
    """A frame was delivered with the bytes of another sender."""


@pytest.mark.xfail(strict=True, raises=WrongPayloadError, reason="the buffer names no sender")
def test_buffer_of_another_sender_gives_no_wrong_bytes(operator_cluster, tmp_path):
    payloads = [name.encode() for name in SENDERS]
    producers = start_run(operator_cluster)
    for producer, payload in zip(producers, payloads, strict=True):
        loan = producer.loan_buffer(len(payload))
        loan.payload[:] = list(payload)
        assert producer.publish_loan(1, 0, loan)
    assert wait_for_outcomes(producers[1], 1) == {0: "saved"}
    paths = [operator_cluster.get_data_directory(name) / "pieces.buffer" for name in SENDERS]
    shutil.copyfile(paths[0], tmp_path / "copy")
    producers[1].close()
    for name in RECEIVERS:
        operator_cluster.kill_node(name, wipes_disk=True)
    operator_cluster.kill_node(SENDERS[1], wipes_disk=False)
    paths[1].unlink()
    shutil.copyfile(tmp_path / "copy", paths[1])
    for name in [SENDERS[1], *RECEIVERS]:
        operator_cluster.start_node(name)
    consumers = [tfb.FrameConsumer(operator_cluster.get_data_directory(name)) for name in RECEIVERS]

    def is_frame_settled():
        for consumer in consumers:
            if frame := consumer.acquire_frame(timeout_s=0):
                with frame:
                    if bytes(frame.pieces[1]) != payloads[1]:
                        raise WrongPayloadError(bytes(frame.pieces[1]))
                return True
        return operator_cluster.run_json("run", "report")["lost"] == 1

    wait_until(is_frame_settled)
