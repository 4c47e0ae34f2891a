"""The restoration of a deleted pieces.buffer that fills over half of its file system."""

import subprocess

import pytest
from cluster_harness import wait_until
from frame_clients import open_producer, publish_frames, start_run
from isolated_host import run_on_isolated_host
from known_issues import KnownIssueError
from local_cluster import SENDERS, LocalCluster

FRAME_COUNT = 4


@run_on_isolated_host
def delete_buffer_of_running_sender(directory):
    """Writes the file held_piece_count if the sender restores the buffer."""
    cluster = LocalCluster(directory)
    cluster.replace_in_cluster_file("buffer_bytes = 2_000_000", "buffer_bytes = 40_000_000")
    data_directory = cluster.get_data_directory(SENDERS[0])
    data_directory.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=70m", "tmpfs", data_directory], check=True)
    cluster.start_cluster()
    producers = start_run(cluster)
    publish_frames(producers, range(FRAME_COUNT))
    for producer in producers:
        producer.close()

    buffer = data_directory / "pieces.buffer"
    buffer.unlink()
    wait_until(lambda: buffer.exists() or cluster.nodes[SENDERS[0]].poll() is not None)
    if buffer.exists():
        with open_producer(cluster, SENDERS[0]) as producer:
            (directory / "held_piece_count").write_text(str(len(producer.get_held_pieces())))


# See journal/bugs/deleted-buffer-needs-double-space.md.
@pytest.mark.xfail(strict=True, raises=KnownIssueError, reason="it reserves a second buffer")
def test_deleted_buffer_is_restored_if_only_one_buffer_fits(tmp_path, capfd):
    delete_buffer_of_running_sender(directory=tmp_path)
    log, count_file = capfd.readouterr().err, tmp_path / "held_piece_count"
    if not count_file.exists() and "No space left on device" in log:
        raise KnownIssueError(log)
    assert count_file.exists(), log
    assert int(count_file.read_text()) == FRAME_COUNT
