"""The steps of docs/operations/upgrade.md and docs/operations/key-rotation.md."""

import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from cluster_harness import PROJECT_DIRECTORY, wait_until
from example_clients import (
    create_example_cluster,
    get_worker_output_file,
    run_readouts,
    start_workers,
)
from local_cluster import PROGRAM, RECEIVERS, SCHEDULERS, SENDERS

# The data directories of release 0.1.0 after two runs. No worker has seen the second run's frames.
SAMPLE = PROJECT_DIRECTORY / "tests/samples/cluster-0.1.0.tar.xz"
# The same of later ones. receiver-0 was killed, and the senders have released its five frames,
# which have backups. The schedulers have these decisions as log entries, or in a snapshot.
BACKUP_SAMPLES = [
    f"cluster-{release}{suffix}.tar.xz"
    for release in ("0.2.0", "0.3.0", "0.4.0")
    for suffix in ("", "-snapshot")
]
SAMPLES_WITHOUT_DIGESTS = [SAMPLE.name, *(name for name in BACKUP_SAMPLES if "0.4.0" not in name)]
PREVIOUS_CHECKOUT = os.environ.get("TFB_PREVIOUS_CHECKOUT")
FRAME_COUNT = 20


def save_run(cluster, *start_options):
    cluster.run_json("run", "start", "--wait", *start_options)
    assert run_readouts(cluster, FRAME_COUNT) == [0, 0]
    cluster.run_json("run", "stop", "--last-frame-id", FRAME_COUNT - 1, "--wait")


def check_reconstruction(cluster, *run_ids):
    """Requires that the workers have seen exactly the frames of these runs, once each."""
    expected = []
    for run_id in run_ids:
        cluster.wait_for_output(
            ["run", "report", "--run-id", run_id],
            lambda report: report["reconstructed"] == FRAME_COUNT,
        )
        expected += [f"run {run_id} frame {i} sum {i * 8192}" for i in range(FRAME_COUNT)]
    assert sorted(get_worker_output_file(cluster).read_text().splitlines()) == sorted(expected)


def terminate_processes(cluster):
    """Stops clients, receivers, senders and schedulers, in that order."""
    for child in reversed(cluster.children):
        child.terminate()
        child.send_signal(signal.SIGINT)  # Ends a receiver's wait for its workers.
        child.wait(30)


def replace_key(cluster, name):
    subprocess.run([PROGRAM, "key", "generate", cluster.directory / "new.key"], check=True)
    (cluster.directory / name).rename(cluster.directory / "old.key")
    (cluster.directory / "new.key").rename(cluster.directory / name)


def run_with_old_key(cluster, name, *arguments):
    old_file = cluster.directory / "old.toml"
    old_file.write_text(cluster.cluster_file.read_text().replace(name, "old.key"))
    return cluster.run_command(*arguments, "--timeout", 1, config=old_file)


@pytest.fixture
def cluster(tmp_path):
    cluster = create_example_cluster(tmp_path)
    yield cluster
    cluster.stop_cluster()


def test_upgrade_keeps_the_ledger_and_the_unreleased_frames(cluster):
    shutil.unpack_archive(SAMPLE, cluster.directory)
    cluster.start_cluster()
    start_workers(cluster)
    assert cluster.run_json("run", "report", "--run-id", 1)["reconstructed"] == FRAME_COUNT
    save_run(cluster)
    check_reconstruction(cluster, 2, 3)


@pytest.mark.parametrize("sample_name", BACKUP_SAMPLES)
@pytest.mark.parametrize("is_owner_disk_lost", [False, True])
def test_upgrade_keeps_pending_frames_and_backups(cluster, sample_name, is_owner_disk_lost):
    shutil.unpack_archive(SAMPLE.with_name(sample_name), cluster.directory)
    if is_owner_disk_lost:
        shutil.rmtree(cluster.get_data_directory("receiver-0"))
    cluster.start_cluster()
    start_workers(cluster)
    assert cluster.run_json("run", "report", "--run-id", 1)["reconstructed"] == FRAME_COUNT
    save_run(cluster)
    check_reconstruction(cluster, 2, 3)
    wait_until(lambda: not list(cluster.directory.glob("data/*/backups/*")))


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
@pytest.mark.parametrize("is_owner_disk_lost", [False, True])
def test_journals_of_an_earlier_release_restore_the_pending_frames(
    cluster, release, is_owner_disk_lost
):
    shutil.unpack_archive(SAMPLE.with_name(f"cluster-{release}.tar.xz"), cluster.directory)
    for name in SCHEDULERS + (["receiver-0"] if is_owner_disk_lost else []):
        shutil.rmtree(cluster.get_data_directory(name))
    cluster.run_operator("bootstrap", "--name", SCHEDULERS[0])
    cluster.run_operator("replica", "recover", "--force", "--name", SCHEDULERS[0])
    cluster.start_cluster()
    start_workers(cluster)
    save_run(cluster)
    check_reconstruction(cluster, 2, 3)


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def test_log_entries_of_an_earlier_release_replay_to_its_ledger(cluster, release):
    shutil.unpack_archive(SAMPLE.with_name(f"cluster-{release}.tar.xz"), cluster.directory)
    directories = [cluster.get_data_directory(name) for name in SCHEDULERS]
    stored = max((cluster.export_ledger("--data-directory", path) for path in directories), key=len)
    assert len(stored) > 5 * FRAME_COUNT
    for directory in directories:
        shutil.rmtree(directory / "ledger")
    cluster.start_cluster()
    assert cluster.export_ledger()[: len(stored)] == stored


@pytest.mark.parametrize("sample_name", SAMPLES_WITHOUT_DIGESTS)
def test_upgrade_gives_pending_frames_their_digests_and_deletes_their_backups(cluster, sample_name):
    shutil.unpack_archive(SAMPLE.with_name(sample_name), cluster.directory)
    cluster.start_cluster()
    start_workers(cluster)
    save_run(cluster)
    check_reconstruction(cluster, 2, 3)
    digests = [record["frame_digest"] for record in cluster.select_records("frame_released")]
    assert digests[:FRAME_COUNT] == [None] * FRAME_COUNT
    assert len(set(digests) - {None}) == 2 * FRAME_COUNT
    assert (
        cluster.run_json("frames", "--run-id", 2, "--id", 0)["frame_digest"]
        in digests[FRAME_COUNT:]
    )
    runs = {
        (record["run_id"], record["run_uid"]) for record in cluster.select_records("run_changed")
    }
    assert [run_id for run_id, run_uid in runs if run_uid] == [3]
    wait_until(lambda: not list(cluster.directory.glob("data/*/backups/*")))
    assert [cluster.nodes[name].poll() for name in SCHEDULERS] == [None] * len(SCHEDULERS)


def test_archive_indexes_and_salvage_file_of_an_earlier_release_are_read(cluster):
    """Release 0.3.0 has continued the sample of 0.2.0, archived run 1, and exported both parts."""
    shutil.unpack_archive(SAMPLE.with_name("cluster-0.3.0-archive.tar.xz"), cluster.directory)

    def check_export(expected_name, *options):
        expected = list(
            map(json.loads, (cluster.directory / expected_name).read_text().splitlines())
        )
        records = cluster.export_ledger(*options)[: len(expected)]
        for record, expected_record in zip(records, expected, strict=True):
            assert record | expected_record == record

    check_export("archive.jsonl", "--data-directory", cluster.directory / "archive")
    directory = cluster.get_data_directory(SCHEDULERS[0])
    segment = max(directory.glob("ledger/*.segment"))
    salvage_file = segment.rename(segment.with_name(f"{0:020}-{2**64 - 1}.salvage"))
    (index_file,) = directory.glob("ledger/*.index")
    index_content = index_file.read_bytes()
    cluster.initialize_cluster()
    cluster.start_node(SCHEDULERS[0])  # Without a majority, it does not replay its log.
    wait_until(lambda: not salvage_file.exists())
    cluster.kill_node(SCHEDULERS[0])
    check_export("ledger.jsonl", "--data-directory", directory)
    cluster.start_cluster()
    check_export("ledger.jsonl")
    assert cluster.run_json("run", "report", "--run-id", 2)["reconstructed"] == FRAME_COUNT
    assert index_file.read_bytes() == index_content


@pytest.mark.skipif(not PREVIOUS_CHECKOUT, reason="TFB_PREVIOUS_CHECKOUT is not set")
def test_upgrade_rollback_and_second_upgrade(cluster):
    def run_release(checkout, run_id):
        """Returns the ids of the runs in the ledger."""
        cluster.checkout = Path(checkout)
        cluster.start_cluster()
        start_workers(cluster)
        save_run(cluster, "--run-id", run_id)
        check_reconstruction(cluster, run_id)
        run_ids = sorted({record["run_id"] for record in cluster.select_records("frame_saved")})
        terminate_processes(cluster)
        return run_ids

    assert run_release(PREVIOUS_CHECKOUT, 1) == [1]
    for name in SCHEDULERS:
        shutil.copytree(cluster.get_data_directory(name), cluster.directory / "copy" / name)
    assert run_release(PROJECT_DIRECTORY, 2) == [1, 2]
    shutil.rmtree(cluster.directory / "data")
    (cluster.directory / "copy").rename(cluster.directory / "data")
    assert run_release(PREVIOUS_CHECKOUT, 3) == [1, 3]
    assert run_release(PROJECT_DIRECTORY, 4) == [1, 3, 4]


def test_documented_copy_replaces_that_of_an_earlier_upgrade(tmp_path):
    manual = (PROJECT_DIRECTORY / "docs/operations/upgrade.md").read_text()
    command = re.search(r"`(cp .*)`", manual)[1].replace("/var/lib/tfb/", "")
    (tmp_path / "sched-1").mkdir()
    for content in ("first", "second"):
        (tmp_path / "sched-1/consensus.log").write_text(content)
        subprocess.run(command, shell=True, cwd=tmp_path, check=True)
    assert (tmp_path / "sched-1.previous/consensus.log").read_text() == "second"


def test_cluster_key_changes_between_runs(cluster):
    cluster.start_cluster()
    start_workers(cluster)
    save_run(cluster)
    replace_key(cluster, "cluster.key")
    for name in RECEIVERS + SENDERS + SCHEDULERS:
        cluster.nodes[name].terminate()
        cluster.nodes[name].wait(60)
    cluster.start_cluster()
    save_run(cluster)
    check_reconstruction(cluster, 1, 2)
    result = run_with_old_key(cluster, "cluster.key", "status")
    assert (result.returncode, "key" in result.stdout + result.stderr) == (3, True)


def test_operator_key_changes_during_a_run(cluster):
    cluster.start_cluster()
    cluster.start_run(300)
    replace_key(cluster, "operator.key")
    for name in SCHEDULERS:
        cluster.nodes[name].terminate()
        cluster.nodes[name].wait(30)
        cluster.start_node(name)
        wait_until(lambda: cluster.get_status()["tolerated_failure_count"] == 1)
    result = run_with_old_key(cluster, "operator.key", "run", "stop")
    assert (result.returncode, "key" in result.stderr) == (3, True)
    assert cluster.finish_run(300)["reconstructed"] == 300
