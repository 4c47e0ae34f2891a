"""One replica's log is changed, with valid checksums, so that it replays to another state."""

import ctypes
import struct

import pytest
from cluster_harness import wait_until
from local_cluster import SCHEDULERS

DIVERGED, PEER, THIRD = SCHEDULERS
HEADER = struct.Struct("<QQ")  # Of the file, and of each record: payload_bytes and checksum.
FRAME_COUNT = 100


def change_receiver_labels(log_path):
    compute_checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    compute_checksum.restype = ctypes.c_uint64
    content = bytearray(log_path.read_bytes().replace(b"\x04rack", b"\x04RACK"))
    offset = HEADER.size
    while payload_bytes := HEADER.unpack_from(content, offset)[0]:
        payload = bytes(content[offset + HEADER.size :][:payload_bytes])
        checksum = compute_checksum(payload, ctypes.c_size_t(payload_bytes))
        HEADER.pack_into(content, offset, payload_bytes, checksum)
        offset += HEADER.size + payload_bytes
    log_path.write_bytes(content)


@pytest.fixture
def cluster(operator_cluster):
    """DIVERGED is stopped, and has the changed log."""
    log_path = operator_cluster.get_data_directory(DIVERGED) / "consensus.log"
    wait_until(lambda: b"\x04rack" in log_path.read_bytes())
    operator_cluster.kill_node(DIVERGED)
    change_receiver_labels(log_path)
    return operator_cluster


def test_diverged_replica_exits_until_its_directory_is_emptied(cluster):
    result = cluster.run_command("scheduler", "--name", DIVERGED)
    assert (result.returncode, "state_diverged" in result.stderr) == (1, True)
    result = cluster.run_command("scheduler", "--name", DIVERGED)
    assert (result.returncode, "started" in result.stderr) == (1, False)
    assert "differs from that of a majority" in result.stderr
    cluster.kill_node(DIVERGED, wipes_disk=True)
    cluster.start_node(DIVERGED)
    cluster.start_run(FRAME_COUNT)
    assert cluster.finish_run(FRAME_COUNT)["reconstructed"] == FRAME_COUNT
    cluster.wait_for_voters()


def test_two_replicas_that_differ_decide_nothing_until_the_third_returns(cluster, tmp_path):
    cluster.wait_for_status(lambda status: status["leader"] in (PEER, THIRD))
    cluster.kill_node(THIRD)
    cluster.kill_node(PEER)
    for name in (DIVERGED, PEER):
        with (tmp_path / f"{name}.log").open("w") as log:
            cluster.start_node(name, stderr=log)
    for name in (DIVERGED, PEER):
        wait_until(lambda name=name: "state_mismatch" in (tmp_path / f"{name}.log").read_text())
    assert cluster.run_command("drain", "receiver-0", "--timeout", 1).returncode != 0
    cluster.start_node(THIRD)
    assert cluster.nodes[DIVERGED].wait(60) == 1
    cluster.start_run(FRAME_COUNT)
    assert cluster.finish_run(FRAME_COUNT)["reconstructed"] == FRAME_COUNT
    assert cluster.select_records("receiver_changed") == []
