"""Recovery of the schedulers from logs that lack committed decisions."""

import shutil

from operator_cluster import SCHEDULERS, SENDERS


def kill_schedulers(cluster):
    for name in SCHEDULERS:
        cluster.kill_node(name)


def start_schedulers(cluster):
    for name in SCHEDULERS:
        cluster.start_node(name)


def wait_for_obstacle(cluster, obstacle):
    status = cluster.wait_for_status(lambda status: status["recovery_obstacle"] == obstacle)
    assert not status["has_majority"]
    assert f"RECOVERY WAITS ({obstacle})" in cluster.run_command("status").stdout
    findings = cluster.run_json("diagnose", exit_status=3)["findings"]
    assert obstacle in [finding["cause"] for finding in findings if finding["is_active"]]


def wait_for_recovery(cluster):
    return cluster.wait_for_status(lambda status: status["tolerated_failure_count"] == 1)


def restore_directory(copy, directory):
    shutil.rmtree(directory)
    shutil.copytree(copy, directory)


def run_between_copies(cluster, copy_directory):
    """Leaves the schedulers stopped, with copies of their directories before and after a run."""
    kill_schedulers(cluster)
    for name in SCHEDULERS:
        shutil.copytree(cluster.get_data_directory(name), copy_directory / "old" / name)
    start_schedulers(cluster)
    wait_for_recovery(cluster)
    cluster.start_run(100)
    report = cluster.finish_run(100)
    kill_schedulers(cluster)
    for name in SCHEDULERS:
        shutil.copytree(cluster.get_data_directory(name), copy_directory / "new" / name)
    return report


def test_old_disks_wait_until_newer_ones_are_restored(operator_cluster, tmp_path):
    cluster = operator_cluster
    report = run_between_copies(cluster, tmp_path)
    for name in SCHEDULERS:
        restore_directory(tmp_path / "old" / name, cluster.get_data_directory(name))
    start_schedulers(cluster)
    wait_for_obstacle(cluster, "log_incomplete")
    for name in SCHEDULERS[1:]:
        cluster.kill_node(name)
        restore_directory(tmp_path / "new" / name, cluster.get_data_directory(name))
    for name in SCHEDULERS[1:]:
        cluster.start_node(name)
    wait_for_recovery(cluster)
    assert cluster.run_json("run", "report") == report


def test_ledgers_that_are_ahead_of_the_logs_need_a_forced_recovery(operator_cluster, tmp_path):
    cluster = operator_cluster
    run_between_copies(cluster, tmp_path)
    other_nodes = [name for name in cluster.nodes if name not in SCHEDULERS]
    for name in other_nodes:
        cluster.kill_node(name)
    for name in SCHEDULERS:
        shutil.copy(tmp_path / "old" / name / "consensus.log", cluster.get_data_directory(name))
    start_schedulers(cluster)
    wait_for_obstacle(cluster, "log_incomplete")
    kill_schedulers(cluster)
    ends = {name: cluster.run_json("replica", "recover", "--name", name) for name in SCHEDULERS}
    newest = max(ends, key=lambda name: (ends[name]["term"], ends[name]["index"]))
    cluster.run_json("replica", "recover", "--name", newest, "--force")
    start_schedulers(cluster)
    assert wait_for_recovery(cluster)["run"]["run_id"] == 0


def test_status_waits_for_a_survey_with_absent_receivers(operator_cluster):
    cluster = operator_cluster
    kill_schedulers(cluster)
    for name in [name for name in cluster.nodes if name not in SCHEDULERS]:
        cluster.kill_node(name)
    start_schedulers(cluster)
    status = cluster.wait_for_status(
        lambda status: status["recovery_obstacle"] != "none" or status["has_majority"]
    )
    assert status["has_majority"]


def test_recovery_in_a_run_waits_for_its_senders(operator_cluster):
    cluster = operator_cluster
    cluster.start_run(6000)
    kill_schedulers(cluster)
    for name in SENDERS:
        cluster.kill_node(name)
    start_schedulers(cluster)
    wait_for_obstacle(cluster, "senders_absent")
    for name in SENDERS:
        cluster.start_node(name)
    assert wait_for_recovery(cluster)["run"]["state"] == "running"
