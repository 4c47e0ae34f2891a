"""Senders that start on a buffer of which only the payload checksums can be trusted."""

import subprocess

import pytest
from frame_clients import consume_until_final, publish_frames, start_run
from local_cluster import PROGRAM, RECEIVERS, SENDERS


def check_saved_frames_are_delivered(cluster):
    assert consume_until_final(cluster) == [0, 1, 2, 3]
    assert cluster.run_json("run", "report")["lost"] == 0


def test_killed_sender_keeps_its_pieces_in_a_container_with_a_new_boot_id(operator_cluster):
    cluster = operator_cluster
    if subprocess.check_output(["stat", "-f", "-c", "%T", cluster.directory]) == b"tmpfs\n":
        pytest.skip("the test needs tmp_path on a disk")
    producers = start_run(cluster)
    publish_frames(producers, range(4))
    for name in RECEIVERS:
        cluster.kill_node(name, wipes_disk=True)
    producers[0].close()
    cluster.kill_node(SENDERS[0])
    (cluster.directory / "boot_id").write_text("another container\n")
    script = 'mount --bind boot_id /proc/sys/kernel/random/boot_id && exec "$@"'
    container = ("unshare", "--mount", "sh", "-c", script, "sh")
    options = ("--config", cluster.cluster_file, "--name", SENDERS[0])
    cluster.start_program(*container, PROGRAM, "sender", *options)
    for name in RECEIVERS:
        cluster.start_node(name)

    check_saved_frames_are_delivered(cluster)


def test_sender_that_is_restored_from_a_live_copy_keeps_its_intact_pieces(operator_cluster):
    cluster = operator_cluster
    publish_frames(start_run(cluster), range(4))
    directory, copy = cluster.get_data_directory(SENDERS[0]), cluster.directory / "copy"
    subprocess.run(["cp", "-a", directory, copy], check=True)
    for name in [*RECEIVERS, SENDERS[0]]:
        cluster.kill_node(name, wipes_disk=True)
    copy.rename(directory)
    for name in [SENDERS[0], *RECEIVERS]:
        cluster.start_node(name)

    check_saved_frames_are_delivered(cluster)
